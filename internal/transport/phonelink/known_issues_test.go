package phonelink

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// A validator computes the lead spread of its handshake responses from SessionCount + QueuedRequestCount.
func TestKnownIssueFloodOfOneHostMakesAnEntryBusy(t *testing.T) {
	const requestsPerStep, step, duration, maxIdleCount = 160, 10 * time.Millisecond, 2 * time.Second, 1500
	runFixture(t, func(f *fixture) {
		f.server.config.Send = func(udp.Datagram) {}
		junk := make([]byte, initiationSize)
		junk[0] = typeInitiation
		for index := range int(duration/step) * requestsPerStep {
			if index%requestsPerStep == 0 {
				time.Sleep(step)
			}
			f.server.HandleDatagram(udp.Datagram{Address: netip.AddrPortFrom(otherAddress.Addr(), uint16(index+1)), Data: junk})
		}
		var violation error
		if count := f.server.GetStatistics().QueuedRequestCount; count > maxIdleCount {
			violation = fmt.Errorf("one host without a token counts as %d phones, expected at most %d", count, maxIdleCount)
		}
		knownissue.ExpectFailure(f.t, violation)
	})
}
