package api_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v; expected one with %q", err, expected)
	}
}

func TestOnlyAuditorsReadBlocksAndBalances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		_, err := network.Connect("payer").GetAccount(t.Context(), 1)
		requireError(t, err, "does not permit")
		for role, isAuditor := range map[string]bool{"auditor": true, "registrar": false, "approver-1": false} {
			client := network.Connect(role)
			_, blocksError := client.GetBlocks(t.Context(), 1, func(api.Block) error { return nil })
			_, allocationError := client.GetAllocation(t.Context(), func([]byte) error { return nil })
			info, err := client.GetAccount(t.Context(), 1)
			if err != nil || (blocksError == nil) != isAuditor || (allocationError == nil) != isAuditor || (info.Balance != nil) != isAuditor {
				t.Errorf("%s: blocks: %v; allocation: %v; account: %+v, %v", role, blocksError, allocationError, info, err)
			}
		}
	})
}

func TestServerRefusesAKeyWithoutARole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		// The caller's own genesis file names it as an auditor; the validator's does not.
		edited, _, _ := apitest.NewGenesis(2)
		edited.Roles.Auditors = []chain.Key{apitest.DerivePublicKey("outsider")}
		_, err := api.Connect(t.Context(), edited, apitest.DeriveKey("outsider"), []string{"honest:1"}, network.Dial)
		if !errors.Is(err, api.ErrNoRole) {
			t.Fatalf("Connect returned %v; expected ErrNoRole", err)
		}
	})
}

func TestAddressesAreTrimmedAndAURLIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.Connect("auditor", "down:1", " honest:1")
		_, err := api.Connect(t.Context(), network.Genesis, apitest.DeriveKey("auditor"), []string{"https://honest:1"}, network.Dial)
		requireError(t, err, "expected HOST:PORT")
	})
}

func TestClientTrustsOnlyMembersOfTheCurrentRoster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		member, signer := apitest.NewMember(3)
		network.Serve("new:1", signer, network)
		_, err := network.Connect("auditor", "new:1").GetAccount(t.Context(), 0)
		requireError(t, err, "not a validator of the network")

		network.ChangeRoster(chain.RosterChange{Upsert: []chain.Member{member}}, signer)
		for range 2 { // at the block that holds the change, and after it
			network.AdvanceBlocks(1)
			if _, err := network.Connect("auditor", "new:1").GetStatement(t.Context(), apitest.DeriveKey(0), nil); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// forgedState serves another ledger state under the honest chain's certificates.
type forgedState struct {
	*apitest.Network
	state *ledgerstate.State
}

func (f forgedState) GetState() (*ledgerstate.State, error) { return f.state, nil }

func TestForgedStatementIsRefusedAndTheNextValidatorUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		otherGenesis, otherAllocation, _ := apitest.NewGenesis(2)
		forged, err := ledgerstate.NewState(otherGenesis, otherAllocation)
		if err != nil {
			t.Fatal(err)
		}
		issue := ledger.UnsignedTransaction{Kind: ledger.KindIssue, ExpirySlot: 1000, Outputs: []ledger.Output{{Recipient: 0, Amount: 5}}}
		transaction, signError := issue.Sign(network.Genesis.ID(), apitest.DeriveKey("approver-1"), apitest.DeriveKey("approver-2"))
		execution, replayError := forged.Replay(1, transaction)
		if err := errors.Join(signError, replayError); err != nil {
			t.Fatal(err)
		}
		forged.Commit(execution)
		network.Serve("forged:1", network.Signers[1], forgedState{network, forged})
		network.AdvanceBlocks(1)

		_, err = network.Connect("auditor", "forged:1").GetStatement(t.Context(), apitest.DeriveKey(0), nil)
		requireError(t, err, "does not match the certified account root")
		statement, err := network.Connect("auditor", "down:1", "forged:1", "honest:1").GetStatement(t.Context(), apitest.DeriveKey(0), nil)
		if err != nil || statement.Balance != apitest.OpeningBalance {
			t.Fatalf("statement = %+v, %v; expected the opening balance", statement, err)
		}
	})
}

// forgedHeader changes each header's account root and keeps its certificate.
type forgedHeader struct{ *apitest.Network }

func (f forgedHeader) ReadRecord(height uint64) (store.Record, error) {
	record, readError := f.Network.ReadRecord(height)
	proof, decodeError := wire.Decode(record.Proof, chain.ReadBlockProof)
	proof.Header.AccountRoot[0] ^= 1
	record.Proof = proof.Append(nil)
	return record, errors.Join(readError, decodeError)
}

func TestForgedHeaderIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.Serve("forged:1", network.Signers[1], forgedHeader{network})
		network.AdvanceBlocks(1)
		_, err := api.Connect(t.Context(), network.Genesis, apitest.DeriveKey("auditor"), []string{"forged:1"}, network.Dial)
		requireError(t, err, "signature is invalid")
	})
}

func TestInvalidRequestsAreNotRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := apitest.Start(t, 2).Connect("registrar")
		_, accountError := client.GetAccount(t.Context(), 2)
		for expected, err := range map[string]error{"does not exist in block 1": accountError, "invalid request": client.Submit(t.Context(), []ledger.Transaction{{0xff}})} {
			if requireError(t, err, expected); errors.Is(err, api.ErrUnavailable) {
				t.Errorf("%v is marked as temporary", err)
			}
		}
	})
}

func TestTransactionOfAnEarlierFormIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		client, rows := network.Connect("payer"), []ledger.Output{{Recipient: 1, Amount: 5}}
		issue, issueError := (&ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: rows}).
			Sign(network.Genesis.ID(), apitest.DeriveKey("approver-1"), apitest.DeriveKey("approver-2"))
		payment, paymentError := (&ledger.UnsignedTransaction{Kind: ledger.KindPayout, Encoding: ledger.EncodingSalted, Outputs: rows}).
			Sign(network.Genesis.ID(), apitest.DeriveKey(0))
		requireNoError(t, errors.Join(issueError, paymentError))
		for _, transaction := range []ledger.Transaction{issue, payment} {
			err := client.Submit(t.Context(), []ledger.Transaction{transaction})
			if requireError(t, err, "sign it again with the current version"); errors.Is(err, api.ErrUnavailable) {
				t.Errorf("error = %v, which a caller would retry", err)
			}
		}
	})
}
