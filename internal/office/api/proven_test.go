package api_test

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// executeApproved signs contents with both approvers, waits for its block and returns its ID.
func executeApproved(network *apitest.Network, contents ledger.UnsignedTransaction) chain.Hash {
	return network.Execute(contents, "approver-1", "approver-2").ComputeID()
}

func copyState(t *testing.T, network *apitest.Network) *ledgerstate.State {
	state, err := ledgerstate.DecodeSnapshot(network.Genesis, network.EncodeSnapshot())
	requireNoError(t, err)
	return state
}

// Each forgery keeps the certified commitment and changes what it opens.
func TestEveryForgedResultIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 3)
		executeApproved(network, apitest.BuildApproval(ledger.PayoutID{}, ledger.Output{Recipient: 1, Amount: 5}))
		rejected := executeApproved(network, ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, ExpirySlot: 100, Payout: ledger.PayoutID{1}})
		network.SetHalted(true)
		getPayout := func(client *api.Client) error { _, err := client.GetPayout(t.Context(), ledger.PayoutID{}); return err }
		getAccount := func(client *api.Client) error { _, err := client.GetAccount(t.Context(), 1); return err }
		otherKeys := apitest.Start(t, 4).State.GetSystem().AccountKeys
		for name, forgery := range map[string]struct {
			modify func(ledgerstate.SystemView)
			call   func(*api.Client) error
		}{
			"outcome": {func(view ledgerstate.SystemView) { view.Records[1].Outcomes = nil }, func(client *api.Client) error {
				_, err := client.GetRecords(t.Context(), []chain.Hash{rejected})
				return err
			}},
			"role": {func(view ledgerstate.SystemView) { view.Roles[0].Roles = ledger.AllRoles }, func(client *api.Client) error {
				_, err := client.GetRoles(t.Context())
				return err
			}},
			"owner": {func(view ledgerstate.SystemView) { view.AccountKeys = otherKeys }, func(client *api.Client) error {
				_, err := client.FindAccounts(t.Context(), []chain.Key{apitest.DerivePublicKey(1)})
				return err
			}},
			"count":      {func(view ledgerstate.SystemView) { view.AccountKeys = otherKeys }, getAccount},
			"freeze":     {func(view ledgerstate.SystemView) { view.Frozen = []uint32{2} }, getAccount},
			"paid":       {func(view ledgerstate.SystemView) { view.Payouts[ledger.PayoutID{}].PaidCount++ }, getPayout},
			"absence":    {func(view ledgerstate.SystemView) { clear(view.Payouts) }, getPayout},
			"commitment": {func(view ledgerstate.SystemView) { view.Commitment.Roles[0]++ }, getPayout},
		} {
			forged := copyState(t, network)
			forgery.modify(forged.GetSystem())
			network.Serve(name+":1", network.Signers[1], forgedState{network, forged})
			requireError(t, forgery.call(network.Connect("auditor", name+":1")), "not match the certified")
			requireNoError(t, forgery.call(network.Connect("auditor", name+":1", "honest:1")))
		}
	})
}

func TestOldBlockProvesNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 1)
		network.AdvanceBlocks(1)
		network.Serve("stale:1", network.Signers[1], forgedState{network, copyState(t, network)})
		network.AdvanceBlocks(31)
		_, err := network.Connect("registrar", "stale:1").FindAccounts(t.Context(), []chain.Key{apitest.DerivePublicKey(0)})
		requireError(t, err, "the validator is behind")
	})
}

func TestRegistrarCannotReadAmounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := apitest.Start(t, 1).Connect("registrar").GetPayout(t.Context(), ledger.PayoutID{})
		requireError(t, err, "does not permit")
	})
}

func TestAccessFollowsTheLedgersRoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 1)
		connected := network.Connect("auditor")
		member, signer := apitest.NewMember(3)
		network.ChangeRoster(chain.RosterChange{Upsert: []chain.Member{member}}, signer)
		executeApproved(network, ledger.UnsignedTransaction{Kind: ledger.KindChangeRoles, ExpirySlot: 100, KnownHeight: 1, RoleChanges: []ledger.RoleChange{
			{Role: ledger.RoleAuditor, Key: apitest.DerivePublicKey("auditor"), Revoke: true}, {Role: ledger.RoleAuditor, Key: apitest.DerivePublicKey("successor")},
		}})
		_, err := connected.GetHeader(t.Context(), 0)
		requireError(t, err, "has no role")
		if _, err := api.Connect(t.Context(), network.Genesis, apitest.DeriveKey("auditor"), []string{"honest:1"}, network.Dial); !errors.Is(err, api.ErrNoRole) {
			t.Fatalf("the revoked key got %v", err)
		}
		for range 2 { // at the block that changes the roster, and after it
			proof, err := network.Connect("successor").GetRoles(t.Context())
			requireNoError(t, err)
			roles, err := ledger.VerifyRoleProof(network.Genesis, new(bls.Scheme), proof.Encode())
			if err != nil || roles.FindRoles(apitest.DerivePublicKey("successor")) != ledger.RoleAuditor {
				t.Fatalf("roles are %v, %v", roles, err)
			}
			proof.Roles = ledger.NewRoleTable(&network.Genesis.Roles)
			_, err = ledger.VerifyRoleProof(network.Genesis, new(bls.Scheme), proof.Encode())
			requireError(t, err, "not match the certified")
			network.AdvanceBlocks(1)
		}
	})
}

func TestIdleConnectionsDelayNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 1)
		network.AdvanceBlocks(1)
		start, connected := time.Now(), network.Connect("auditor")
		var idle []net.Conn
		for range 600 {
			connection, err := network.Dial(t.Context(), "tcp", "honest:1")
			requireNoError(t, err)
			idle = append(idle, connection)
		}
		for _, client := range []*api.Client{connected, network.Connect("auditor")} {
			_, err := client.GetAccount(t.Context(), 0)
			requireNoError(t, err)
		}
		if elapsed := time.Since(start); elapsed > 0 {
			t.Errorf("the bubble's clock advanced by %v, so a call waited for a timeout", elapsed)
		}
		for _, connection := range idle {
			_ = connection.Close()
		}
	})
}

func TestPayoutIsDownloadedOnlyIfItHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 4000
		network, rows := apitest.Start(t, rowCount), make([]ledger.Output, rowCount-1)
		for index := range rows {
			rows[index] = ledger.Output{Recipient: uint32(1 + index), Amount: 1}
		}
		executeApproved(network, apitest.BuildApproval(ledger.PayoutID{}, rows...))
		var responseSize atomic.Int64
		network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
			recorder := httptest.NewRecorder()
			honest.ServeHTTP(recorder, request)
			responseSize.Add(int64(recorder.Body.Len()))
			_, _ = recorder.Body.WriteTo(writer)
		})
		client := network.Connect("auditor", "faulty:1")
		getPayout := func() (api.Payout, int64) {
			responseSize.Store(0)
			payout, err := client.GetPayout(t.Context(), ledger.PayoutID{})
			requireNoError(t, err)
			return payout, responseSize.Load()
		}
		_, firstSize := getPayout()
		if payout, size := getPayout(); payout.ApprovedCount != rowCount-1 || size > firstSize-rowCount {
			t.Errorf("the second call has %d rows in %d bytes, expected %d rows without the %d bytes of the first", payout.ApprovedCount, size, rowCount-1, firstSize)
		}
		executeApproved(network, ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, ExpirySlot: 100})
		if payout, _ := getPayout(); !payout.Closed {
			t.Error("the payout is open after its closure")
		}
	})
}
