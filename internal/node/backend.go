package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/office/api"
)

// submitBatchLength bounds the signature checks between two steps of consensus.
const submitBatchLength = 1024

var errNotReady = errors.New("validator is starting or catching up")

func (n *Node) serveAPI(ctx context.Context) error {
	if n.config.APIAddress == "" {
		return nil
	}
	listener, err := n.environment.ListenTCP(n.config.APIAddress)
	if err != nil {
		return fmt.Errorf("api_address: %w", err)
	}
	return api.Serve(ctx, n.transport.scheduler.PaceListener(listener), api.Config{Genesis: n.genesis, Signer: n.signer, Backend: n, Logger: n.logger})
}

// GetState implements api.Backend.
func (n *Node) GetState() (*ledgerstate.State, error) {
	if !n.serving.Load() {
		return n.ledgerState.Load(), errNotReady
	}
	return n.ledgerState.Load(), nil
}

// Submit implements api.Backend.
func (n *Node) Submit(ctx context.Context, transactions [][]byte) error {
	if !n.serving.Load() {
		return errNotReady
	}
	for batch := range slices.Chunk(transactions, submitBatchLength) {
		if err := n.callReplica(ctx, func(now time.Time) { n.replica.Submit(now, batch) }); err != nil {
			return err
		}
	}
	return nil
}

// ReadTransition implements api.Backend.
func (n *Node) ReadTransition(epoch uint32) ([]byte, error) { return n.replica.ReadTransition(epoch) }

// LoadAllocation implements api.Backend.
func (n *Node) LoadAllocation() (ledger.Allocation, error) { return LoadAllocation(n.directory) }
