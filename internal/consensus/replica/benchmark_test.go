package replica

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
)

func getHomeLink(int) linkProfile { return homeLink }

// getUnevenLink makes 15% of the validators slow.
func getUnevenLink(id int) linkProfile {
	if id%20 < 3 {
		return slowLink
	}
	return homeLink
}

// BenchmarkPeakBlock reports simulated times from the hand-off offset, for one block of 240 validators
// (60 for the largest, to fit in memory). Links are
// modelled, and each validator's computation is charged at its measured duration. Disks, the transport's CPU and BLS are free.
func BenchmarkPeakBlock(b *testing.B) {
	stopInMidSlot := func(n *testNetwork, ids []chain.ValidatorID) {
		proposer := n.getProposer()
		n.runFor(n.genesis.GetSlotStart(1).Add(500 * time.Millisecond).Sub(n.now))
		for _, id := range ids {
			if id != proposer.id {
				n.nodes[id].stop()
			}
		}
	}
	for _, variant := range []struct {
		name           string
		paymentCount   int
		validatorCount int
		getLink        func(int) linkProfile
		inject         func(*testNetwork)
	}{
		{name: "default"},
		{name: "3000_payments", paymentCount: 3000},
		{name: "100000_payments", paymentCount: 100_000, validatorCount: 90},
		{name: "100000_payments_half_without_avx512", paymentCount: 100_000, validatorCount: 90, inject: func(n *testNetwork) {
			for index := 0; index < len(n.nodes); index += 2 {
				n.nodes[index].slowdownPercent = 200
			}
		}},
		{name: "150000_payments", paymentCount: 150_000},
		{name: "300000_payments_data_centre", paymentCount: 300_000, validatorCount: 60, getLink: func(int) linkProfile { return dataCentreLink }},
		{name: "uneven_links", getLink: getUnevenLink},
		{name: "slow_proposer", getLink: getUnevenLink, inject: func(n *testNetwork) {
			proposer := n.getProposer()
			proposer.link.linkProfile, proposer.config.UplinkBitsPerSecond = slowLink, slowLink.uplinkBitsPerSecond
		}},
		{name: "full_redundancy", inject: func(n *testNetwork) { n.getProposer().streams.fullRedundancyUntil = 2 }},
		{name: "20_middles_die", inject: func(n *testNetwork) { stopInMidSlot(n, n.genesis.Directory().Roster.Layer(chain.LayerMiddle)[:20]) }},
		{name: "20_exits_die", inject: func(n *testNetwork) { stopInMidSlot(n, n.genesis.Directory().Roster.Layer(chain.LayerExit)[:20]) }},
		{name: "15_percent_of_exits_drain_1_s_late", inject: func(n *testNetwork) {
			n.setHandoffOffsets(n.listOtherExits(12), n.genesis.Parameters.HandoffOffset+time.Second)
		}},
		{name: "1_exit_withholds", inject: func(n *testNetwork) { n.withholdHandoffs(n.listOtherExits(1)) }},
		{name: "26_exits_withhold", inject: func(n *testNetwork) { n.withholdHandoffs(n.listOtherExits(26)) }},
		{name: "1_exit_trickles", inject: func(n *testNetwork) { n.trickleHandoffs(n.listOtherExits(1)) }},
		{name: "26_exits_trickle", inject: func(n *testNetwork) { n.trickleHandoffs(n.listOtherExits(26)) }},
		{name: "silent_proposer", inject: func(n *testNetwork) { n.getProposer().stop() }},
		{name: "proposer_dies_in_mid_stream", inject: func(n *testNetwork) {
			n.scheduleEvent(n.genesis.GetSlotStart(1).Add(n.genesis.Parameters.HandoffOffset+200*time.Millisecond), n.getProposer().stop)
		}},
		{name: "builder_dies", inject: func(n *testNetwork) { n.stopBuilders(1) }},
		{name: "silent_collectors", inject: func(n *testNetwork) {
			stopInMidSlot(n, slices.Collect(n.nodes[0].current.round.voter.collectors.All()))
		}},
		{name: "relay_forges_shards", inject: func(n *testNetwork) { n.forgeShards(func(from, _ chain.ValidatorID) bool { return from == 0 }) }},
		{name: "94_relays_withhold", inject: func(n *testNetwork) {
			proposer := n.getProposer().id
			n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
				return message.GetKind() != protocol.KindShard || from == proposer || from >= 94
			}
		}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			for b.Loop() {
				paymentCount, getLink := cmp.Or(variant.paymentCount, 30_000), variant.getLink
				if getLink == nil {
					getLink = getHomeLink
				}
				n := startNetwork(b, cmp.Or(variant.validatorCount, 240), useLinks(getLink), func(n *testNetwork) {
					n.addAccounts(min(paymentCount, 30_000))
					n.accountsPerRange = max(1, len(n.keys)/max(6, paymentCount/5000))
				})
				n.runBlocks(1)
				n.submitToExits(paymentCount)
				if variant.inject != nil {
					variant.inject(n)
				}
				measureBlock(b, n, paymentCount)
			}
		})
	}
}

// submitToExits gives single payments from the accounts in turn to random exits.
func (n *testNetwork) submitToExits(count int) {
	exits := n.genesis.Directory().Roster.Layer(chain.LayerExit)
	for index := range count {
		n.nodes[exits[n.random.IntN(len(exits))]].Submit(n.now, [][]byte{n.signRandomPayment(index % len(n.keys))})
	}
}

func (n *testNetwork) signRandomPayment(account int) []byte {
	output := ledger.Output{Recipient: n.random.Uint32N(uint32(len(n.keys))), Amount: 1 + n.random.Uint64N(1000)}
	return n.signOutputs(account, output)
}

func measureBlock(b *testing.B, n *testNetwork, paymentCount int) {
	b.Helper()
	// A collection of all validators' memory would be charged to one of them.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(8<<30 + int64(paymentCount*len(n.nodes))<<9))
	n.chargesComputation = true
	n.runToHeight(2, 3*slotLength)
	var commits, executions []time.Duration
	var computationTime time.Duration
	var sentBytes int
	for _, node := range n.listRunning() {
		commits, computationTime, sentBytes = append(commits, node.stages.Commit), computationTime+node.computationTime, max(sentBytes, node.link.sentBytes)
		if n.genesis.Members[node.id].Layer == chain.LayerExit {
			executions = append(executions, node.executedAt.Sub(n.genesis.GetSlotStart(1)))
		}
	}
	reportQuantile := func(times []time.Duration, percent int, unit string) {
		slices.Sort(times)
		b.ReportMetric(float64((times[(len(times)-1)*percent/100] - n.genesis.Parameters.HandoffOffset).Milliseconds()), unit)
	}
	reportQuantile(executions, 50, "exit-p50-ms")
	reportQuantile(executions, 100, "exit-max-ms")
	reportQuantile(commits, 50, "commit-p50-ms")
	node := n.listRunning()[0]
	b.ReportMetric(float64(node.stages.TransactionCount), "payments")
	b.ReportMetric(float64(len(node.store.latestRecord.Load().Body))/float64(node.stages.TransactionCount), "B/payment")
	b.ReportMetric(float64(sentBytes)/1e6, "max-upload-MB")
	b.ReportMetric(computationTime.Seconds()*1000/float64(len(commits)), "cpu-ms")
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

// BenchmarkValidatorCount reports each validator's computation for a block of 3,000 payments, with real BLS signatures.
func BenchmarkValidatorCount(b *testing.B) {
	for _, count := range []int{60, 120, 240, 480} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				n := startNetwork(b, count, useLinks(getHomeLink), useBLS, func(n *testNetwork) { n.addAccounts(3000) })
				n.runBlocks(1)
				const blockCount = 2
				n.chargesComputation = true
				for range blockCount {
					n.submitToExits(3000)
					n.runBlocks(1)
				}
				var total time.Duration
				for _, node := range n.nodes {
					total += node.computationTime
				}
				b.ReportMetric(total.Seconds()*1000/float64(count*blockCount), "cpu-ms/block")
			}
		})
	}
}

// useBLS shares only the decompression of public keys, which a validator does once in its life.
func useBLS(n *testNetwork) {
	n.scheme = new(bls.Scheme)
	for index := range n.genesis.Members {
		key := bls.DeriveKey([32]byte{byte(index), byte(index >> 8)})
		n.signers, n.genesis.Members[index].VoteKey = append(n.signers, key), key.PublicKey()
	}
}
