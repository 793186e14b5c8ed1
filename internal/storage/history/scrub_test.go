package history

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const scrubbedSegmentCount = 6

// runWithSlowScrub calls test on a network whose scrub reads one segment per survey, as with segments of a real size.
func runWithSlowScrub(t *testing.T, memberCount int, test func(*testing.T, *testNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 1, listEqualStakes(memberCount))
		n.adjustConfig = func(v *testValidator, config *Config) {
			config.scrubBytes = 1
			// Package blocksync fetches a reported block at once, and not at the end of runSlots.
			config.RequestBackfill = func(height uint64) {
				if _, err := v.blocks.Read(height); err != nil {
					_ = v.blocks.Append(n.chain[height].buildRecord(0)) // It fails on a halted disk.
				}
			}
		}
		n.startAll()
		for range scrubbedSegmentCount {
			n.extendChain(store.HeightsPerSegment, nil)
		}
		n.extendChain(testRecentBlocks, nil)
		n.waitForShares()
		test(t, n)
	})
}

func TestScrubReachesEverySegmentDespiteRegularRestarts(t *testing.T) {
	const start, maxRelaunchCount = (scrubbedSegmentCount - 2) * store.HeightsPerSegment, 100
	surveysPerUptime := map[string]time.Duration{"control": 3 * scrubbedSegmentCount, "short uptime": 1}
	for _, memberCount := range [...]int{4, 8} {
		for name, surveyCount := range surveysPerUptime {
			t.Run(fmt.Sprint(memberCount, " members, ", name), func(t *testing.T) {
				runWithSlowScrub(t, memberCount, func(t *testing.T, n *testNetwork) {
					v := n.validators[0]
					n.stopValidator(v)
					expected := inspectDisk(v.data, v.shareFS, start)
					v.data.FlipBit(fmt.Sprintf("blocks-%020d.log", start), 8*100_000)
					v.shareFS.FlipBit(formatColumnName(start, 0), 8*pathSize)
					if inspectDisk(v.data, v.shareFS, start) == expected {
						t.Fatal("no file is damaged")
					}
					for count := 0; inspectDisk(v.data, v.shareFS, start) != expected; count++ {
						if count == maxRelaunchCount {
							t.Fatalf("segment %d is still damaged after %d restarts", start, count)
						}
						n.startValidator(v)
						time.Sleep((surveyCount*surveyIntervalSlots + 3) * slotLength)
						n.stopValidator(v)
					}
				})
			})
		}
	}
}

func TestOneScrubRepairsEveryDamagedBlockOfASmallNetworksSegment(t *testing.T) {
	// An interrupted copy of the data directory leaves the index intact, so the segment counts as whole.
	for name, lostBytes := range map[string]int{"control": 800, "many blocks": 30_000} {
		t.Run(name, func(t *testing.T) {
			runWithSlowScrub(t, 4, func(t *testing.T, n *testNetwork) {
				const fileName = "blocks-00000000000000000000.log"
				v := n.validators[0]
				n.stopValidator(v)
				data, err := vfs.ReadFile(v.data, fileName)
				requireNoError(t, err)
				requireNoError(t, vfs.WriteFileAtomic(v.data, fileName, data[:len(data)-lostBytes]))
				n.startValidator(v)
				before, err := v.blocks.VerifySegment(0)
				requireNoError(t, err)

				time.Sleep(4 * scrubbedSegmentCount * surveyIntervalSlots * slotLength)
				after, err := v.blocks.VerifySegment(0)
				requireNoError(t, err)
				if len(before.CorruptHeights) == 0 || len(after.CorruptHeights) > 0 {
					t.Errorf("%d of %d damaged blocks remain", len(after.CorruptHeights), len(before.CorruptHeights))
				}
			})
		})
	}
}

func TestScrubRewritesADamagedIndex(t *testing.T) {
	// Until then, each read of a block without an entry scans the records of all such blocks.
	for name, zeroedBytes := range map[string]int{"control": 0, "one page": 4096} {
		t.Run(name, func(t *testing.T) {
			runWithSlowScrub(t, 4, func(t *testing.T, n *testNetwork) {
				const fileName = "blocks-00000000000000000000.log"
				v := n.validators[0]
				expected, err := vfs.ReadFile(v.data, fileName)
				requireNoError(t, err)
				n.stopValidator(v)
				err = vfs.WriteFileAtomic(v.data, fileName, make([]byte, zeroedBytes), expected[zeroedBytes:])
				requireNoError(t, err)
				n.startValidator(v)
				time.Sleep(2 * scrubbedSegmentCount * surveyIntervalSlots * slotLength)
				actual, err := vfs.ReadFile(v.data, fileName)
				requireNoError(t, err)
				if !bytes.Equal(actual, expected) {
					t.Errorf("%s is still damaged after two scrubs", fileName)
				}
			})
		})
	}
}

func TestScrubCoversAChainShorterThanOneSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 1, listEqualStakes(4))
		n.startAll()
		n.extendChain(100, nil)
		v := n.validators[0]
		v.data.FlipBit("blocks-00000000000000000000.log", 8*20_000)
		n.runSlots(3 * surveyIntervalSlots)
		requireNoError(t, store.VerifySegments(t.Context(), v.data, func(store.SegmentReport) {}))
	})
}
