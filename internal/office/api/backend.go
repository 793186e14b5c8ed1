// Package api is the validator's interface for the office: JSON over TLS 1.3 with both ends authenticated by keys
// that chain from genesis. docs/protocol/api.md lists the methods.
package api

import (
	"context"

	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// Backend is the validator behind the API. Its methods are called from many goroutines.
type Backend interface {
	// GetState returns the committed ledger state. While the validator is starting or catching up it also returns an
	// error, and the state may be old or nil.
	GetState() (*ledgerstate.State, error)
	// Submit offers signed transactions to the next proposers.
	Submit(ctx context.Context, transactions [][]byte) error
	// ReadRecord returns the certified block at height.
	ReadRecord(height uint64) (store.Record, error)
	// ReadTransition returns the encoded chain.Transition that ends roster epoch.
	ReadTransition(epoch uint32) ([]byte, error)
	// LoadAllocation returns the opening accounts.
	LoadAllocation() (ledger.Allocation, error)
}
