package phones

import (
	"net/netip"
	"syscall"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/netem"
)

func TestPortsAreBoundLowFirstAndNeverFromTheValidators(t *testing.T) {
	chooser, isUsed := portChooser{firstReserved: 9000, endReserved: 9100}, map[uint16]bool{}
	for count := range 48_000 {
		_, err := chooser.bindFreePort(func(address string) (netem.Conn, error) {
			port := netip.MustParseAddrPort(address).Port()
			if port < 1024 || port >= 9000 && port < 9100 || count < 24_000 && port >= 32_768 {
				t.Fatalf("socket %d tried port %d", count, port)
			}
			if isUsed[port] {
				return nil, syscall.EADDRINUSE
			}
			isUsed[port] = true
			return nil, nil
		})
		if err != nil {
			t.Fatalf("socket %d: %v", count, err)
		}
	}
}
