package timedio

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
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

// Beside a busy goroutine on one processor, timers and reads wait for its preemption, which takes 10 ms or more. Other
// processes can only add to the lateness, so the test takes the smallest of its samples.
func TestBusyGoroutineShiftsNeitherDeparturesNorArrivals(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("timestamps and reservations need Linux")
	}
	const maxSampleCount, maxLateness = 50, 5 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	go func() {
		for garbage := make([]byte, 1<<16); !isStopped.Load(); {
			garbage = slices.Clone(garbage)
			slices.Sort(garbage)
		}
	}()
	for name, open := range map[string]func(*testing.T) sendFunc{"udp": openUDPLoop, "tcp": openTCPLoop} {
		t.Run(name, func(t *testing.T) {
			var samples []time.Duration
			for send := open(t); len(samples) < 3 || slices.Min(samples) > maxLateness && len(samples) < maxSampleCount; {
				eventTime := time.Now().Add(-20 * time.Millisecond)
				samples = append(samples, send(eventTime).Sub(eventTime)-testDelay)
			}
			if lateness := slices.Min(samples); lateness < -time.Millisecond || lateness > maxLateness {
				t.Errorf("the writes were late by %v, expected a minimum from 0 to %v", samples, maxLateness)
			}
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
