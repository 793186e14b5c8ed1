package phonelink

import (
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// The load of an entry with a million phones in the network, whose frames cross in two bursts of burstTime.
const (
	loadPhoneCount           = 12_500
	burstTime                = 2 * time.Second
	uplinkSize, downlinkSize = 325, 445
	// Phones share phoneSocketCount sockets, so that consecutive datagrams have different addresses.
	phoneSocketCount = 64
)

// loadedEntry is a Server behind a real socket and an egress scheduler, and its phones.
type loadedEntry struct {
	server     *Server
	address    netip.AddrPort
	sockets    [phoneSocketCount]*udp.PolledSocket
	links      []*Link
	frameCount atomic.Int64
}

func newLoadedEntry(b *testing.B) *loadedEntry {
	e, scheduler := new(loadedEntry), egress.New(egress.Config{UplinkBitsPerSecond: 100e6})
	e.server = NewServer(Config{
		PrivateKey: serverKey, Now: time.Now,
		Send:         func(datagram udp.Datagram) { scheduler.SendDatagram(egress.ClassMix, datagram) },
		GetSendDelay: func() time.Duration { return scheduler.GetQueueDelay(egress.ClassMix) },
		OnFrame:      func(*Session, []byte) { e.frameCount.Add(1) },
	})
	conn := must(udp.Listen("127.0.0.1:0", func(batch []udp.Datagram) {
		for _, datagram := range batch {
			e.server.HandleDatagram(datagram)
		}
	}))
	scheduler.Start(conn)
	e.address = conn.LocalAddress()
	for index := range e.sockets {
		e.sockets[index] = must(udp.OpenPolled("127.0.0.1:0"))
		b.Cleanup(func() { _ = e.sockets[index].Close() })
	}
	b.Cleanup(func() { e.server.Close(); scheduler.Close(); _ = conn.Close() })
	return e
}

func (e *loadedEntry) addSessions() {
	for index := range uint32(loadPhoneCount) {
		e.server.addTestSession(index, path{e.sockets[index%phoneSocketCount].LocalAddress(), e.address.Addr()}, [32]byte{}, time.Second)
	}
}

func (e *loadedEntry) addPhones() {
	for index := range uint32(loadPhoneCount) {
		peer := e.server.byIndex[index].active
		link := &Link{channel: channel{sendKeys: peer.receiveKeys, receiveKeys: peer.sendKeys, index: index, isPhone: true}}
		link.channel.rtt.Reset(time.Second, time.Second)
		e.links = append(e.links, link)
	}
}

// runPhones sends each phone's frame and answers the entry's, for one slot. It returns the CPU time of its thread.
func (e *loadedEntry) runPhones(startedAt time.Time, period time.Duration) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before, frame := readCPUTime(unix.RUSAGE_THREAD), make([]byte, uplinkSize)
	var receiver udp.Receiver
	for sentCount, step := 0, 0; time.Since(startedAt) < period; step++ {
		for ; sentCount < loadPhoneCount && time.Since(startedAt) >= burstTime*time.Duration(sentCount)/loadPhoneCount; sentCount++ {
			e.send(sentCount, e.links[sentCount].channel.seal(typeFrame, 0, nil, frame))
		}
		arrivals, _ := e.sockets[step%phoneSocketCount].Receive(&receiver)
		for _, arrival := range arrivals {
			// Only a frame that needs an acknowledgement is worth the search for its phone.
			for index := step % phoneSocketCount; arrival.Data[0] == typePeriodicFrame && index < loadPhoneCount; index += phoneSocketCount {
				if _, err := e.links[index].HandleDatagram(time.Now(), arrival.Data, func(ack []byte) { e.send(index, ack) }); err == nil {
					break
				}
			}
		}
		for pausedAt := time.Now(); time.Since(pausedAt) < 20*time.Microsecond; {
			continue // A sleep would involve the scheduler, whose time counts as the entry's.
		}
	}
	return readCPUTime(unix.RUSAGE_THREAD) - before
}

func (e *loadedEntry) send(phoneIndex int, data []byte) {
	e.sockets[phoneIndex%phoneSocketCount].Send([]udp.Datagram{{Address: e.address, Data: data}})
}

// runSlot returns the CPU time of the entry.
func (e *loadedEntry) runSlot() time.Duration {
	const period = 2*burstTime + time.Second
	before, startedAt, timer := readCPUTime(unix.RUSAGE_SELF), time.Now(), gridtimer.New()
	defer timer.Stop()
	sessions, sentCount, frame := e.server.ListSessions(), 0, make([]byte, downlinkSize)
	timer.Start(func(now time.Time) time.Time {
		dueCount := min(int((now.Sub(startedAt)-burstTime)*loadPhoneCount/burstTime), len(sessions))
		for ; sentCount < dueCount; sentCount++ {
			must(0, sessions[sentCount].SendPeriodic(frame, period*6/10, period))
		}
		if sentCount == len(sessions) {
			return time.Time{}
		}
		return now
	})
	timer.Schedule(startedAt, startedAt.Add(burstTime))
	phoneTime := e.runPhones(startedAt, period)
	return readCPUTime(unix.RUSAGE_SELF) - before - phoneTime
}

func readCPUTime(who int) time.Duration {
	var usage unix.Rusage
	must(0, unix.Getrusage(who, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func readHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkEntrySlot needs two cores, of which the phones take one: -cpu 2 -benchtime 4x.
func BenchmarkEntrySlot(b *testing.B) {
	e := newLoadedEntry(b)
	emptySize := readHeapSize()
	e.addSessions()
	sessionSize := readHeapSize() - emptySize
	e.addPhones()
	e.runSlot()
	e.runSlot()
	e.frameCount.Store(0)
	var total time.Duration
	for b.Loop() {
		total += e.runSlot()
	}
	phoneSlots := float64(b.N * loadPhoneCount)
	b.ReportMetric(total.Seconds()*1e6/phoneSlots, "µs/phone")
	b.ReportMetric(float64(e.frameCount.Load())/phoneSlots, "frames/phone")
	b.ReportMetric(sessionSize/loadPhoneCount, "B/session")
}
