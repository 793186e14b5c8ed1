package client

import (
	"errors"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

func newOfflineNetwork(t testing.TB) *Network {
	genesisFile, err := chaintest.NewNetwork(t, chain.LayerCount, chain.GetDefaultParameters("")).Genesis.Encode()
	requireNoError(t, err)
	network, err := NewNetwork(genesisFile)
	requireNoError(t, err)
	return network
}

func FuzzPhrase(f *testing.F) {
	f.Add(encodePhrase([32]byte{1}))
	f.Fuzz(func(t *testing.T, phrase string) {
		seed, err := decodePhrase(phrase)
		if again, _ := decodePhrase(encodePhrase(seed)); again != seed || (err != nil && !errors.Is(err, ErrInvalidPhrase)) {
			t.Fatalf("seed does not survive a round trip; error %v", err)
		}
	})
}

func FuzzReceiptProof(f *testing.F) {
	network := newOfflineNetwork(f)
	f.Add(append(chain.BlockProof{Header: chain.Header{Height: 1}}.Append(nil), 0))
	f.Fuzz(func(t *testing.T, proof []byte) {
		if header, err := network.verifyReceiptProof(proof); err == nil && header != network.genesis.Header() {
			t.Fatal("a forged proof verifies")
		}
	})
}

// FuzzRecords loads a store that an application's own Store has damaged, and builds a packet from it.
func FuzzRecords(f *testing.F) {
	network, store := newOfflineNetwork(f), new(MemoryStore)
	original := openOfflineClient(f, network, store)
	_, err := original.Pay(Order{Key: "k", Outputs: buildList(200, 1000), IsRepeat: true})
	requireNoError(f, err)
	original.wallet.submitRequest(func(uint64, []byte) {})
	records, _ := store.Load()
	paymentKey, transactionKey := formatRecordKey(paymentPrefix, 0), formatRecordKey(transactionPrefix, 0)
	f.Add(records[accountKey], records[paymentKey], records[transactionKey])
	f.Fuzz(func(t *testing.T, account, payment, transaction []byte) {
		config := *original.wallet.config
		config.Store = &MemoryStore{records: map[string][]byte{accountKey: account, paymentKey: payment, transactionKey: transaction}}
		loaded, err := Open(config)
		if err != nil {
			return
		}
		defer loaded.Close()
		loaded.wallet.submitRequest(func(_ uint64, request []byte) {
			if _, err := ledger.DecodeRequest(request); err != nil || len(request) > message.MaxRequestSize {
				t.Fatalf("request has %d bytes; error %v", len(request), err)
			}
		})
	})
}
