package inprocess

import (
	"crypto/rand"
	"flag"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// faultyPhone holds one valid token and uses only the exported phone link.
type faultyPhone struct {
	n      *Network
	device *phonelink.Device
	conn   udp.Conn
	view   chain.View
	random *route.Source

	mutex      sync.Mutex
	handshakes map[[3]byte]*phonelink.Handshake
	links      map[netip.AddrPort][]*phonelink.Link
}

func (n *Network) openFaultyPhone() *faultyPhone {
	credentials, err := n.Network.IssueCredentials(AccountCount - 1)
	n.RequireNoError(err)
	p := &faultyPhone{
		n: n, view: n.Genesis.Directory().GetView(), random: route.NewSource(),
		handshakes: map[[3]byte]*phonelink.Handshake{}, links: map[netip.AddrPort][]*phonelink.Link{},
	}
	p.device, err = phonelink.NewDevice(n.Genesis.ID(), credentials.DeviceKey, credentials.Token)
	n.RequireNoError(err)
	p.conn, err = n.fabric.listenUDP("127.0.2.1:7400", func(batch []udp.Datagram) {
		if data := batch[0].Data; phonelink.IsResponse(data) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if handshake := p.handshakes[[3]byte(data[1:])]; handshake != nil {
				if link, _, err := handshake.Finish(time.Now(), data, nil); err == nil {
					delete(p.handshakes, [3]byte(data[1:]))
					p.links[batch[0].Address] = append(p.links[batch[0].Address], link)
				}
			}
		}
	})
	n.RequireNoError(err)
	n.t.Cleanup(func() { _ = p.conn.Close() })
	return p
}

func (p *faultyPhone) createSender(entry int) func([]byte) {
	return func(data []byte) { p.conn.Send([]udp.Datagram{{Address: p.n.getAddress(entry), Data: data}}) }
}

// connect returns count answered handshakes with entry, made below its limit of 2,000 a second.
func (p *faultyPhone) connect(entry, count int) []*phonelink.Link {
	for index := range count {
		handshake, err := p.device.NewHandshake(p.n.Genesis.Members[entry].LinkKey)
		p.n.RequireNoError(err)
		initiation := handshake.BuildInitiation(time.Now())
		p.mutex.Lock()
		p.handshakes[[3]byte(initiation[1:])] = handshake
		p.mutex.Unlock()
		p.createSender(entry)(initiation)
		if index%50 == 49 {
			time.Sleep(26 * time.Millisecond)
		}
	}
	time.Sleep(40 * time.Millisecond)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	links := p.links[p.n.getAddress(entry)]
	delete(p.links, p.n.getAddress(entry))
	return links
}

// sendFrames sends frames on an unused link, and then a close datagram if closesSession is set.
func (p *faultyPhone) sendFrames(entry int, link *phonelink.Link, closesSession bool, frames ...[]byte) {
	for _, frame := range frames {
		p.n.RequireNoError(link.Send(frame, time.Now().Add(time.Second)))
	}
	link.Flush(time.Now(), p.createSender(entry))
	if closesSession {
		link.Close(p.createSender(entry))
	}
}

func (p *faultyPhone) buildFrame(
	kind message.UplinkKind,
	slot uint64,
	middle, exit chain.ValidatorID,
	exitDelay time.Duration,
) []byte {
	drawn := p.random.DrawDelays(
		&p.view,
		onion.Label{Slot: uint32(slot), IsBatched: kind == message.UplinkPayload},
		middle,
		exit,
	)
	drawn.EntryDelay, drawn.Middle.Delay, drawn.Exit.Delay = 0, exitDelay/10, exitDelay
	envelope, err := onion.NewEnvelope(drawn, p.random)
	p.n.RequireNoError(err)
	body := message.BodyCover
	if kind == message.UplinkImmediate {
		body = message.BodyLoop
	}
	return message.Uplink{
		Kind:        kind,
		Tag:         1,
		Slot:        uint32(slot),
		Instruction: drawn.GetEntryInstruction(),
		Packet:      envelope.Seal(message.EncodeBody(body, nil)),
	}.Encode()
}

// buildRandomFrame returns a payload frame whose packet is random bytes.
func (p *faultyPhone) buildRandomFrame(slot uint64) []byte {
	packet := make([]byte, message.OuterPacketSize)
	_, _ = rand.Read(packet)
	return message.Uplink{
		Kind:        message.UplinkPayload,
		Tag:         1,
		Slot:        uint32(slot),
		Instruction: onion.Instruction{Next: middleIndex},
		Packet:      packet,
	}.Encode()
}

// runEachSlot calls step with each following slot, and returns the function that stops that.
func (n *Network) runEachSlot(offset time.Duration, step func(slot uint64)) (stop func()) {
	done, finished := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(finished)
		for slot := n.Genesis.GetSlot(time.Now()) + 2; ; slot++ {
			select {
			case <-done:
				return
			case <-time.After(time.Until(n.Genesis.GetSlotStart(slot).Add(offset))):
				step(slot)
			}
		}
	}()
	return func() { close(done); <-finished }
}

var floodsTokens = flag.Bool("token-floods", false, "run the floods of one token, which take a core for a minute each")

func runTokenFlood(t *testing.T, test func(t *testing.T, n *Network)) {
	if !*floodsTokens {
		t.Skip("set -token-floods")
	}
	t.Parallel()
	Run(t, *validatorCount, test)
}

// 1,300 packets are over 2% of the design point's 60,000.
func TestOneTokenCannotDelayEveryHandoff(t *testing.T) {
	const packetCount = 1300
	runTokenFlood(t, func(t *testing.T, n *Network) {
		phones, faulty := n.openPhones(AccountCount-1), n.openFaultyPhone()
		defer n.runEachSlot(-4*time.Second, func(slot uint64) {
			for _, link := range faulty.connect(entryIndex, packetCount) {
				middle, exit := faulty.view.DrawMix(
					chain.LayerMiddle,
					faulty.random.Rand,
				), faulty.view.DrawMix(
					chain.LayerExit,
					faulty.random.Rand,
				)
				faulty.sendFrames(
					entryIndex,
					link,
					true,
					faulty.buildFrame(message.UplinkPayload, slot, middle, exit, 3*time.Second),
				)
				time.Sleep(time.Millisecond)
			}
		})()
		n.sleepUntilSlot(8)
		result := n.measurePayments(phones, 6)
		t.Logf(
			"drain time %v; entry's drops %v",
			n.GetStatus(exitIndex).Mix.DrainTime,
			n.GetStatus(entryIndex).Mix.Drops,
		)
		requireUnaffected(t, result)
	})
}

// selectPhonesOfEntry returns the phones whose entry is the validator with index.
func (n *Network) selectPhonesOfEntry(phones []*client.Client, index int) []*client.Client {
	return slices.DeleteFunc(slices.Clone(phones), func(phone *client.Client) bool {
		return phone.GetHealth().Entry != index
	})
}

// fillEntry sends entryIndex packetCount payload frames for slot, from 4.9 s before its boundary.
func (p *faultyPhone) fillEntry(slot uint64, links []*phonelink.Link) {
	for index, link := range links {
		p.sendFrames(entryIndex, link, true, p.buildRandomFrame(slot))
		if index%50 == 49 {
			time.Sleep(11 * time.Millisecond)
		}
	}
}

// A middle and an exit receive nothing, and one token opens 300 sessions per slot for packets with the longest delay.
func TestDelaysOfTwoValidatorsAndOnePhoneDoNotAddUp(t *testing.T) {
	runTokenFlood(t, func(t *testing.T, n *Network) {
		inboundLoss := createOneWayLoss(true)(n)
		setActive := n.setLinkFaults(map[int]linkFault{middleIndex: inboundLoss, exitIndex: inboundLoss})
		phones, faulty := n.openPhones(AccountCount-1), n.openFaultyPhone()
		setActive(true)
		defer n.runEachSlot(-4*time.Second, func(slot uint64) {
			for _, link := range faulty.connect(entryIndex, 300) {
				middle := faulty.view.DrawMix(chain.LayerMiddle, faulty.random.Rand)
				exit := faulty.view.DrawMix(chain.LayerExit, faulty.random.Rand)
				frame := faulty.buildFrame(message.UplinkPayload, slot, middle, exit, 3*time.Second)
				faulty.sendFrames(entryIndex, link, true, frame)
			}
		})()
		n.sleepUntilSlot(8)
		requireUnaffected(t, n.measurePayments(phones, 10))
	})
}

func TestOneTokenCannotUseAnEntrysCapacity(t *testing.T) {
	const packetCount = 15_700 // The capacity is 15,500.
	runTokenFlood(t, func(t *testing.T, n *Network) {
		phones, faulty := n.selectPhonesOfEntry(n.openPhones(AccountCount-1), entryIndex), n.openFaultyPhone()
		prepared := make(chan []*phonelink.Link, 8)
		stopSending := n.runEachSlot(-4900*time.Millisecond, func(slot uint64) {
			select {
			case links := <-prepared:
				faulty.fillEntry(slot, links)
			default:
			}
		})
		stopConnecting := n.runEachSlot(
			-4*time.Second,
			func(uint64) { prepared <- faulty.connect(entryIndex, packetCount) },
		)
		n.sleepUntilSlot(2)
		result := n.measurePayments(phones, 2)
		stopConnecting()
		stopSending()
		t.Logf("%d phones; entry's drops %v", len(phones), n.GetStatus(entryIndex).Drops)
		requireUnaffected(t, result)
	})
}

// The phone keeps within every documented limit: one session and four loops per slot at each entry. It needs
// -validators 240, where 80 entries admit 320 loops and an exit's quota at a middle is 193 messages.
func TestLoopsOfOneTokenCannotDisplaceABundle(t *testing.T) {
	if *validatorCount < 240 {
		t.Skip("needs -validators 240")
	}
	for name, usesOnePath := range map[string]bool{"control_random_paths": false, "one_path": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, *validatorCount, func(t *testing.T, n *Network) {
				phones, faulty := n.openPhones(AccountCount-1), n.openFaultyPhone()
				entries := faulty.view.Roster.Layer(chain.LayerEntry)
				defer n.runEachSlot(-5*time.Second, func(slot uint64) {
					var links []*phonelink.Link
					for _, entry := range entries {
						links = append(links, faulty.connect(int(entry), 1)[0])
					}
					time.Sleep(time.Until(n.Genesis.GetSlotStart(slot).Add(20 * time.Millisecond)))
					for index, entry := range entries {
						var frames [][]byte
						for range 4 {
							middle, exit := chain.ValidatorID(middleIndex), chain.ValidatorID(exitIndex)
							if !usesOnePath {
								middle, exit = faulty.view.DrawMix(
									chain.LayerMiddle,
									faulty.random.Rand,
								), faulty.view.DrawMix(
									chain.LayerExit,
									faulty.random.Rand,
								)
							}
							frames = append(frames, faulty.buildFrame(message.UplinkImmediate, slot, middle, exit, 0))
						}
						faulty.sendFrames(int(entry), links[index], false, frames...)
					}
				})()
				n.sleepUntilSlot(1)
				result := n.measurePayments(phones, 4)
				t.Logf(
					"middle's drops %v; entry's drops %v",
					n.GetStatus(middleIndex).Mix.Drops,
					n.GetStatus(entryIndex).Mix.Drops,
				)
				requireUnaffected(t, result)
			})
		})
	}
}
