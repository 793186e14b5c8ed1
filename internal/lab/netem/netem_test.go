package netem

import (
	"bytes"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

func mustLookupProfile(t *testing.T, name string) *Profile {
	t.Helper()
	profile, err := LookupProfile(name)
	if err != nil {
		t.Fatal(err)
	}
	return profile
}

func TestIdleLinkHasDelayJitterAndLossOfProfile(t *testing.T) {
	const packetCount, packetSize = 200000, 1250
	for _, test := range []struct {
		name                    string
		delayMs, jitterMs, loss float64
		upMs, downMs            float64 // transmission time of packetSize
	}{
		{"datacenter", 5, 1, 0, 0.01, 0.01},
		{"home", 25, 10, 0.0025, 0.5, 0.1},
		{"slow", 60, 20, 0.01, 2, 0.5},
		{"4g", 40, 20, 0.01, 3.333, 1},
		{"3g", 120, 60, 0.02, 25, 6.666},
		{"2g", 350, 200, 0.05, 250, 100},
	} {
		for direction, transmissionMs := range map[Direction]float64{Up: test.upMs, Down: test.downMs} {
			link := NewLink(mustLookupProfile(t, test.name), direction, 1)
			lostCount, jitterSum := 0.0, 0.0
			for i := range time.Duration(packetCount) {
				delivery, outcome := link.Transmit(i*time.Second, packetSize)
				if outcome == Lost {
					lostCount++
					continue
				}
				jitterMs := (delivery-i*time.Second).Seconds()*1000 - test.delayMs - transmissionMs
				if jitterMs < -0.001 || jitterMs > test.jitterMs+0.001 {
					t.Fatalf("%s %v: jitter is %f ms, expected 0 to %v", test.name, direction, jitterMs, test.jitterMs)
				}
				jitterSum += jitterMs
			}
			loss, meanJitterMs := lostCount/packetCount, jitterSum/(packetCount-lostCount)
			if math.Abs(loss-test.loss) > 0.15*test.loss || math.Abs(meanJitterMs/test.jitterMs-0.5) > 0.01 {
				t.Errorf("%s %v: loss is %f and mean jitter %f ms, expected %v and %v", test.name, direction, loss, meanJitterMs, test.loss, test.jitterMs/2)
			}
		}
	}
}

func TestLossBurstsHaveMeanLengthAndKeepLossRate(t *testing.T) {
	const packetCount, meanBurst = 4_000_000, 150 * time.Millisecond
	// Episodes are resolved at a short packet interval, and are invisible at a long one.
	for interval, expectedRunLength := range map[time.Duration]float64{2 * time.Millisecond: 75, 10 * time.Second: 1 / 0.98} {
		profile := mustLookupProfile(t, "3g")
		profile.LossBurst = meanBurst
		link := NewLink(profile, Down, 1)
		lostCount, runCount, wasLost := 0.0, 0.0, false
		for i := range time.Duration(packetCount) {
			_, outcome := link.Transmit(i*interval, 100)
			if outcome == Lost {
				lostCount++
				if !wasLost {
					runCount++
				}
			}
			wasLost = outcome == Lost
		}
		loss, runLength := lostCount/packetCount, lostCount/runCount
		if math.Abs(loss/profile.LossRate-1) > 0.1 || math.Abs(runLength/expectedRunLength-1) > 0.1 {
			t.Errorf("interval %v: loss is %f in runs of %.2f packets, expected %v and %.2f", interval, loss, runLength, profile.LossRate, expectedRunLength)
		}
	}
}

func TestBurstKeepsOrderAndOverflowsQueue(t *testing.T) {
	for _, test := range []struct {
		profile            *Profile
		mtu, acceptedCount int // packets of 1,250 bytes
	}{
		{mustLookupProfile(t, "home"), 1500, 500},
		{mustLookupProfile(t, "2g"), 1280, 8},
		{mustLookupProfile(t, "home").ForPhone(), 1280, 4000},
		{mustLookupProfile(t, "3g").ForValidator(), 1500, 10},
	} {
		link := NewLink(test.profile, Up, 1)
		if _, outcome := link.Transmit(0, test.mtu+1); outcome != TooLarge {
			t.Errorf("%+v: outcome above the MTU is %d, expected TooLarge", test.profile, outcome)
		}
		var previous time.Duration
		for i := range 5000 {
			delivery, outcome := link.Transmit(0, 1250)
			if (outcome == QueueFull) != (i >= test.acceptedCount) || (outcome == Delivered && delivery < previous) {
				t.Fatalf("%+v: packet %d has outcome %d and delivery %v after %v", test.profile, i, outcome, delivery, previous)
			}
			previous = max(previous, delivery)
		}
		if _, outcome := link.Transmit(time.Minute, test.mtu); outcome == TooLarge || outcome == QueueFull {
			t.Errorf("%+v: outcome at the MTU on an idle link is %d", test.profile, outcome)
		}
	}
}

func TestInvalidProfilesAreRefused(t *testing.T) {
	if _, err := LookupProfile("5g"); err == nil {
		t.Error("LookupProfile accepted an unknown name")
	}
	if _, err := Listen("127.0.0.1:0", &Profile{}, 0, nil); err == nil {
		t.Error("Listen accepted a profile without rates")
	}
}

// openEchoServer returns a socket behind profile that sends each datagram back.
func openEchoServer(t *testing.T, profile *Profile) Conn {
	t.Helper()
	var server atomic.Value
	conn, err := Listen("127.0.0.1:0", profile, 1, func(batch []Datagram) { server.Load().(Conn).Send(batch) })
	if err != nil {
		t.Fatal(err)
	}
	server.Store(conn)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func openNetwork(t *testing.T) *PhoneNetwork {
	t.Helper()
	network, err := NewPhoneNetwork()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = network.Close() })
	return network
}

func TestPhonesReachServerThroughBothLinks(t *testing.T) {
	const phoneCount, payloadSize = 50, 1000
	profile := mustLookupProfile(t, "datacenter")
	server, network := openEchoServer(t, profile), openNetwork(t)
	finished := make(chan struct{}, phoneCount)
	var observedBytes [2]atomic.Int64
	observer := func(_ time.Time, direction Direction, wireBytes int) { observedBytes[direction].Add(int64(wireBytes)) }
	for index := range phoneCount {
		payload, start := bytes.Repeat([]byte{byte(index)}, payloadSize), time.Now()
		phone, err := network.Open(profile, "127.0.0.1:0", uint64(index), observer, func(batch []Datagram) {
			if len(batch) != 1 || batch[0].Address != server.LocalAddress() || !bytes.Equal(batch[0].Data, payload) {
				t.Errorf("phone %d received the wrong datagrams", index)
			}
			if elapsed := time.Since(start); elapsed < 4*profile.Delay {
				t.Errorf("round trip is %v, expected at least %v", elapsed, 4*profile.Delay)
			}
			finished <- struct{}{}
		})
		if err != nil {
			t.Fatal(err)
		}
		buffer := bytes.Clone(payload)
		phone.Send([]Datagram{{Address: server.LocalAddress(), Data: buffer}})
		clear(buffer)
	}
	for range phoneCount {
		<-finished
	}
	const expectedBytes = phoneCount * (payloadSize + 28)
	if up, down := observedBytes[Up].Load(), observedBytes[Down].Load(); up != expectedBytes || down != expectedBytes {
		t.Errorf("observed %d bytes up and %d down, expected %d", up, down, expectedBytes)
	}
}

func TestDroppedUplinkDatagramsAreObservedAndCounted(t *testing.T) {
	profile := mustLookupProfile(t, "4g")
	profile.LossRate = 1
	observedCount := 0
	phone, err := openNetwork(t).Open(profile, "127.0.0.1:0", 1, func(time.Time, Direction, int) { observedCount++ }, nil)
	if err != nil {
		t.Fatal(err)
	}
	to := phone.LocalAddress()
	phone.Send([]Datagram{{Address: to, Data: make([]byte, 1252)}, {Address: to, Data: make([]byte, 1253)}})
	if drops := phone.(udp.DropCounter).GetDrops(); observedCount != 2 || drops["link_up_lost"] != 1 || drops["link_up_too_large"] != 1 {
		t.Errorf("%d observations and drops %v, expected 2, one lost and one too large", observedCount, drops)
	}
}

func TestSocketsWorkWithoutEmulationUntilClosed(t *testing.T) {
	server, network := openEchoServer(t, nil), openNetwork(t)
	sizes := make(chan int, 1)
	phone, err := network.Open(nil, "127.0.0.1:0", 0, nil, func(batch []Datagram) { sizes <- len(batch[0].Data) })
	if err != nil {
		t.Fatal(err)
	}
	phone.Send([]Datagram{{Address: server.LocalAddress(), Data: make([]byte, 5000)}})
	if size := <-sizes; size != 5000 {
		t.Errorf("received %d bytes, expected 5000", size)
	}
	if err := network.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := network.Open(nil, "127.0.0.1:0", 0, nil, nil); err == nil || phone.Close() == nil {
		t.Error("a closed network opened a socket or left one open")
	}
}
