package office

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/reconcile"
)

// The faulty validator sends the newest block's roster transition without a header, which retires the roster of the
// honest validator's latest block.
func TestTransitionOfAFaultyValidatorDoesNotDisqualifyALaggingOne(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
			network := apitest.Start(t, 2)
			network.AdvanceBlocks(1)
			network.ServeFaulty(func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
				transition, _ := network.ReadTransition(0)
				response := map[string]any{"transitions": [][]byte{transition}, "proof": []byte{1}}
				_ = json.NewEncoder(writer).Encode(response)
			})
			member, signer := apitest.NewMember(3)
			network.ChangeRoster(chain.RosterChange{Upsert: []chain.Member{member}}, signer)
			serveLagging(t, network, delay)
			_, err := connectOffice(network, "registrar", addresses...).SetFrozen(t.Context(), 1, true)
			if err != nil {
				t.Errorf("with a lag of %v the freeze failed: %v", delay, err)
			}
		})
	}
}

// The faulty validator shows the newest header, up to which the export then runs, and serves no block.
func TestNewestHeaderOfAFaultyValidatorDoesNotFailAnExport(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
			network := apitest.Start(t, 2)
			network.AdvanceBlocks(1)
			network.ServeFaulty(replaceResult("/v1/blocks", nil))
			serveLagging(t, network, delay)
			client, path := network.Connect("auditor", addresses...), filepath.Join(t.TempDir(), "chain")
			last, err := reconcile.ExportChain(t.Context(), client, path, func(uint64, uint64) {})
			if err != nil || last.Header.Height < 2 {
				t.Errorf("with a lag of %v the export did not reach height 2: %v", delay, err)
			}
		})
	}
}

// The faulty validator shows the block that opens the account and denies the account. The honest one lacks the block.
func TestFaultyValidatorAndALaggingOneDoNotDenyANewAccount(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
			network := apitest.Start(t, 2)
			network.AdvanceBlocks(1)
			network.ServeFaulty(replaceResult("/v1/query", nil))
			contents := ledger.UnsignedTransaction{Kind: ledger.KindEnrol}
			contents.Keys = append(contents.Keys, apitest.DerivePublicKey("payer"))
			transaction, err := contents.Sign(network.Genesis.ID(), apitest.DeriveKey("registrar"))
			requireNoError(t, err)
			requireNoError(t, network.Submit(t.Context(), [][]byte{transaction}))
			serveLagging(t, network, delay)
			_, err = network.Connect("payer", addresses...).GetStatement(t.Context(), apitest.DeriveKey("payer"), nil)
			if err != nil {
				t.Errorf("with a lag of %v the statement failed: %v", delay, err)
			}
		})
	}
}
