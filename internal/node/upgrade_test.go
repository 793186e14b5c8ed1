package node

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

func TestUpgradeApprovesNoRestartForALostOrPossiblyRestoredDisk(t *testing.T) {
	for disk, expected := range map[protocol.DiskState][2]bool{
		protocol.DiskStale: {false, false}, protocol.DiskUnchecked: {true, false}, protocol.DiskIntact: {true, true}, protocol.DiskTrusted: {true, true},
	} {
		if actual := [2]bool{isDiskFitForUpgrade(disk.String(), time.Minute), isDiskFitForUpgrade(disk.String(), time.Hour)}; actual != expected {
			t.Errorf("%v disk is fit after a minute and an hour: %v, expected %v", disk, actual, expected)
		}
	}
}
