package api_test

import (
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestLimitLostFormat1BlockStopsEnrolment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		executeApproved(network, ledger.UnsignedTransaction{Kind: ledger.KindIssue, ExpirySlot: 1000, Outputs: []ledger.Output{{Amount: 1}}})
		_, err := api.NewFormat1Lookup(&unreadableBackend{Backend: network, isUnreadable: true})(apitest.DerivePublicKey("new phone"))
		if err == nil {
			t.Error("the lookup succeeds, although the lost block may hold a replacement of the key")
		}
	})
}
