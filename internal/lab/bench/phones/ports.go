package phones

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"syscall"

	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/netem"
)

// Phones that reach other machines choose their own ports, because the system's ephemeral range may have
// as few as 16,384. They take the ports from 32,768 on last, since some networks reserve those.
const (
	firstPort, firstUpperPort, portCount = 1 << 10, 1 << 15, 1 << 16
	lowerBindAttempts, maxBindAttempts   = 100, 1000
)

// portChooser binds the sockets of one worker's phones.
type portChooser struct {
	// loopbackAddress, with port 0, is used if it is not empty.
	loopbackAddress string
	// The ports from firstReserved up to endReserved belong to the host's validators.
	firstReserved, endReserved int
}

// newPortChooser gives each worker its own loopback address where the system has more than one. The parent's
// process id separates concurrent runs.
func (w *worker) newPortChooser() (chooser portChooser) {
	if devnet.IsLoopback(w.genesis.Members[0].Address) {
		if chooser.loopbackAddress = devnet.LoopbackHost + ":0"; runtime.GOOS == "linux" {
			chooser.loopbackAddress = fmt.Sprintf("127.%d.%d.%d:0", os.Getppid()%250+1, w.index/250, w.index%250+1)
		}
	}
	host := w.plan.FindWorkerHost(w.index)
	chooser.firstReserved, chooser.endReserved = host.FirstPort, host.FirstPort+2*len(host.Validators)
	return chooser
}

func (c portChooser) bindFreePort(open func(address string) (netem.Conn, error)) (netem.Conn, error) {
	if c.loopbackAddress != "" {
		return open(c.loopbackAddress)
	}
	for attempt := range maxBindAttempts {
		port := firstPort + rand.IntN(firstUpperPort-firstPort)
		if attempt >= lowerBindAttempts {
			port = firstUpperPort + rand.IntN(portCount-firstUpperPort)
		}
		if port >= c.firstReserved && port < c.endReserved {
			continue
		}
		if conn, err := open(fmt.Sprintf("0.0.0.0:%d", port)); !errors.Is(err, syscall.EADDRINUSE) {
			return conn, err
		}
	}
	return nil, fmt.Errorf("found no free UDP port in %d attempts; add phone hosts", maxBindAttempts)
}
