package inprocess

import (
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/client/connection"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// The flags of TestPhonesOfFailedEntriesLoseAtMostOneSlot.
var (
	groupSize        = flag.Int("group-size", 50, "phones for each entry")
	failedEntryCount = flag.Int("failed-entries", 3, "neighboring entries that fail")
	datagramCost     = flag.Duration("datagram-cost", 80*time.Microsecond, "CPU time that a host spends on a datagram")
)

// linkProfiles has the shares of the design point.
var linkProfiles = []string{"4g", "4g", "4g", "4g", "3g", "3g", "3g", "3g", "3g", "2g"}

// radioLink delays and loses one phone's datagrams.
type radioLink struct {
	mutex      sync.Mutex
	origin     time.Time
	directions [2]netem.Link
}

func (l *radioLink) transmit(direction netem.Direction, datagram udp.Datagram, deliver func(udp.Datagram)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elapsed := time.Since(l.origin)
	delivery, outcome := l.directions[direction].Transmit(elapsed, datagram.WireSize())
	if outcome == netem.Delivered {
		datagram.Data = slices.Clone(datagram.Data)
		time.AfterFunc(delivery-elapsed, func() { deliver(datagram) })
	}
}

type radioSocket struct {
	udp.Conn
	link *radioLink
}

func (s radioSocket) Send(to netip.AddrPort, data []byte) {
	s.link.transmit(netem.Up, udp.Datagram{Address: to, Data: data}, func(datagram udp.Datagram) {
		s.Conn.Send([]udp.Datagram{datagram})
	})
}

// radioPhone sends only cover, and records what becomes of its packets.
type radioPhone struct {
	*client.Client
	profile string
	link    *radioLink

	mutex   sync.Mutex
	reports []client.PacketReport
}

func (n *Network) openRadioPhone(index int) *radioPhone {
	phone := &radioPhone{profile: linkProfiles[index%len(linkProfiles)], link: &radioLink{origin: time.Now()}}
	profile, err := netem.LookupProfile(phone.profile)
	n.RequireNoError(err)
	for _, direction := range []netem.Direction{netem.Up, netem.Down} {
		phone.link.directions[direction] = netem.NewLink(profile, direction, uint64(index))
	}
	config := n.GetPhoneConfig(uint32(index))
	config.Listen = func(receive func(netip.AddrPort, []byte)) (client.Socket, error) {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(index >> 8), byte(index)}), firstPort)
		conn, err := n.fabric.listenUDP(address.String(), func(batch []udp.Datagram) {
			phone.link.transmit(netem.Down, batch[0], func(datagram udp.Datagram) {
				receive(datagram.Address, datagram.Data)
			})
		})
		return radioSocket{conn, phone.link}, err
	}
	config.OnPacketReport = func(report client.PacketReport) {
		phone.mutex.Lock()
		defer phone.mutex.Unlock()
		phone.reports = append(phone.reports, report)
	}
	phone.Client, err = client.Open(config)
	n.RequireNoError(err)
	n.t.Cleanup(func() { _ = phone.Close() })
	return phone
}

// getFate returns the fate of the packet for boundary, or "unsent".
func (p *radioPhone) getFate(boundary time.Time) connection.Fate {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, report := range p.reports {
		if report.BoundaryAt.Sub(boundary).Abs() < time.Second {
			return report.Fate
		}
	}
	return "unsent"
}

// failEntries fails neighboring entries at offset from a boundary, for 15 s. It returns their phones, the others and
// the next boundary, once the frames of the slot after it have arrived.
func (n *Network) failEntries(
	offset time.Duration, setFailed func(*Network, int, bool),
) (affected, others []*radioPhone, boundary time.Time) {
	n.sleepUntilSlot(1)
	var phones []*radioPhone
	for index := range *validatorCount / chain.LayerCount * *groupSize {
		phones = append(phones, n.openRadioPhone(index))
	}
	n.sleepUntilSlot(4)
	// A whole group costs its backup as much as 750 phones on a slow core.
	handshakeCost := 440 * time.Microsecond * 750 / time.Duration(*groupSize)
	n.SetDatagramCost(DatagramCost{PerDatagram: *datagramCost, PerHandshake: handshakeCost})
	boundary = time.Now().Add(n.Genesis.Parameters.BlockInterval)
	time.Sleep(offset)
	for _, phone := range phones {
		if number := phone.GetHealth().Entry / chain.LayerCount; number >= 1 && number <= *failedEntryCount {
			affected = append(affected, phone)
		} else {
			others = append(others, phone)
		}
	}
	for _, isFailed := range []bool{true, false} {
		for number := 1; number <= *failedEntryCount; number++ {
			setFailed(n, number*chain.LayerCount, isFailed)
		}
		if isFailed {
			time.Sleep(15 * time.Second)
		}
	}
	time.Sleep(time.Until(boundary.Add(18 * time.Second)))
	for _, phone := range phones {
		n.RequireNoError(phone.Close())
	}
	return affected, others, boundary
}

// measureLostShare logs the fates of the packets for boundary, and returns the share that 4G and 3G phones lost.
func measureLostShare(t *testing.T, name string, phones []*radioPhone, boundary time.Time) float64 {
	counts := map[string]int{}
	var fastCount, lostCount float64
	for _, phone := range phones {
		fate := phone.getFate(boundary)
		counts[fmt.Sprint(phone.profile, "/", fate)]++
		if phone.profile == "2g" {
			continue
		}
		fastCount++
		if fate != connection.FateAnswered {
			lostCount++
		}
	}
	t.Log(name, counts)
	return lostCount / fastCount
}

// maxLostShare bounds the share of the 4G and 3G phones that lose a slot.
const maxLostShare = 0.08

func TestKnownIssuePhonesOfAnEntryThatFailsLateLoseTheirSlot(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	Run(t, *validatorCount, func(t *testing.T, n *Network) {
		affected, _, boundary := n.failEntries(8500*time.Millisecond, (*Network).SetIsolated)
		var violation error
		if lostShare := measureLostShare(t, "their phones", affected, boundary); lostShare > maxLostShare {
			violation = fmt.Errorf("lostShare is %.3f, expected at most %v", lostShare, maxLostShare)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

// The groups of neighboring entries would overload one backup.
func TestPhonesOfFailedEntriesLoseAtMostOneSlot(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct {
		name      string
		setFailed func(*Network, int, bool)
		instants  []time.Duration
		// The phones move before the next boundary if their entry fails at maxRecoverableOffset or earlier.
		maxRecoverableOffset time.Duration
	}{
		{"dead", (*Network).SetIsolated, listInstants(3500*millisecond, 8500*millisecond), time.Second},
		{
			"partitioned", (*Network).SetPartitioned,
			listInstants(3500*millisecond, 5500*millisecond, 8500*millisecond), 4 * time.Second,
		},
	} {
		for _, offset := range test.instants {
			t.Run(fmt.Sprint(test.name, " at ", offset), func(t *testing.T) {
				if test.name == "partitioned" {
					longtest.SkipUnlessEnabled(t)
				}
				t.Parallel()
				Run(t, *validatorCount, func(t *testing.T, n *Network) {
					affected, others, boundary := n.failEntries(offset, test.setFailed)
					nextBoundary := boundary.Add(n.Genesis.Parameters.BlockInterval)
					firstLostShare := measureLostShare(t, "their phones", affected, boundary)
					lostShare := max(
						measureLostShare(t, "their phones, a slot later", affected, nextBoundary),
						measureLostShare(t, "other phones", others, boundary),
					)
					if offset <= test.maxRecoverableOffset {
						lostShare = max(lostShare, firstLostShare)
					}
					if lostShare > maxLostShare {
						t.Errorf("lostShare is %.3f, expected at most %v", lostShare, maxLostShare)
					}
				})
			})
		}
	}
}
