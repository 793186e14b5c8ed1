package phonelink

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

func TestForgedFloodBlocksNeitherStatusRequestsNorLookups(t *testing.T) {
	runFixture(t, func(f *fixture) {
		responses := make(chan []byte, 4)
		f.server.config.ReadTransition = func(uint32) []byte { return []byte{1} }
		f.server.config.Send = func(datagram udp.Datagram) {
			if datagram.Address == phoneAddress {
				responses <- datagram.Data
			}
		}
		for index := range 16 * maxUnverifiedHosts {
			source := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(index >> 8), byte(index)}), 1)
			f.server.HandleDatagram(udp.Datagram{Address: source, Data: NewStatusRequest(false)})
			f.takeDown()
		}
		status, lookup := NewStatusRequest(false), NewLookup(0)
		sendRequests := func() {
			f.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: status})
			f.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: lookup.BuildRequest()})
		}
		if sendRequests(); len(responses) != 2 {
			f.t.Fatalf("the phone got %d challenges, expected 2", len(responses))
		}
		for _, acceptChallenge := range []func([]byte) bool{status.AcceptChallenge, lookup.AcceptChallenge} {
			challenge := <-responses
			if !acceptChallenge(challenge) {
				f.t.Fatalf("challenge %x is refused", challenge)
			}
			if challenge[len(challenge)-1]++; acceptChallenge(challenge) {
				f.t.Fatal("a second cookie is accepted")
			}
		}
		sendRequests()
		if time.Sleep(maxRequestAge); len(responses) != 2 {
			f.t.Fatalf("the phone got %d responses, expected 2", len(responses))
		}
		if _, matches := status.ReadResponse(<-responses); !matches || !lookup.MatchesResponse(<-responses) {
			f.t.Error("the responses do not answer the requests")
		}
	})
}
