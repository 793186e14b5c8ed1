package office

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v; expected one with %q", err, expected)
	}
}

func requireBalance(t *testing.T, network *apitest.Network, number uint32, change int64) {
	t.Helper()
	if account, _ := network.State.GetAccount(number); int64(account.Balance) != apitest.OpeningBalance+change {
		t.Fatalf("balance of account %d changed by %d, expected %d", number, int64(account.Balance)-apitest.OpeningBalance, change)
	}
}

func connectOffice(network *apitest.Network, role string, addresses ...string) *Office {
	return &Office{Client: network.Connect(role, addresses...), Key: apitest.DeriveKey(role), Timeout: time.Minute}
}

func approveAction(t testing.TB, genesis *chain.Genesis, action Action) *Proposal {
	proposal := NewProposal(genesis, action, time.Now().Add(time.Hour))
	if action.Kind == ledger.KindApprovePayout { // Format 1 has no expiry.
		proposal.ExpirySlot = 0
	}
	requireNoError(t, errors.Join(proposal.Approve(genesis, apitest.DeriveKey("approver-1")), proposal.Approve(genesis, apitest.DeriveKey("approver-2"))))
	return proposal
}

var issueAction = Action{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 1, Amount: 500}}}

func TestProposalNeedsTwoDifferentApprovers(t *testing.T) {
	genesis, _, _ := apitest.NewGenesis(2)
	proposal := NewProposal(genesis, issueAction, time.Now().Add(time.Hour))
	requireNoError(t, proposal.Approve(genesis, apitest.DeriveKey("approver-1")))
	requireError(t, proposal.Approve(genesis, apitest.DeriveKey("approver-1")), "must differ")
	requireError(t, proposal.Approve(genesis, apitest.DeriveKey("registrar")), "not an approver")
	_, err := proposal.assembleTransactions()
	requireError(t, err, "1 of 2 approvals")
}

func TestModifiedProposalIsRefused(t *testing.T) {
	genesis, _, _ := apitest.NewGenesis(2)
	for name, modify := range map[string]func(*Proposal){
		"amount":            func(p *Proposal) { p.Outputs = []ledger.Output{{Recipient: 1, Amount: 501}} },
		"kind":              func(p *Proposal) { p.Kind = ledger.KindRedeem },
		"salt":              func(p *Proposal) { p.Salt[0]++ },
		"network":           func(p *Proposal) { p.ChainID[0]++ },
		"unsigned payout":   func(p *Proposal) { p.PayoutName = "misleading" },
		"unsigned payer":    func(p *Proposal) { p.Payers = []uint32{1} },
		"repeated approver": func(p *Proposal) { p.Approvals[1] = p.Approvals[0] },
		"short signature":   func(p *Proposal) { p.Approvals[1].Signatures = [][]byte{{1}} },
		"no approval":       func(p *Proposal) { p.Approvals = nil },
	} {
		proposal := approveAction(t, genesis, issueAction)
		modify(proposal)
		data, err := json.Marshal(proposal)
		requireNoError(t, err)
		if _, err := DecodeProposal(genesis, data); err == nil {
			t.Errorf("%s: the modified proposal was accepted", name)
		}
	}
}

func FuzzDecodeProposal(f *testing.F) {
	genesis, _, _ := apitest.NewGenesis(2)
	genesis.Time = time.Unix(0, 0).UTC()
	original := approveAction(f, genesis, issueAction)
	seed, err := json.Marshal(original)
	requireNoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if proposal, err := DecodeProposal(genesis, data); err == nil && !proposal.Equal(issueAction) {
			t.Fatalf("accepted an action that nobody signed: %+v", proposal.Action)
		}
	})
}

func TestProposalExecutesOnceAcrossATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		office, path := connectOffice(network, "registrar"), filepath.Join(t.TempDir(), "issue.proposal")
		requireNoError(t, approveAction(t, network.Genesis, issueAction).Write(path))
		proposal, err := ReadProposal(network.Genesis, path)
		requireNoError(t, err)

		network.SetHalted(true)
		if _, err := office.SubmitProposal(t.Context(), proposal); !errors.Is(err, ErrUnconfirmed) || strings.Contains(err.Error(), "fail") {
			t.Fatalf("timeout gave %v; expected ErrUnconfirmed", err)
		}
		network.SetHalted(false)
		for _, wasExecuted := range []bool{false, true} {
			result, err := office.SubmitProposal(t.Context(), proposal)
			if err != nil || result.WasExecuted != wasExecuted || len(result.Rejections) > 0 {
				t.Fatalf("result = %+v, %v; expected WasExecuted = %t", result, err, wasExecuted)
			}
		}
		requireBalance(t, network, 1, 500)
	})
}

func TestRejectedProposalNamesTheReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		action := Action{Kind: ledger.KindRedeem, Outputs: []ledger.Output{{Recipient: 1, Amount: apitest.OpeningBalance + 1}}}
		result, err := connectOffice(network, "registrar").SubmitProposal(t.Context(), approveAction(t, network.Genesis, action))
		requireNoError(t, err)
		requireError(t, errors.Join(result.Rejections...), ledger.OutcomeInsufficientFunds.String())
	})
}

func TestRedemptionFromAFastClockIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, output := apitest.Start(t, 2), ledger.Output{Recipient: 1, Amount: 5}
		office := connectOffice(network, "registrar")
		redeem := func(now time.Time) error {
			return submitAction(t, office, NewSupplyAction(network.Genesis, ledger.KindRedeem, output, now, false))
		}
		requireNoError(t, redeem(time.Now()))
		requireError(t, redeem(time.Now()), "--repeat")
		requireError(t, redeem(time.Now().AddDate(0, 1, 0)), "--repeat")
		requireBalance(t, network, 1, -5)
	})
}

// censor accepts transactions and discards them.
type censor struct{ *apitest.Network }

func (censor) Submit(context.Context, [][]byte) error { return nil }

func TestFreezePassesACensoringValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.Serve("censor:1", network.Signers[1], censor{network})
		_, err := connectOffice(network, "auditor").SetFrozen(t.Context(), 1, true)
		requireError(t, err, "not a registrar or an approver")
		_, err = connectOffice(network, "registrar", "censor:1", "honest:1").SetFrozen(t.Context(), 1, true)
		if account, _ := network.State.GetAccount(1); err != nil || !account.Frozen {
			t.Fatalf("account = %+v, %v; expected it to be frozen", account, err)
		}
	})
}

func TestEnrolmentIsIdempotentAndRenewalOpensNoAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		office := connectOffice(network, "registrar")
		issuer, err := token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().Add(time.Hour))
		requireNoError(t, err)
		request, err := token.NewRequest(network.Genesis.Roles.TokenAuthority, issuer.Certificate(), [32]byte{1}, [32]byte{2})
		requireNoError(t, err)
		code := enrolment.EncodeRequest(apitest.DeriveKey("phone"), enrolment.ComputePeriodID(issuer.Certificate()), request.Blinded())

		requests, err := ParseRequests([]byte(code+"\n\n"+code[:100]+"\n"+enrolment.EncodeRequest(apitest.DeriveKey("phone"), enrolment.PeriodID{}, request.Blinded())), "", issuer)
		requireNoError(t, err)
		requireError(t, requests.CheckRefusals(), "line 3: checksum of the code")
		requireError(t, requests.CheckRefusals(), "line 4: request answers another period")
		requests, err = ParseRequests([]byte(code+"\r\n"+code), "", issuer)
		requireNoError(t, err)
		applicants := requests.Applicants
		requireNoError(t, office.GrantRequests(t.Context(), issuer, applicants, false))
		requireError(t, requests.CheckRefusals(), "no account has the request's key")
		for _, openAccounts := range []bool{true, true, false} {
			requireNoError(t, office.GrantRequests(t.Context(), issuer, applicants, openAccounts))
			if count := network.State.GetSummary().AccountCount; count != 3 || applicants[0].Account != 2 || applicants[1].Account != 2 {
				t.Fatalf("%d accounts and the grants %d and %d; expected one new account", count, applicants[0].Account, applicants[1].Account)
			}
		}
		_, err = request.Finalize(applicants[0].BlindSignature)
		requireNoError(t, err)
		_, err = office.PrepareKeyReplacement(t.Context(), 1, applicants[0].AccountKey)
		requireError(t, err, "already belongs to account")
	})
}

func TestRegistrarRefusesAPeriodThatHasEndedByCertifiedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		office := connectOffice(network, "registrar")
		issuer, err := token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().Add(25*time.Second))
		requireNoError(t, err)
		requireNoError(t, office.GrantRequests(t.Context(), issuer, nil, true))
		network.AdvanceBlocks(3)
		requireError(t, office.GrantRequests(t.Context(), issuer, nil, true), "tokens expired")
	})
}

func TestWriteReportReplacesOnlyReports(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file.csv")
	for existing, isReplaced := range map[string]bool{"account,amount\n": false, "\ufeffrow,account,amount,reference,status,reason\n": true} {
		requireNoError(t, os.WriteFile(path, []byte(existing), 0o600))
		writeError := WriteReport(path, func(output io.Writer) error { _, err := io.WriteString(output, "new"); return err })
		contents, err := os.ReadFile(path)
		if err != nil || (writeError == nil) != isReplaced || bytes.Equal(contents, []byte("new")) != isReplaced {
			t.Errorf("over %q: WriteReport returned %v and left %q, %v", existing, writeError, contents, err)
		}
	}
}
