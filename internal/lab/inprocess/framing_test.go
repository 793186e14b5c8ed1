package inprocess

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Five of 16 validators send one honest validator nothing, or only the datagrams up to maxSize, such as heartbeats.
func TestLessThanAThirdCannotRemoveAValidatorByWithholdingFromIt(t *testing.T) {
	for _, victim := range []int{entryIndex, middleIndex, exitIndex} {
		for _, maxSize := range []int{0, 130} {
			if !*runsAllFaults && (victim != exitIndex || maxSize == 0) {
				continue
			}
			t.Run(fmt.Sprint(victim, "/", maxSize), func(t *testing.T) {
				t.Parallel()
				Run(t, 16, func(t *testing.T, n *Network) {
					withhold := func(isInbound bool, datagram udp.Datagram) (time.Duration, bool) {
						return 0, !isInbound && datagram.Address == n.getAddress(victim) && len(datagram.Data) > maxSize
					}
					faults := map[int]linkFault{6: withhold, 7: withhold, 8: withhold, 9: withhold, 10: withhold}
					setActive := n.setLinkFaults(faults)
					phones := n.openPhones(30)
					setActive(true)
					for round := range *slotCount {
						n.measurePayments(phones, 2)
						if member := n.GetStatus(0).Members[victim]; !member.Live || member.Condition != "" {
							t.Fatalf("the victim is %+v in round %d, expected it to be live and healthy", member, round)
						}
					}
				})
			})
		}
	}
}
