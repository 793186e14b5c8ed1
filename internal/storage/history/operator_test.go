package history

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// The tests in this file play operators' actions and mistakes.

// checkRemainder asks v about the change that replaces all members but the first remainingCount.
func (n *testNetwork) checkRemainder(v *testValidator, remainingCount int, absent ...chain.ValidatorID) error {
	members := slices.Clone(n.roster.Members)
	for id := range n.roster.Occupied().All() {
		if int(id) >= remainingCount {
			members[id] = n.createMember(10)
		}
	}
	return v.service.CheckRoster(n.t.Context(), newRoster(n.t, n.roster.Epoch+1, members), chaintest.NewBitmap(absent...), time.Now())
}

func TestChangeAfterAShrinkIsCheckedAgainstTheHeldColumns(t *testing.T) {
	// Both rosters assign more than the members hold: 16 columns, or every block.
	for name, memberCount := range map[string]int{"spread": 10, "small": 7} {
		t.Run(name, func(t *testing.T) {
			runWithOldSegment(t, listEqualStakes(16), func(t *testing.T, n *testNetwork) {
				n.waitForShares()
				vacated := make(map[chain.ValidatorID]chain.Member)
				for _, v := range n.validators[memberCount:] {
					vacated[v.id] = chain.Member{}
				}
				n.changeRoster(vacated)
				// Full disks stand for the hours that the repair of a long history takes.
				for _, v := range n.listValidators() {
					v.shareFS.SetCapacity(1)
					v.data.SetCapacity(1)
				}
				for _, stage := range [...]string{"before", "after"} {
					for remainingCount := 1; remainingCount <= memberCount; remainingCount++ {
						err := n.checkRemainder(n.validators[0], remainingCount)
						if isSafe := remainingCount >= min(8, memberCount); isSafe != (err == nil) {
							t.Errorf("%s the next survey, %d holders of 8 columns give error %v", stage, remainingCount, err)
						}
					}
					n.runSlots(3 * surveyIntervalSlots)
				}
			})
		})
	}
}

func TestRemovalOfUnsurveyedMembersIsRefused(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		v := n.validators[0]
		for _, other := range n.validators {
			n.stopValidator(other)
		}
		for _, other := range n.validators[:7] {
			n.startValidator(other)
		}
		if err := n.checkRemainder(v, 7); err != nil {
			t.Errorf("the replacement of an unreachable member gives error %v", err)
		}
		n.startAll()
		if n.checkRemainder(v, 1) == nil {
			t.Error("before the first survey, the replacement of 7 members is accepted")
		}

		for _, other := range n.validators[2:] {
			n.stopValidator(other)
		}
		n.runSlots(3 * surveyIntervalSlots)
		n.startAll()
		if n.checkRemainder(v, 2) == nil {
			t.Error("the replacement of the 6 members that missed the survey is accepted")
		}
		n.waitForShares()
		requireNoError(t, n.checkRemainder(v, 4))
	})
}

func (v *testValidator) getUsedBytes() int64 {
	return v.data.GetUsedBytes() + v.shareFS.GetUsedBytes()
}

func TestConversionLeavesSpaceForNewBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The shares of all segments do not fit beside the block log, and a validator stops if its disk is full.
		const segmentCount, reservedBytes, freeBytes = 6, 600 << 10, 1200 << 10
		n := newTestNetwork(t, 1, listEqualStakes(8))
		var diskSize atomic.Int64
		n.adjustConfig = func(v *testValidator, config *Config) {
			config.RecentBlockCount = 3 * store.HeightsPerSegment
			config.reservedBytes = reservedBytes
			config.GetFreeBytes = func() uint64 { return uint64(max(0, diskSize.Load()-v.getUsedBytes())) }
		}
		n.onRemove = func(v *testValidator, _ uint64) {
			if usedBytes := v.getUsedBytes(); usedBytes >= diskSize.Load() {
				t.Errorf("%s uses %d of %d bytes before a deletion", v.member.Name, usedBytes, diskSize.Load())
			}
		}
		n.startAll()
		for range segmentCount {
			n.extendChain(store.HeightsPerSegment, nil)
		}
		n.extendChain(1, nil)
		diskSize.Store(n.validators[0].getUsedBytes() + freeBytes)
		n.runSlots(20 * surveyIntervalSlots)
		for _, v := range n.validators {
			starts, err := v.blocks.ListSegments()
			if err != nil || !v.service.isRecent(v.service.tip.Load(), starts[0]) {
				t.Fatalf("%s has segments %v, with error %v", v.member.Name, starts, err)
			}
		}
		n.requireAllBlocks(n.validators[0])
	})
}

func TestShareOfAnotherChainIsReplaced(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, trial *testNetwork) {
		trial.waitForShares()
		// The operators start anew after `rm data/*`, which leaves the directory data/history.
		n := newTestNetwork(t, 2, listEqualStakes(8))
		for id, v := range trial.validators {
			trial.stopValidator(v)
			n.validators[id].shareFS, v.shareFS = v.shareFS, vfs.NewMemory()
		}
		n.startAll()
		n.extendChain(store.HeightsPerSegment+testRecentBlocks, nil)
		n.extendChain(1, nil)
		n.waitForShares()
		n.requireWholeCopies(0)
		n.requireAllBlocks(n.validators[0])
	})
}

func TestSmallNetworkFindsADamagedBlockWithoutAReader(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(4), func(_ *testing.T, n *testNetwork) {
		n.waitForShares()
		n.validators[0].data.FlipBit("blocks-00000000000000000000.log", 8*100_000)
		n.requireWholeCopies(3)
		n.waitForShares()
		n.requireWholeCopies(4)
	})
}

func TestOneLiarDoesNotHideTheRemovalOfTheHolders(t *testing.T) {
	for name, lie := range map[string]behavior{"control": answersTruthfully, "liar": claimsWithoutHolding} {
		t.Run(name, func(t *testing.T) {
			runWithOldSegment(t, listEqualStakes(16), func(t *testing.T, n *testNetwork) {
				n.waitForShares()
				n.update(func() { n.validators[0].behavior = lie })
				n.waitForShares()
				// Members 1 to 3 hold 24 of the 32 needed columns.
				if n.checkRemainder(n.validators[1], 4) == nil {
					t.Error("the replacement of 12 members is accepted")
				}
				requireNoError(t, n.checkRemainder(n.validators[1], 15))
			})
		})
	}
}

func TestAuditorThatHasJustStartedRefusesTheRemovalOfTheHolders(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
		auditor := n.validators[7]
		n.stopValidator(auditor)
		auditor.keepsFullCopy = true
		n.startValidator(auditor)
		n.waitForShares()
		n.requireWholeCopies(1)
		if n.checkRemainder(auditor, 1) == nil {
			t.Error("after a survey, the replacement of 7 members is accepted")
		}
		n.stopValidator(auditor)
		n.startValidator(auditor)
		if n.checkRemainder(auditor, 1) == nil {
			t.Error("before the first survey, the replacement of 7 members is accepted")
		}
	})
}

func TestArchiveOfOneOperatorDoesNotFillTheOtherDisks(t *testing.T) {
	for name, diskSize := range map[string]int64{"large disks": 1 << 30, "small disks": 3 << 20} {
		t.Run(name, func(t *testing.T) {
			if name == "large disks" {
				longtest.SkipUnlessEnabled(t)
			}
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { requireArchiveIsSpread(t, diskSize) })
		})
	}
}

// requireArchiveIsSpread plays an upgrade after all operators but one have deleted their archived segments.
func requireArchiveIsSpread(t *testing.T, diskSize int64) {
	const segmentCount = 6
	n := newTestNetwork(t, 1, listEqualStakes(16))
	n.adjustConfig = func(v *testValidator, config *Config) {
		config.reservedBytes = 160 << 10
		if v.id > 0 {
			config.GetFreeBytes = func() uint64 { return uint64(max(0, diskSize-v.getUsedBytes())) }
		}
	}
	n.startAll()
	for range segmentCount {
		n.extendChain(store.HeightsPerSegment, nil)
	}
	n.extendChain(testRecentBlocks, nil)
	for _, v := range n.validators[1:] {
		for number := range uint64(segmentCount) {
			requireNoError(t, v.blocks.RemoveSegment(number*store.HeightsPerSegment))
		}
	}
	n.runUntil(600, func() error {
		for _, v := range n.validators[1:] {
			if usedBytes := v.getUsedBytes(); usedBytes >= diskSize {
				t.Fatalf("%s uses %d of %d bytes", v.member.Name, usedBytes, diskSize)
			}
		}
		return n.findIncompleteShare()
	})
	n.stopValidator(n.validators[0])
	n.requireAllBlocks(n.validators[1])
}

func TestBackfillResumesOnceDiskSpaceIsFreed(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(4), func(t *testing.T, n *testNetwork) {
		var freeBytes atomic.Uint64
		n.adjustConfig = func(_ *testValidator, config *Config) { config.GetFreeBytes = freeBytes.Load }
		v := n.validators[0]
		n.wipeValidator(v)
		for _, hasSpace := range [...]bool{false, true} {
			if hasSpace {
				freeBytes.Store(defaultReservedBytes)
			}
			time.Sleep(2 * surveyIntervalSlots * slotLength)
			isNeeded, isRequested := v.service.NeedsBackfill(0), len(v.backfillHeight) > 0
			if isNeeded != hasSpace || isRequested != hasSpace {
				t.Errorf("with %d free bytes: needed %t, requested %t", freeBytes.Load(), isNeeded, isRequested)
			}
		}
	})
}

func TestValidatorWithAnOldDiskRefusesTheRemovalOfTheHolders(t *testing.T) {
	for name, blockCount := range map[string]int{"no block": 0, "half a segment": 512, "whole segment": 1024} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := newTestNetwork(t, 1, listEqualStakes(8))
				v := n.validators[0]
				n.startAll()
				if blockCount > 0 {
					n.extendChain(blockCount, nil)
				}
				n.stopValidator(v)
				n.extendChain(store.HeightsPerSegment+testRecentBlocks-blockCount, nil)
				n.extendChain(1, nil)
				n.waitForShares()
				n.startValidator(v)
				if n.checkRemainder(v, 1) == nil {
					t.Error("the replacement of all 7 holders is accepted")
				}
			})
		})
	}
}

func TestWholeCopiesThatAwaitDeletionDoNotHideTheRemovalOfTheHolders(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(16), func(t *testing.T, n *testNetwork) {
		// Six members keep 48 columns, and 8 if five of them lie.
		for range 20 * surveyIntervalSlots {
			if n.checkRemainder(n.validators[0], 6) == nil {
				t.Fatalf("with %d whole copies, the replacement of 10 members is accepted", n.countWholeCopies())
			}
			time.Sleep(slotLength / 2)
		}
		n.requireWholeCopies(0)
		requireNoError(t, n.checkRemainder(n.validators[0], 9))
	})
}

func TestMembersWipedSinceTheLastSurveyDoNotCountAsHolders(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(16), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		requireNoError(t, n.checkRemainder(n.validators[0], 9))
		for _, v := range n.validators[1:8] {
			n.wipeValidator(v)
		}
		if n.checkRemainder(n.validators[0], 9) == nil {
			t.Error("the change that leaves 16 of the 32 needed columns is accepted")
		}
		n.waitForShares()
		requireNoError(t, n.checkRemainder(n.validators[0], 9))
	})
}

func TestRosterCheckCoversEverySegmentAndDoesNotWaitForASilentPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const memberCount, segmentCount = 16, 2*surveySegmentCount + 1
		n := newTestNetwork(t, 1, listEqualStakes(memberCount))
		setColumns := func(v *testValidator, number uint64, columns columnSet) {
			v.service.share.updateFiles(number*store.HeightsPerSegment, func(files *segmentFiles) {
				*files = segmentFiles{hasManifest: true, hasProofs: true, manifestID: chain.Hash{1}, columns: columns}
				files.scrubbedAt = time.Now().Add(time.Hour) // A scrub would find that these files do not exist.
			})
		}
		for _, v := range n.validators {
			v.isPassive = true
			n.startValidator(v)
			v.service.SetTip(segmentCount*store.HeightsPerSegment, n.roster, v.member.VoteKey)
			for number := range uint64(segmentCount) {
				setColumns(v, number, v.service.tip.Load().getColumns(v.id))
			}
		}
		n.update(func() { n.validators[1].behavior = neverAnswers })
		startedAt := time.Now()
		requireNoError(t, n.checkRemainder(n.validators[0], memberCount-1))
		if duration := time.Since(startedAt); duration >= callTimeout {
			t.Errorf("the check took %v, expected less than %v", duration, callTimeout)
		}
		for _, number := range [...]uint64{segmentCount - 1, surveySegmentCount, surveySegmentCount - 1, 0} {
			for _, v := range n.validators[:memberCount-1] {
				setColumns(v, number, columnSet{})
			}
			err := n.checkRemainder(n.validators[0], memberCount-1)
			expected := fmt.Sprintf("to %d,", getLastHeight(number*store.HeightsPerSegment))
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the removal of the last holder of segment number %d gives error %v", number, err)
			}
		}
	})
}

func TestRemovalOfTheHoldersOfTheIncompleteSegmentIsRefused(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		// The new members repair their shares, and their backfill has not yet reached the newest blocks.
		for id := range chain.ValidatorID(4) {
			n.changeRoster(map[chain.ValidatorID]chain.Member{id: n.createMember(10)})
		}
		time.Sleep(10 * surveyIntervalSlots * slotLength)
		requireNoError(t, n.findIncompleteShare())
		if n.checkRemainder(n.validators[0], 4) == nil {
			t.Error("the replacement of the only members with block 1024 is accepted")
		}
		n.runSlots(1)
		requireNoError(t, n.checkRemainder(n.validators[0], 4))

		// These members have every block up to their own last one.
		for _, v := range n.validators[1:4] {
			v.service.SetTip(store.HeightsPerSegment, n.roster, v.member.VoteKey)
		}
		if n.checkRemainder(n.validators[0], 4) == nil {
			t.Error("members that are far behind count as holders of the newest blocks")
		}
	})
}

func TestValidatorThatIsCutOffRefusesTheRemovalOfTheHolders(t *testing.T) {
	// An accepted change stays pending, and a block takes it once the validator has reconnected.
	for name, reachableCount := range map[string]int{"control": 8, "no peer": 1, "two peers": 3} {
		t.Run(name, func(t *testing.T) {
			runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
				n.waitForShares()
				v := n.validators[0]
				n.stopValidator(v)
				var reachable chain.Bitmap
				for id := range reachableCount {
					reachable.Set(chain.ValidatorID(id))
				}
				n.adjustConfig = func(_ *testValidator, config *Config) {
					config.GetReachable = func() chain.Bitmap { return reachable }
				}
				n.startValidator(v)
				for _, remainingCount := range [...]int{1, 3} {
					if n.checkRemainder(v, remainingCount) == nil {
						t.Errorf("the replacement of %d running members is accepted", 8-remainingCount)
					}
				}
			})
		})
	}
}

func TestRemovalOfADeadMemberIsRefusedWithoutAReachableQuorum(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(4), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		n.stopValidator(n.validators[2])
		n.stopValidator(n.validators[3])
		const expected = "reaches members with 20 of 40 stake"
		if err := n.checkRemainder(n.validators[0], 3); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	})
}

func TestDeadOrCompromisedMemberCanBeRemoved(t *testing.T) {
	for _, memberCount := range [...]int{4, 7, 8, 10, 16} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			runWithOldSegment(t, listEqualStakes(memberCount), func(t *testing.T, n *testNetwork) {
				n.waitForShares()
				for lie := range behaviorCount {
					n.update(func() { n.validators[memberCount-1].behavior = lie })
					requireNoError(t, n.checkRemainder(n.validators[0], memberCount-1))
				}
				// As many members are dead as still lets blocks be saved.
				liveCount := memberCount - (memberCount-1)/3
				for _, v := range n.validators[liveCount:] {
					n.stopValidator(v)
				}
				requireNoError(t, n.checkRemainder(n.validators[0], liveCount))
				requireNoError(t, n.checkRemainder(n.validators[0], liveCount-1))
			})
		})
	}
}

func TestOnlyAnAbsentMemberCanBeRemovedWhileASegmentHasTooFewCopies(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		for _, v := range n.validators[:5] {
			n.wipeValidator(v)
		}
		if n.checkRemainder(n.validators[0], 7) == nil {
			t.Error("the replacement of one of the last 3 holders is accepted")
		}
		n.stopValidator(n.validators[7])
		if n.checkRemainder(n.validators[0], 7) == nil {
			t.Error("the replacement of that holder is accepted during its reboot")
		}
		requireNoError(t, n.checkRemainder(n.validators[0], 7, 7))
	})
}

func TestArchiveOfAnotherChainIsNotCoded(t *testing.T) {
	// The backfill completes a partial segment with this chain's blocks.
	for name, heights := range map[string]struct{ first, last uint64 }{
		"control": {1, 0}, "whole segment": {1, 1023}, "first blocks": {1, 500}, "last blocks": {500, 1023},
	} {
		t.Run(name, func(t *testing.T) {
			runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
				v := n.validators[0]
				var records []store.Record
				for parent := (chain.Header{Height: heights.first - 1}); parent.Height < heights.last; {
					block := newTestBlock(parent, []byte("trial chain"), 0, 0)
					parent = block.header
					block.signingEpoch = 1 // Its certificate is invalid in this chain.
					records = append(records, block.buildRecord(0))
				}
				requireNoError(t, v.blocks.Append(records...))
				n.runSlots(10 * surveyIntervalSlots)

				// The operator removes the link, unless the validator has.
				if starts, _ := v.blocks.ListSegments(); starts[0] == 0 {
					requireNoError(t, v.blocks.RemoveSegment(0))
				}
				n.stopValidator(v)
				n.startValidator(v)
				n.waitForShares()
				n.requireAllBlocks(v)
			})
		})
	}
}

func TestSegmentThatAgesWhileAChangeIsPendingStaysReadable(t *testing.T) {
	// The first segment stops being recent one block after the check, and the block after that takes the change.
	for name, remainingCount := range map[string]int{"control": 9, "8 honest columns remain": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := newTestNetwork(t, 1, listEqualStakes(16))
				n.startAll()
				n.extendChain(store.HeightsPerSegment, nil)
				n.extendChain(testRecentBlocks-2, nil)
				n.waitForShares()
				if err := n.checkRemainder(n.validators[0], remainingCount); err != nil {
					if name == "control" {
						t.Fatal(err)
					}
					return
				}
				n.extendChain(1, nil)
				n.runSlots(surveyIntervalSlots + 1)
				replacements := make(map[chain.ValidatorID]chain.Member)
				for _, v := range n.validators[remainingCount:] {
					replacements[v.id] = n.createMember(10)
				}
				n.changeRoster(replacements)
				for _, v := range n.validators[1:6] {
					n.update(func() { v.behavior = claimsWithoutHolding })
				}
				n.requireAllBlocks(n.validators[0])
			})
		})
	}
}

func TestCopiesThatWereDamagedAfterTheLastScrubDoNotCountInARemoval(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		start       uint64
	}{"whole copies": {4, 0}, "incomplete segment": {4, store.HeightsPerSegment}, "shares": {8, 0}} {
		t.Run(name, func(t *testing.T) {
			runWithOldSegment(t, listEqualStakes(test.memberCount), func(t *testing.T, n *testNetwork) {
				n.waitForShares()
				remainingCount := test.memberCount - 1
				requireNoError(t, n.checkRemainder(n.validators[0], remainingCount))
				for _, v := range n.validators[:remainingCount] {
					v.data.FlipBit(fmt.Sprintf("blocks-%020d.log", test.start), 8*20_000)
					for column := range listAllColumns().all() {
						v.shareFS.FlipBit(formatColumnName(test.start, column), 8*pathSize)
					}
					v.data.SetCapacity(1) // No repair succeeds.
					v.shareFS.SetCapacity(1)
				}
				if err := n.checkRemainder(n.validators[0], remainingCount); err == nil || !strings.Contains(err.Error(), "keep 0.00 copies") {
					t.Errorf("the removal of the only intact copy gives error %v", err)
				}
			})
		})
	}
}

func TestStatusClaimsNoCopyBeforeTheFirstSurvey(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
		v := n.validators[0]
		n.stopValidator(v)
		n.startValidator(v)
		if status := v.service.GetStatus(0); status.UnsurveyedCount != 1 || status.Redundancy != 0 {
			t.Errorf("status is %+v, expected one unsurveyed segment and no redundancy", status)
		}
	})
}

func TestRosterCheckEndsAlthoughPeersReadForManySlots(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(4), func(t *testing.T, n *testNetwork) {
		n.adjustConfig = func(_ *testValidator, config *Config) {
			getSlotOffset := config.GetSlotOffset
			config.GetSlotOffset = func() time.Duration { // It precedes each read.
				time.Sleep(slotLength / 200)
				return getSlotOffset()
			}
		}
		for _, v := range n.validators[1:] {
			n.stopValidator(v)
			n.startValidator(v)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 60*slotLength)
		defer cancel()
		requireNoError(t, n.validators[0].service.CheckRoster(ctx, newRoster(t, 1, n.roster.Members[:3]), chain.Bitmap{}, time.Now()))
	})
}
