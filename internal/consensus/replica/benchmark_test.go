package replica

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// BenchmarkPeakBlock reports the simulated time from the slot boundary to the median and the last commit of a 2.5 MB
// block, with 240 validators on 20 Mbit/s uplinks. Computation, disks and packet loss take no simulated time.
func BenchmarkPeakBlock(b *testing.B) {
	for _, variant := range []struct {
		name      string
		configure func(*chain.Parameters)
		inject    func(*testNetwork)
	}{
		{name: "default"},
		{name: "all_shards", inject: func(n *testNetwork) { n.getProposer().fullRedundancyUntil = 2 }},
		{name: "20_relays_dead", inject: func(n *testNetwork) {
			for _, node := range n.nodes[:20] {
				node.stop()
			}
		}},
		{name: "all_to_all", configure: func(p *chain.Parameters) { p.CollectorCount = 0 }},
		{name: "silent_proposer", inject: func(n *testNetwork) { n.getProposer().stop() }},
		{name: "suspected_proposer", inject: func(n *testNetwork) {
			proposer := n.getProposer()
			proposer.stop()
			n.setSuspects(n.listRunning(), proposer.id)
		}},
		{name: "silent_collectors", inject: func(n *testNetwork) {
			for id := range n.nodes[0].current.round.collectors.All() {
				n.nodes[id].stop()
			}
		}},
		{name: "94_relays_withhold", inject: func(n *testNetwork) {
			proposer := n.getProposer().id
			n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
				return message.GetKind() != protocol.KindShard || from == proposer || from >= 94
			}
		}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			for b.Loop() {
				n := startNetwork(b, 240, func(n *testNetwork) {
					n.addAccounts(2000)
					if n.uplinkBytesPerSecond = 2_500_000; variant.configure != nil {
						variant.configure(&n.genesis.Parameters)
					}
				})
				if n.runBlocks(1); variant.inject != nil {
					variant.inject(n)
				}
				measurePeakBlock(b, n)
			}
		})
	}
}

func measurePeakBlock(b *testing.B, n *testNetwork) {
	b.Helper()
	// A transaction reaches its exit after two links and three exponential delays.
	arrivals := make([]time.Duration, len(n.keys))
	for index := range arrivals {
		delays := n.random.ExpFloat64() + n.random.ExpFloat64() + n.random.ExpFloat64()
		arrivals[index] = 2*linkDelay + time.Duration(math.Round(delays*float64(n.genesis.Parameters.MeanHopDelay)))
	}
	slices.Sort(arrivals)
	exits := n.genesis.Directory().Roster.Layer(chain.LayerExit)
	clear(n.sentCounts)
	for account, arrival := range arrivals {
		n.runFor(n.genesis.GetSlotStart(1).Add(arrival).Sub(n.now))
		if exit := n.nodes[exits[n.random.IntN(len(exits))]]; exit.Replica != nil {
			exit.Submit(n.now, [][]byte{n.signPayment(account, 400)})
			exit.mempool.bulkUntilHeight = 0
		}
	}
	n.runToHeight(2, 3*slotLength)
	var commits []time.Duration
	for _, node := range n.listRunning() {
		commits = append(commits, node.stages.Commit)
	}
	slices.Sort(commits)
	b.ReportMetric(float64(commits[len(commits)/2].Milliseconds()), "median-ms")
	b.ReportMetric(float64(commits[len(commits)-1].Milliseconds()), "last-ms")
	b.ReportMetric(float64(len(n.listRunning()[0].latestRecord.Load().Body))/1e6, "block-MB")
	b.ReportMetric(float64(n.sentCounts[protocol.KindShard]), "shards")
	b.ReportMetric(float64(n.sentCounts[protocol.KindVote]+n.sentCounts[protocol.KindCertificate]+n.sentCounts[protocol.KindStatus]), "vote-messages")
}

// BenchmarkOpen restarts a validator 59 empty blocks after its last snapshot, on chains of several lengths.
func BenchmarkOpen(b *testing.B) {
	n := startNetwork(b, 3, func(n *testNetwork) { n.genesis.Parameters.SnapshotBlocks = 60 })
	for _, height := range []uint64{119, 1199, 11999} {
		n.runBlocks(height - n.getHeight())
		b.Run(fmt.Sprint(height), func(b *testing.B) {
			for b.Loop() {
				n.nodes[0].fs.KillProcess()
				n.nodes[0].start()
			}
		})
	}
}
