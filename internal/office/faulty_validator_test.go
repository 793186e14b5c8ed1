package office

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// omitResults answers each request to path as if its list were empty.
func omitResults(path string) apitest.Interceptor {
	return func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == path {
			request.Body = io.NopCloser(strings.NewReader("[]"))
		}
		honest.ServeHTTP(writer, request)
	}
}

// replaceResult answers each request to path with result.
func replaceResult(path string, result any) apitest.Interceptor {
	return func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == path {
			_ = json.NewEncoder(writer).Encode(result)
			return
		}
		honest.ServeHTTP(writer, request)
	}
}

func TestOmittedKeysDoNotStopAnEnrolment(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		network.ServeFaulty(omitResults("/v2/find"))
		keys := []chain.Key{apitest.DerivePublicKey(1), apitest.DerivePublicKey("new")}
		enrolments, err := connectOffice(network, "registrar", addresses...).EnrolKeys(t.Context(), keys)
		requireNoError(t, err)
		if enrolments[keys[0]] != (Enrolment{Account: 1}) || enrolments[keys[1]] != (Enrolment{Account: 2}) {
			t.Errorf("enrolments are %v, expected the accounts 1 and 2", enrolments)
		}
	})
}

func TestOmittedRecordDoesNotMakeAnExecutedProposalVoid(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.ServeFaulty(omitResults("/v2/results"))
		office, proposal := connectOffice(network, "registrar"), approveAction(t, network.Genesis, issueAction)
		_, err := office.SubmitProposal(t.Context(), proposal)
		requireNoError(t, err)
		revoked, added := apitest.DerivePublicKey("approver-2"), apitest.DerivePublicKey("approver-3")
		replacement := NewRolesAction(ledger.RoleApprover, []chain.Key{revoked}, []chain.Key{added})
		requireNoError(t, submitAction(t, office, replacement))

		result, err := connectOffice(network, "registrar", addresses...).SubmitProposal(t.Context(), proposal)
		if err != nil || !result.WasExecuted {
			t.Errorf("the repeated command gave %+v and the error %v, expected WasExecuted", result, err)
		}
	})
}

// The failed poll moves the client to the honest validator, from which the next one is the faulty one again.
func TestValidatorThatDropsASubmissionDoesNotGetEveryResubmission(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		var hasDropped atomic.Bool
		network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Path == "/v1/submit":
				hasDropped.Store(true)
				_, _ = io.WriteString(writer, "{}")
			case hasDropped.Load():
				writer.WriteHeader(http.StatusServiceUnavailable)
			default:
				honest.ServeHTTP(writer, request)
			}
		})
		_, err := connectOffice(network, "registrar", addresses...).SetFrozen(t.Context(), 1, true)
		requireNoError(t, err)
	})
}

func TestOneValidatorNeitherInventsNorHidesARepeatedPayout(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network, run := startPayout(t, buildList(1, 3))
		_, err := connectOffice(network, "payer").RunPayout(t.Context(), run)
		requireNoError(t, err)
		action := run.Proposal.Action
		action.PayoutName = "another name"

		network.ServeFaulty(replaceResult("/v4/repeats", nil))
		notes, err := connectOffice(network, "approver-1", addresses...).ReviewAction(t.Context(), action)
		if text := fmt.Sprint(notes, err); !strings.Contains(text, "has paid 3 of these 3 rows") {
			t.Errorf("the review of a repeat is %s, expected the paid rows", text)
		}

		network.ServeFaulty(replaceResult("/v4/repeats", []system.Repeat{{ID: identifier.DerivePayoutID(run.Name), NeedsName: true}}))
		action.Outputs = []ledger.Output{{Recipient: 5, Amount: 7}}
		_, err = connectOffice(network, "approver-1", addresses...).ReviewAction(t.Context(), action)
		requireNoError(t, err)
	})
}

func TestOneValidatorDoesNotHideAnEqualIssue(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.ServeFaulty(replaceResult("/v3/equal-record", nil))
		buildIssue := func() Action {
			return NewSupplyAction(network.Genesis, ledger.KindIssue, issueAction.Outputs[0], time.Now(), false)
		}
		requireNoError(t, submitAction(t, connectOffice(network, "registrar"), buildIssue()))
		network.AdvanceBlocks(20)
		notes, err := connectOffice(network, "approver-1", addresses...).ReviewAction(t.Context(), buildIssue())
		if text := fmt.Sprint(notes, err); !strings.Contains(text, "an equal issue executed") {
			t.Errorf("the review is %s, expected the earlier issue", text)
		}
	})
}
