package phonelink

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Only an initiation can return the cookie that a flood from forged addresses makes necessary.
func TestKnownIssueForgedFloodBlocksStatusRequestsAndLookups(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var responseCount atomic.Int32
		f.server.config.Send = func(datagram udp.Datagram) {
			if datagram.Address == phoneAddress {
				responseCount.Add(1)
			}
		}
		for index := range 8 * maxUnverifiedHosts {
			source := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(index >> 8), byte(index)}), 1)
			f.server.HandleDatagram(udp.Datagram{Address: source, Data: NewStatusRequest(false)})
			f.takeDown()
		}
		f.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: NewStatusRequest(false)})
		f.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: NewLookup(0).BuildRequest()})
		time.Sleep(2 * maxRequestAge)
		var violation error
		if responseCount.Load() < 2 {
			violation = errors.New("the phone got neither an answer nor a cookie")
		}
		knownissue.ExpectFailure(f.t, violation)
	})
}
