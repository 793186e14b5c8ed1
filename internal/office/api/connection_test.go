package api_test

import (
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// editedHeaders serves each header after edit, with the precommits of the genesis validators.
type editedHeaders struct {
	*apitest.Network
	edit func(*chain.Header)
}

func (e editedHeaders) ReadRecord(height uint64) (store.Record, error) {
	record, err := e.Network.ReadRecord(height)
	if err != nil {
		return record, err
	}
	proof := chain.ReadBlockProof(wire.NewReader(record.Proof))
	e.edit(&proof.Header)
	vote := chain.Vote{Type: chain.Precommit, Height: height, Block: proof.Header.Hash()}
	var signatures []chain.Signature
	for _, signer := range e.Signers {
		signatures = append(signatures, signer.Sign(vote.SignBytes(e.Genesis.ID())))
	}
	proof.Certificate.Signature, err = new(bls.Scheme).Aggregate(signatures)
	record.Proof = proof.Append(nil)
	return record, err
}

func TestHeaderOfAnotherRosterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 1)
		network.AdvanceBlocks(1)
		network.Serve("faulty:1", network.Signers[1], editedHeaders{network, func(header *chain.Header) { header.RosterHash[0]++ }})
		_, err := api.Connect(t.Context(), network.Genesis, apitest.DeriveKey("auditor"), []string{"faulty:1"}, network.Dial)
		requireError(t, err, "roster changes do not produce")
	})
}

func TestBlockOfAFutureSlotProvesNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 1)
		network.AdvanceBlocks(1)
		network.Serve("faulty:1", network.Signers[1], editedHeaders{network, func(header *chain.Header) { header.Slot += 1000 }})
		_, err := network.Connect("registrar", "faulty:1").FindAccounts(t.Context(), []chain.Key{apitest.DerivePublicKey(0)})
		requireError(t, err, "clock is wrong")
	})
}
