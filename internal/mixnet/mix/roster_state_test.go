package mix

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestStatementBeforeARosterChangeDoesNotSuppressTheCertificate(t *testing.T) {
	const validatorCount = 6
	countCertificates := func(sendsEarlyStatement bool) (certificateCount uint64) {
		synctest.Test(t, func(t *testing.T) {
			network, suspects := startNetwork(t, validatorCount, chain.ScheduleSlotted, nil), chaintest.NewBitmap(exitID)
			network.advanceTo(2*slotLength + time.Second)
			if sendsEarlyStatement {
				network.getMixer(middleID).ReportSuspects(suspects)
			}
			network.advanceTo(2*slotLength + 3*time.Second)
			for id := range chain.ValidatorID(validatorCount) {
				network.setMembers(id, func(members []chain.Member) { members[otherExitID].Address = "moved.test:7400" })
			}
			network.advanceTo(2*slotLength + 7*time.Second)
			for id := range network.Directory.Live.Subtract(suspects).All() {
				network.getMixer(id).ReportSuspects(suspects)
			}
			network.advanceTo(3*slotLength + time.Second)
			certificateCount = network.getMixer(entryID).GetStatistics().SuspicionCertificates
		})
		return certificateCount
	}
	if count := countCertificates(false); count != 1 {
		t.Fatalf("the entry has %d certificates without an early statement, expected 1", count)
	}
	if count := countCertificates(true); count != 1 {
		t.Errorf("the entry has %d certificates after an early statement, expected 1", count)
	}
}

func TestNewHolderOfAnIDHasNoCongestionMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
		network.advanceTo(2*slotLength + time.Second)
		synctest.Wait()
		mixer := network.getMixer(middleID)
		for range maxAllowance {
			mixer.middle.recordPairCount(entryID, math.MaxInt32)
		}
		if !mixer.middle.recordPairCount(entryID, math.MaxInt32) {
			t.Fatal("the entry is not marked after exceeding maxAllowance")
		}
		network.setMembers(middleID, func(members []chain.Member) {
			members[entryID] = network.GetValidator("replacement").Member
			members[entryID].Layer = chain.LayerEntry
		})
		network.advanceTo(5*slotLength + time.Second)
		synctest.Wait()
		if name := mixer.getRoster().Members[entryID].Name; name != "replacement" {
			t.Fatalf("the holder of entryID is %q, expected the replacement", name)
		}
		if mixer.middle.recordPairCount(entryID, 1) {
			t.Error("the new holder of entryID is marked at its first packet")
		}
	})
}
