package office

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

func replaceBody(request *http.Request, arguments any) {
	body, _ := json.Marshal(arguments)
	request.Body = io.NopCloser(bytes.NewReader(body))
}

// laggingBackend is an honest validator that has oldState until catchUpTime.
type laggingBackend struct {
	*apitest.Network
	oldState    *ledgerstate.State
	catchUpTime time.Time
}

func (l laggingBackend) GetState() (*ledgerstate.State, error) {
	if time.Now().Before(l.catchUpTime) {
		return l.oldState, nil
	}
	return l.State, nil
}

// serveLagging makes the honest validator commit the next block after delay, and returns once that block exists.
func serveLagging(t *testing.T, network *apitest.Network, delay time.Duration) {
	oldState, err := ledgerstate.DecodeSnapshot(network.Genesis, network.EncodeSnapshot())
	requireNoError(t, err)
	network.AdvanceBlocks(1)
	network.Serve("honest:1", network.Signers[0], laggingBackend{network, oldState, time.Now().Add(delay)})
}

func TestFaultyValidatorDoesNotAnswerForALaggingOne(t *testing.T) {
	for delay, expected := range map[time.Duration]string{
		0: "has paid 3 of these 3 rows", time.Second: "has paid 3 of these 3 rows", time.Hour: "honest:1",
	} {
		apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
			network, run := startPayout(t, buildList(1, 3))
			_, err := connectOffice(network, "payer").RunPayout(t.Context(), run)
			requireNoError(t, err)
			action := run.Proposal.Action
			action.PayoutName = "another name"
			network.ServeFaulty(replaceResult("/v4/repeats", nil))
			serveLagging(t, network, delay)
			notes, err := connectOffice(network, "approver-1", addresses...).ReviewAction(t.Context(), action)
			if text := fmt.Sprint(notes, err); !strings.Contains(text, expected) {
				t.Errorf("with a lag of %v the review is %s, expected %q", delay, text, expected)
			}
		})
	}
}

func TestProposalIsNotVoidWhileAValidatorHasNotAnswered(t *testing.T) {
	for _, other := range []string{"honest:1", "down:1"} {
		synctest.Test(t, func(t *testing.T) {
			network := apitest.Start(t, 2)
			network.ServeFaulty(omitResults("/v2/results"))
			office, proposal := connectOffice(network, "registrar"), approveAction(t, network.Genesis, issueAction)
			_, err := office.SubmitProposal(t.Context(), proposal)
			requireNoError(t, err)
			revoked, added := apitest.DerivePublicKey("approver-2"), apitest.DerivePublicKey("approver-3")
			replacement := NewRolesAction(ledger.RoleApprover, []chain.Key{revoked}, []chain.Key{added})
			requireNoError(t, submitAction(t, office, replacement))

			_, err = connectOffice(network, "registrar", "faulty:1", other).SubmitProposal(t.Context(), proposal)
			if errors.Is(err, ErrUnconfirmed) != (other == "down:1") || errors.As(err, new(signerError)) {
				t.Errorf("beside %s the executed proposal gave %v, expected no final refusal", other, err)
			}
		})
	}
}

func TestOmittedRecordDoesNotMakeARepeatedCommandTheFirst(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.ServeFaulty(omitResults("/v2/results"))
		proposal := approveAction(t, network.Genesis, issueAction)
		for _, isRepeat := range []bool{false, true} {
			result, err := connectOffice(network, "registrar", addresses...).SubmitProposal(t.Context(), proposal)
			if err != nil || result.WasExecuted != isRepeat {
				t.Errorf("the command gave %+v and the error %v, expected WasExecuted %t", result, err, isRepeat)
			}
		}
	})
}

// The ledger's rejection of an approval without funds is final.
func TestOneValidatorDoesNotDisableTheCheckOfFunds(t *testing.T) {
	for _, path := range []string{"/v2/results", "/v2/account"} {
		apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
			network := apitest.Start(t, 3)
			issue := approveAction(t, network.Genesis, issueAction)
			_, err := connectOffice(network, "registrar").SubmitProposal(t.Context(), issue)
			requireNoError(t, err)
			unrelatedID := network.State.GetSystem().Records[0].ID
			network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
				switch request.URL.Path {
				default:
					honest.ServeHTTP(writer, request)
				case path:
					if path == "/v2/results" {
						replaceBody(request, []chain.Hash{unrelatedID})
					}
					recorder := httptest.NewRecorder()
					honest.ServeHTTP(recorder, request)
					_, _ = io.WriteString(writer, strings.Replace(recorder.Body.String(), `"statement"`, `"unused"`, 1))
				}
			})
			action := NewPayoutAction("large", []uint32{0}, buildList(1, 1))
			action.Outputs[0].Amount = 2 * apitest.OpeningBalance
			proposal := approveAction(t, network.Genesis, action)
			result, err := connectOffice(network, "auditor", addresses...).SubmitProposal(t.Context(), proposal)
			if err == nil || !strings.Contains(err.Error(), "fund it and repeat") {
				t.Errorf("an edit of %s gave %+v and the error %v, expected a refusal", path, result, err)
			}
		})
	}
}

// slowSubmission is an honest validator behind a slow uplink.
type slowSubmission struct {
	*apitest.Network
	delay time.Duration
}

func (s slowSubmission) Submit(ctx context.Context, transactions [][]byte) error {
	time.Sleep(s.delay)
	return s.Network.Submit(ctx, transactions)
}

func TestValidatorWithSlowSubmissionsIsStillPolled(t *testing.T) {
	for _, delay := range []time.Duration{0, 6 * time.Second} {
		apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
			network := apitest.Start(t, 2)
			network.AdvanceBlocks(1)
			network.Serve("honest:1", network.Signers[0], slowSubmission{network, delay})
			network.ServeFaulty(omitResults("/v2/results"))
			office := connectOffice(network, "registrar", addresses...)
			office.Timeout = 5 * time.Minute
			_, err := office.SetFrozen(t.Context(), 1, true)
			requireNoError(t, err)
		})
	}
}

// forwardOneTransaction passes on only the first transaction of each submission.
func forwardOneTransaction(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/v1/submit" {
		var data []byte
		_ = json.NewDecoder(request.Body).Decode(&data)
		transactions, _ := ledger.SplitTransactions(data)
		replaceBody(request, []byte(transactions[0]))
	}
	honest.ServeHTTP(writer, request)
}

// startLongPayout returns an approved run of 12 transactions.
func startLongPayout(t *testing.T) (*apitest.Network, PayoutRun) {
	const count = 12 * maxProvenRows
	network, list := apitest.Start(t, 1+count), buildList(1, count)
	for index := range list.Rows {
		list.Rows[index].Amount = 1
	}
	proposal := approveAction(t, network.Genesis, NewPayoutAction("week", []uint32{0}, list))
	_, err := connectOffice(network, "payer").SubmitProposal(t.Context(), proposal)
	requireNoError(t, err)
	return network, PayoutRun{Name: "week", List: list, PayerKey: apitest.DeriveKey(0), RowsPerBlock: count}
}

func TestValidatorThatForwardsOneTransactionDoesNotPaceARun(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network, run := startLongPayout(t)
		network.ServeFaulty(forwardOneTransaction)
		start := time.Now()
		_, err := connectOffice(network, "payer", addresses...).RunPayout(t.Context(), run)
		if duration := time.Since(start); err != nil || duration > 3*network.Genesis.Parameters.BlockInterval {
			t.Errorf("the run took %v and gave the error %v, expected at most 3 block intervals", duration, err)
		}
	})
}

// editOutcomes replaces the outcome hints in account 0's pages. A validator knows the view key, and can do the same.
func editOutcomes(hint ledger.OutcomeSummary) apitest.Interceptor {
	return func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/query" {
			honest.ServeHTTP(writer, request)
			return
		}
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		var sealed []byte
		_ = json.Unmarshal(recorder.Body.Bytes(), &sealed)
		answer, err := ledger.OpenAnswer(apitest.DeriveKey(0), sealed)
		if err == nil && answer.Page != nil {
			for index := range answer.Page.Sent {
				answer.Page.Sent[index].Outcomes = hint
			}
			sealedKey := ledger.SealedViewKey(sealed[len(binary.AppendUvarint([]byte{0}, answer.Height)):])
			sealed = answer.Seal(&sealedKey, len(sealed))
		}
		_ = json.NewEncoder(writer).Encode(sealed)
	}
}

// Two recipients are frozen in the block of their payment, after the run has read the payout.
func TestWithheldOutcomesNeitherStallARunNorChangeItsReport(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network, run := startPayout(t, buildList(2, 5))
		network.ServeFaulty(editOutcomes(nil))
		for _, account := range []uint32{2, 3} {
			contents := ledger.UnsignedTransaction{Kind: ledger.KindFreeze, Account: account, BindsSigner: true, KnownHeight: 1}
			freeze, err := contents.Sign(network.Genesis.ID(), apitest.DeriveKey("approver-1"))
			requireNoError(t, errors.Join(err, network.Submit(t.Context(), [][]byte{freeze})))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		outcomes, err := connectOffice(network, "payer", addresses...).RunPayout(ctx, run)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: 3, payout.StatusRejected: 2})
	})
}

// A command that also works offline connects under a deadline, and runs without a review if that fails.
func TestSilentValidatorDoesNotUseUpADeadline(t *testing.T) {
	for _, isHalted := range []bool{false, true} {
		apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
			network := apitest.Start(t, 2)
			network.AdvanceBlocks(1)
			network.SetHalted(isHalted)
			network.AdvanceBlocks(5)
			network.ServeFaulty(func(http.Handler, http.ResponseWriter, *http.Request) { <-t.Context().Done() })
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			client, err := api.Connect(ctx, network.Genesis, apitest.DeriveKey("approver-1"), addresses, network.Dial)
			requireNoError(t, err)
			defer client.Close()
			_, err = client.GetRoles(ctx)
			requireNoError(t, err)
		})
	}
}
