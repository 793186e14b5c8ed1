package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mixkey"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

// A validator that is removed and later added again from its descriptor has erased the descriptor's mix key.
func TestValidatorWithoutItsPublishedMixKeyAnnouncesANewOne(t *testing.T) {
	directory := initTestDirectory(t)
	synctest.Test(t, func(t *testing.T) {
		keys, err := loadKeys(directory)
		// The validator's stake is a quorum, so it commits blocks without a socket.
		genesis := &chain.Genesis{
			Format: chain.GenesisFormat, Time: time.Now(), Parameters: chain.GetDefaultParameters(""), AccountRoot: ledger.Allocation{}.ComputeRoot(),
			Members: []chain.Member{
				keys.describe(InitOptions{Name: "north", Address: "north.test:7400", Stake: 1000}),
				chaintest.NewValidator("east").Member, chaintest.NewValidator("west").Member,
			},
		}
		genesis.Parameters.MixKeyEpochBlocks = 4
		chain.AssignLayers(genesis.Members)
		keys.mixSeed = mixkey.Seed{Generation: 1, Secret: chain.Key{9}}

		n := &Node{
			directory: directory, config: GetDefaultConfig("north.test:7400"), genesis: genesis, logger: slog.New(slog.DiscardHandler),
			clock: peerwatch.NewClock(time.Now), inbox: inbox{wakeUp: make(chan struct{}, 1)},
		}
		n.clock.SetOffset(0)
		data, dataErr := OpenDataDirectory(directory)
		err = errors.Join(err, dataErr, replica.Initialize(data, genesis, genesis.Members[0].VoteKey), writeFile(directory, AllocationFile, ledger.Allocation{}.Encode()))
		if err = errors.Join(err, n.createTransport(keys.identity.LinkKey), n.openReplica(keys)); err != nil {
			t.Fatal(err)
		}
		defer n.replica.Close()
		defer n.transport.close()
		ctx, cancel := context.WithTimeout(t.Context(), 12*genesis.Parameters.BlockInterval)
		defer cancel()
		if err := n.runReplica(ctx); !errors.Is(err, context.DeadlineExceeded) || !n.serving.Load() {
			t.Fatalf("ready is %v at height %d, and the error is %v", n.serving.Load(), n.replicaStatus.Load().Height, err)
		}
	})
}
