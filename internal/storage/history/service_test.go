package history

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// runWithOldSegment starts a network whose first segment is no longer recent, and calls test before time passes.
func runWithOldSegment(t *testing.T, stakes []uint64, test func(*testing.T, *testNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 1, stakes)
		n.startAll()
		n.extendChain(store.HeightsPerSegment+testRecentBlocks, nil)
		n.extendChain(1, nil)
		test(t, n)
	})
}

func (n *testNetwork) countWholeCopies() (count int) {
	for _, v := range n.listValidators() {
		if inspectDisk(v.data, v.shareFS, 0).isWhole {
			count++
		}
	}
	return count
}

func (n *testNetwork) requireWholeCopies(expected int) {
	n.t.Helper()
	if actual := n.countWholeCopies(); actual != expected {
		n.t.Fatalf("%d validators have the first segment whole, expected %d", actual, expected)
	}
}

func (n *testNetwork) waitForShares() {
	n.t.Helper()
	n.runSlots(3 * surveyIntervalSlots)
	n.runUntil(300, n.findIncompleteShare)
}

func TestSegmentIsKeptUntilEnoughMembersConfirm(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(12), func(_ *testing.T, n *testNetwork) {
		// Six of twelve may fail, and the segment needs two more.
		for _, v := range n.validators[7:] {
			v.shareFS.SetCapacity(1)
		}
		n.runSlots(40)
		n.requireWholeCopies(12)
		n.validators[7].shareFS.SetCapacity(1 << 30)
		n.runSlots(40)
		n.requireWholeCopies(4)
		if n.validators[0].service.NeedsBackfill(0) {
			n.t.Fatal("the deleted segment would be fetched again")
		}
	})
}

func TestSegmentIsKeptWhileMostOfTheStakeHasNotConfirmed(t *testing.T) {
	stakes := append([]uint64{300, 300, 300}, listEqualStakes(13)...)
	runWithOldSegment(t, stakes, func(_ *testing.T, n *testNetwork) {
		for _, v := range n.validators[:3] {
			n.stopValidator(v)
		}
		n.runSlots(40)
		n.requireWholeCopies(16)
		n.startAll()
		n.waitForShares()
		n.requireWholeCopies(0)
		for _, v := range n.validators[3:] {
			n.stopValidator(v)
		}
		n.requireAllBlocks(n.validators[0])
	})
}

func TestDamagedColumnsDoNotCountAsConfirmed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 1, listEqualStakes(8))
		n.startAll()
		n.extendChain(store.HeightsPerSegment, nil)
		n.waitForShares()
		// These validators neither scrub nor repair, so only a confirmation finds the damage.
		for _, v := range n.validators[5:] {
			n.stopValidator(v)
			for column := range newPlan(n.roster).getColumns(v.id).all() {
				v.shareFS.FlipBit(formatColumnName(0, column), 8*pathSize)
			}
			v.isPassive = true
			n.startValidator(v)
		}
		n.extendChain(testRecentBlocks, nil)
		n.runSlots(40)
		n.requireWholeCopies(8)
	})
}

func TestNewSegmentIsNotAtRisk(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
		for range 20 {
			n.runSlots(1)
			for _, v := range n.validators {
				if status := v.service.GetStatus(0); status.AtRiskCount > 0 || status.Redundancy < 4 {
					t.Fatalf("%s has status %+v", v.member.Name, status)
				}
			}
		}
	})
}

func TestSmallNetworkKeepsEveryBlock(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(7), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		n.requireWholeCopies(7)
		status, usedBytes := n.validators[0].service.GetStatus(0), n.validators[0].shareFS.GetUsedBytes()
		if status.IsSpread || status.Redundancy != 7 || status.AtRiskCount != 0 || usedBytes != 0 {
			t.Fatalf("status is %+v, and the share has %d bytes", status, usedBytes)
		}
	})
}

func TestShrinkingNetworkRestoresWholeCopies(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(_ *testing.T, n *testNetwork) {
		n.waitForShares()
		n.requireWholeCopies(0)
		n.changeRoster(map[chain.ValidatorID]chain.Member{7: {}, 6: {}, 5: n.createMember(10)})
		n.waitForShares()
		n.requireWholeCopies(6)
	})
}

func TestAuditorObtainsAndRepairsAFullCopy(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(9), func(_ *testing.T, n *testNetwork) {
		n.waitForShares()
		auditor := n.validators[8]
		auditor.keepsFullCopy = true
		n.wipeValidator(auditor)
		n.waitForShares()
		n.requireWholeCopies(1)
		auditor.data.FlipBit("blocks-00000000000000000000.log", 8*100_000)
		n.requireWholeCopies(0)
		n.waitForShares()
		for _, v := range n.validators[:8] {
			n.stopValidator(v)
		}
		n.requireWholeCopies(1)
		n.requireAllBlocks(auditor)
	})
}

func TestConversionSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The only running peer holds nothing, so the validator can only convert.
		n := newTestNetwork(t, 1, listEqualStakes(64))
		v, expected := n.validators[0], newPlan(n.roster).getColumns(0)
		n.validators[1].isPassive = true
		n.startValidator(n.validators[1])
		n.startValidator(v)
		n.extendChain(store.HeightsPerSegment+testRecentBlocks, nil)
		n.stopValidator(v)
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			v.shareFS = vfs.NewMemory()
			n.startValidator(v)
			v.shareFS.HaltAfter(operationCount)
			n.runSlots(2)
			isComplete = v.service.getHolding(0).columns == expected
			n.stopValidator(v)
			if contents := inspectDisk(v.data, v.shareFS, 0); !contents.isWhole ||
				isComplete && contents.columns != expected {
				t.Fatalf("after %d operations the disk has %+v", operationCount, contents)
			}
			n.startValidator(v)
			n.runSlots(2)
			n.stopValidator(v)
			if contents := inspectDisk(v.data, v.shareFS, 0); contents.columns != expected {
				t.Fatalf("after %d operations and a restart the disk has %+v", operationCount, contents)
			}
		}
	})
}

func TestWholeRosterIsReplacedOneByOne(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(10), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		for id := range n.roster.Occupied().All() {
			n.changeRoster(map[chain.ValidatorID]chain.Member{id: n.createMember(10)})
			n.runUntil(60, n.findIncompleteShare)
		}
		n.waitForShares()
		n.requireWholeCopies(0)
		if status := n.validators[0].service.GetStatus(0); status.Redundancy != 5 || status.AtRiskCount != 0 {
			t.Fatalf("status is %+v", status)
		}
		for _, v := range n.validators[:5] {
			n.stopValidator(v)
		}
		if status := n.validators[9].service.GetStatus(0); status.Redundancy != 2.5 || status.AtRiskCount != 1 {
			t.Fatalf("with half of the members, status is %+v", status)
		}
		n.requireAllBlocks(n.validators[9])
	})
}

func TestChangeThatRemovesTheHoldersIsRefused(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		members := slices.Clone(n.roster.Members)
		for id := range members {
			members[id] = n.createMember(10)
			err := n.validators[7].service.CheckRoster(t.Context(), newRoster(t, 1, members), chain.Bitmap{}, time.Now())
			if isRefused := id >= 4; isRefused != (err != nil) {
				t.Fatalf("the replacement of %d members gives error %v", id+1, err)
			}
		}
	})
}

func TestRepairWhileHalfOfTheMembersLie(t *testing.T) {
	for lie := claimsWithoutHolding; lie < behaviorCount; lie++ {
		t.Run(fmt.Sprint("behavior ", lie), func(t *testing.T) {
			runWithOldSegment(t, listEqualStakes(10), func(_ *testing.T, n *testNetwork) {
				n.waitForShares()
				for _, v := range n.validators[:5] {
					n.update(func() { v.behavior = lie })
				}
				n.wipeValidator(n.validators[9])
				n.waitForShares()
				for _, v := range n.validators[:8] {
					n.stopValidator(v)
				}
				n.requireAllBlocks(n.validators[9])
			})
		})
	}
}

func TestLargeNetwork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 1, listZipfStakes(240, 0.2))
		coder := n.validators[0]
		n.startValidator(coder)
		n.extendChain(store.HeightsPerSegment+testRecentBlocks, nil)
		n.extendChain(1, nil)
		requireNoError(
			t,
			coder.service.convertSegment(t.Context(), 0, listAllColumns(), coder.service.readLoggedBlock, nil),
		)
		for _, v := range n.validators[1:] {
			n.copyShare(coder.shareFS, v.id, v.shareFS)
			v.isPassive = v.id != 100
		}
		n.startAll()
		n.waitForShares()
		n.requireWholeCopies(0)
		requireRepairDownloadsOnlyTheShare(n)
		requirePrivateReads(n)
		for _, v := range n.validators {
			if v.id%2 == 1 {
				n.update(func() { v.behavior = 1 + behavior(v.id/2)%(behaviorCount-1) })
			}
		}
		n.requireAllBlocks(n.validators[100])
		for _, v := range n.validators[:178] {
			n.stopValidator(v)
		}
		if _, err := n.validators[238].service.ReadRecord(t.Context(), 5); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("with 31 columns the error is %v", err)
		}
	})
}

func requireRepairDownloadsOnlyTheShare(n *testNetwork) {
	v, counts := n.validators[100], make(map[messageKind]int)
	n.update(func() {
		n.onRequest = func(from, _ chain.ValidatorID, r request) {
			percent := 100 * (time.Since(n.startedAt) % slotLength) / slotLength
			if r.kind != kindSurvey && (percent < idleStartPercent || percent > idleEndPercent) {
				n.t.Errorf("request of kind %d at %d%% of a slot", r.kind, percent)
			}
			if from == v.id {
				counts[r.kind]++
			}
		}
	})
	n.wipeValidator(v)
	n.waitForShares()
	m, err := v.service.share.loadManifest(0)
	requireNoError(n.t, err)
	n.update(func() {
		n.onRequest = nil
		if counts[kindPiece] != 0 || counts[kindRebuild] != len(m.rowRoots) {
			n.t.Errorf("the repair of %d rows took requests %v", len(m.rowRoots), counts)
		}
	})
}

// requirePrivateReads checks that each piece of a block is requested from one member, and that no member is asked
// about more than a small part of the history.
func requirePrivateReads(n *testNetwork) {
	exit, requests := n.validators[239], make(map[chain.ValidatorID][]request)
	n.update(func() {
		n.onRequest = func(from, to chain.ValidatorID, r request) {
			if from == exit.id && r.kind != kindSurvey {
				requests[to] = append(requests[to], r)
			}
		}
	})
	for height := uint64(1); height < store.HeightsPerSegment; height++ {
		record, err := exit.service.ReadRecordPrivately(n.t.Context(), height)
		requireNoError(n.t, err)
		n.requireBlock(height, record)
	}
	m, err := exit.service.share.loadManifest(0)
	requireNoError(n.t, err)
	n.update(func() {
		n.onRequest = nil
		maxCount := divideRoundingUp(int64(len(m.rowRoots)), dataGroupCount)
		for peer, received := range requests {
			isParity := func(r request) bool { return r.kind != kindPiece || r.getIndex(r.column) >= dataColumnCount }
			if int64(len(received)) > maxCount || slices.ContainsFunc(received, isParity) {
				n.t.Errorf("validator %d received %v", peer, received)
			}
		}
	})
}

func TestDaysUntilFull(t *testing.T) {
	const blocksPerDay, blockSize = 8640, 160_000
	s := &Service{config: Config{RecentBlockCount: 7 * blocksPerDay}}
	large, small := newPlan(
		newRosterWithStakes(t, listEqualStakes(240)),
	), newPlan(
		newRosterWithStakes(t, listEqualStakes(4)),
	)
	for _, test := range []struct {
		tip        tip
		isDeleting bool
		freeBytes  float64
		expected   int
	}{
		{tip{plan: small, height: 1 << 20}, false, 100e9, 72},
		{tip{plan: large, height: 1 << 20}, true, 100e9, 2171},
		{tip{plan: large, height: 1 << 20}, false, 100e9, 70},
		{tip{plan: large}, true, 100e9, 1961},
		{tip{plan: large}, true, 5e9, 3},
	} {
		if actual := s.estimateDaysUntilFull(&test.tip, test.freeBytes, blockSize, test.isDeleting); actual != test.expected {
			t.Errorf("%+v: estimate is %d days", test, actual)
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	for kind := kindResponse; kind <= kindRebuild+1; kind++ {
		f.Add(request{kind, rowID{0, 1}, 3}.encode(7))
		f.Add(request{kind, rowID{maxHeight * store.HeightsPerSegment, maxRowCount}, 255}.encode(7))
	}
	var data, shareFS *vfs.Memory
	f.Fuzz(func(t *testing.T, message []byte) {
		synctest.Test(t, func(t *testing.T) {
			n := newTestNetwork(t, 1, listEqualStakes(8))
			v := n.validators[0]
			if data != nil {
				v.data, v.shareFS = data.Clone(), shareFS.Clone()
			}
			n.startValidator(v)
			n.extendChain(store.HeightsPerSegment, nil)
			if data == nil {
				requireNoError(
					t,
					v.service.convertSegment(
						t.Context(),
						0,
						v.service.tip.Load().getColumns(0),
						v.service.readLoggedBlock,
						nil,
					),
				)
				data, shareFS = v.data.Clone(), v.shareFS.Clone()
			}
			v.service.HandleMessage(1, message)
			_, _ = decodeManifest(message, 0, testPieceSize)
			time.Sleep(2 * slotLength)
			if !v.service.share.getFiles(0).hasIndex() {
				t.Fatal("the share has lost its index")
			}
		})
	})
}
