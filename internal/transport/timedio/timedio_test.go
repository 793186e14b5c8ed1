package timedio

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const testDelay = 200 * time.Millisecond

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sendFunc sends one byte for an event, and returns the kernel's time of its arrival.
type sendFunc func(eventTime time.Time) (arrivalTime time.Time)

func openUDPLoop(t *testing.T) sendFunc {
	arrivals := make(chan time.Time, 1)
	socket, err := ListenUDP(testDelay, func(arrivalTime time.Time, _ netip.AddrPort, _ []byte) { arrivals <- arrivalTime })
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	port := netip.MustParseAddrPort(socket.writer.conn.LocalAddr().String()).Port()
	return func(eventTime time.Time) time.Time {
		socket.SendAfter(eventTime, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port), []byte{1})
		return <-arrivals
	}
}

func openStreams(t *testing.T) (sender, receiver *Stream) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer func() { _ = listener.Close() }()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	accepted, err := listener.AcceptTCP()
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return NewStream(dialed, testDelay), NewStream(accepted, testDelay)
}

func openTCPLoop(t *testing.T) sendFunc {
	sender, receiver := openStreams(t)
	return func(eventTime time.Time) time.Time {
		sender.SetEventTime(eventTime)
		_, err := sender.Write([]byte{1})
		requireNoError(t, err)
		_, err = receiver.Read(make([]byte, 1))
		requireNoError(t, err)
		return receiver.GetArrivalTime()
	}
}

// On one processor, a busy goroutine records when it runs. It must not run from well before a write until the write has
// arrived. Other processes can make this one miss a reservation, so the test has several attempts.
func TestBusyGoroutineDoesNotRunBeforeADeparture(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("timestamps and reservations need Linux")
	}
	const maxAttemptCount, minPause = 50, testDelay / 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, open := range map[string]func(*testing.T) sendFunc{"udp": openUDPLoop, "tcp": openTCPLoop} {
		t.Run(name, func(t *testing.T) {
			send := open(t)
			for range maxAttemptCount {
				var isStopped atomic.Bool
				var busy sync.WaitGroup
				var runTimes []time.Time
				busy.Go(func() {
					for ; !isStopped.Load(); slices.Sort(make([]byte, 1<<17)) {
						runTimes = append(runTimes, time.Now())
					}
				})
				eventTime := time.Now().Add(-20 * time.Millisecond)
				arrivalTime := send(eventTime)
				isStopped.Store(true)
				busy.Wait()
				delay := arrivalTime.Sub(eventTime)
				if delay < testDelay-time.Millisecond {
					t.Fatalf("the write arrived %v after its event, expected %v", delay, testDelay)
				}
				isInPause := func(runTime time.Time) bool {
					return runTime.Before(arrivalTime) && arrivalTime.Sub(runTime) < minPause
				}
				if delay < testDelay+15*time.Millisecond && len(runTimes) > 0 && !slices.ContainsFunc(runTimes, isInPause) {
					return
				}
			}
			t.Errorf("in all %d attempts the write was late, or the busy goroutine ran within %v before it", maxAttemptCount, minPause)
		})
	}
}

func TestStreamKeepsItsOrderWhenEventTimesStepBack(t *testing.T) {
	sender, receiver := openStreams(t)
	var expected []byte
	for index := range byte(100) {
		sender.SetEventTime(time.Now().Add(-time.Duration(index%7) * 20 * time.Millisecond))
		expected = append(expected, index)
		_, err := sender.Write([]byte{index})
		requireNoError(t, err)
	}
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(receiver, actual)
	if requireNoError(t, err); !bytes.Equal(actual, expected) {
		t.Errorf("received %v, expected %v", actual, expected)
	}
}

func TestStreamClosesAfterAnIncompleteWrite(t *testing.T) {
	sender, _ := openStreams(t)
	requireNoError(t, sender.tcp.SetWriteBuffer(4096))
	_, err := sender.Write(make([]byte, 8<<20))
	requireNoError(t, err)
	if _, err := sender.Read(make([]byte, 1)); err == nil {
		t.Error("Read succeeded, expected a closed connection")
	}
}

func TestFloodReservesAProcessorForAtMostHalfOfTheTime(t *testing.T) {
	const duration = 10 * time.Minute
	start, source := time.Now(), &writer{delay: testDelay}
	var flooded writeQueue
	var reserved time.Duration
	for now := start; now.Sub(start) < duration; now = now.Add(testDelay / 2) {
		flooded.writes = []queuedWrite{{writer: source, departure: now.Add(testDelay / 2)}}
		if batch, _ := flooded.takeBatch(now); batch != nil {
			reserved += testDelay / 2
		}
	}
	if reserved == 0 || reserved > duration/2 {
		t.Errorf("a processor was reserved for %v of %v", reserved, duration)
	}
}
