package phonelink

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/transport/latency"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	oneWayDelay = 100 * time.Millisecond
	// clockOffset is how far the server's network time is ahead of the phone's clock.
	clockOffset = 72 * time.Hour
)

var (
	authorityKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	serverKey    = [32]byte{1, 1}
	phoneKey     = [32]byte{2, 2}
	phoneAddress = netip.MustParseAddrPort("10.0.0.1:1")
	otherAddress = netip.MustParseAddrPort("10.0.0.2:2")
	// A synctest bubble starts on 2000-01-01.
	tokenExpiry = time.Date(2000, 1, 5, 0, 0, 0, 0, time.UTC)
)

var getToken = sync.OnceValue(func() []byte {
	return must(must(token.NewIssuer(authorityKey, tokenExpiry)).IssueUnblinded(DerivePublicKey(phoneKey)))
})

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture holds a Server and both directions' datagrams, which each test delivers or drops itself.
type fixture struct {
	t      *testing.T
	server *Server
	device *Device
	up     [][]byte

	mutex          sync.Mutex
	clockOffset    time.Duration
	handshakeFrame []byte
	down           [][]byte
	downAddress    netip.AddrPort
	frames         [][]byte
}

func runFixture(t *testing.T, test func(f *fixture)) {
	deviceToken := getToken()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, device: must(NewDevice([32]byte{}, phoneKey, deviceToken)), clockOffset: clockOffset, handshakeFrame: make([]byte, MaxHandshakeFrameSize)}
		f.server = NewServer(Config{
			PrivateKey: serverKey, TokenAuthority: [32]byte(authorityKey[32:]),
			Now:                 func() time.Time { return time.Now().Add(f.clockOffset) },
			BuildHandshakeFrame: func() []byte { return f.handshakeFrame },
			OnFrame:             func(_ *Session, frame []byte) { f.frames = append(f.frames, frame) },
			Send: func(datagram udp.Datagram) {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				f.down, f.downAddress = append(f.down, datagram.Data), datagram.Address
			},
		})
		defer f.server.Close()
		test(f)
	})
}

func (f *fixture) sendUp(data []byte) { f.up = append(f.up, data) }

func (f *fixture) takeUp() (datagrams [][]byte) {
	datagrams, f.up = f.up, nil
	return datagrams
}

func (f *fixture) takeDown() (datagrams [][]byte) {
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	datagrams, f.down = f.down, nil
	return datagrams
}

func (f *fixture) deliver(from netip.AddrPort, datagram []byte) {
	f.server.HandleDatagram(udp.Datagram{Address: from, Data: datagram})
}

// exchange delivers datagrams after oneWayDelay, and returns the server's datagrams after another.
func (f *fixture) exchange(from netip.AddrPort, datagrams ...[]byte) [][]byte {
	time.Sleep(oneWayDelay)
	for _, datagram := range datagrams {
		f.deliver(from, datagram)
	}
	down := f.takeDown()
	time.Sleep(oneWayDelay)
	return down
}

func (f *fixture) startHandshake() (*Handshake, []byte) {
	handshake := must(f.device.NewHandshake(DerivePublicKey(serverKey)))
	return handshake, handshake.BuildInitiation(time.Now())
}

func (f *fixture) tryHandshake() (*Link, error) {
	handshake, initiation := f.startHandshake()
	response := f.exchange(phoneAddress, initiation)[0]
	if len(response) > len(initiation) {
		f.t.Errorf("response has %d bytes, the initiation %d", len(response), len(initiation))
	}
	link, _, err := handshake.Finish(time.Now(), response, nil)
	return link, err
}

// sendFrame sends frame without loss and returns the acknowledgement's event.
func (f *fixture) sendFrame(link *Link, from netip.AddrPort, frame []byte) Event {
	f.queueFrame(link, frame)
	return must(link.HandleDatagram(f.receiveFirst(f.exchange(from, f.takeUp()...))))
}

func (f *fixture) receiveFirst(datagrams [][]byte) (time.Time, []byte, func([]byte)) {
	return time.Now(), datagrams[0], f.sendUp
}

func (f *fixture) queueFrame(link *Link, frame []byte) (retransmitAt time.Time) {
	if err := link.Send(frame, time.Now().Add(5*time.Second)); err != nil {
		f.t.Fatal(err)
	}
	return link.Flush(time.Now(), f.sendUp)
}

func (f *fixture) connect() (*Link, *Session) {
	link := must(f.tryHandshake())
	f.sendFrame(link, phoneAddress, nil)
	return link, f.server.ListSessions()[0]
}

func (f *fixture) expectDrops(reason string, expected uint64) {
	f.t.Helper()
	if drops := f.server.GetStatistics().Drops; drops[reason] != expected {
		f.t.Errorf("drops are %v, expected %d for %s", drops, expected, reason)
	}
}

func TestHandshakeGivesNetworkTimeAndFollowsAJump(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		for _, jump := range []time.Duration{0, time.Hour, -2 * time.Hour} {
			f.clockOffset += jump
			f.sendFrame(link, phoneAddress, []byte{1})
			if offset := time.Until(link.ToNetworkTime(time.Now())); offset != f.clockOffset || link.RTT() != 2*oneWayDelay {
				f.t.Errorf("offset is %v and RTT %v, expected %v and %v", offset, link.RTT(), f.clockOffset, 2*oneWayDelay)
			}
		}
	})
}

func TestStallLeavesTheScheduleUnchangedButASlowerPathIsAdopted(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		boundary := link.ToNetworkTime(time.Now())
		getSendTime := func() time.Time { return link.ToLocalTime(boundary).Add(-link.ComputeLead()) }
		sendDelayed := func(frameCount int, uplinkDelay, downlinkDelay time.Duration) {
			for range frameCount {
				f.queueFrame(link, []byte{1})
			}
			time.Sleep(uplinkDelay)
			acks := f.exchange(phoneAddress, f.takeUp()...)
			time.Sleep(downlinkDelay)
			for _, ack := range acks {
				must(link.HandleDatagram(time.Now(), ack, f.sendUp))
			}
		}
		before := getSendTime()
		sendDelayed(4, 3*time.Second, 0)
		sendDelayed(4, 0, 4*time.Second)
		if shift := getSendTime().Sub(before); shift.Abs() > 20*time.Millisecond {
			f.t.Errorf("two stalls moved the send time by %v", shift)
		}
		sendDelayed(1, 0, 0)
		for range latency.ShiftSampleCount {
			sendDelayed(1, 500*time.Millisecond, 500*time.Millisecond)
		}
		if expected := time.Second + 2*oneWayDelay; link.RTT() != expected {
			f.t.Errorf("RTT is %v on the slower path, expected %v", link.RTT(), expected)
		}
		if sendDelayed(1, 0, 0); link.RTT() != 2*oneWayDelay || getSendTime().Sub(before).Abs() > 50*time.Millisecond {
			f.t.Errorf("RTT is %v and the send time is off by %v after one prompt sample", link.RTT(), getSendTime().Sub(before))
		}
	})
}

func TestRepeatedInitiationGivesAnExactRTT(t *testing.T) {
	runFixture(t, func(f *fixture) {
		handshake, first := f.startHandshake()
		f.handshakeFrame = nil
		if down := f.exchange(phoneAddress, first); len(down) != 0 {
			f.t.Error("a server that is not ready answered")
		}
		f.handshakeFrame = []byte{1}
		response := f.exchange(phoneAddress, handshake.BuildInitiation(time.Now()))[0]
		if link, _, err := handshake.Finish(time.Now(), response, nil); err != nil || link.RTT() != 2*oneWayDelay {
			f.t.Errorf("Finish returned %v, expected a link with RTT %v", err, 2*oneWayDelay)
		}
	})
}

func TestRefusedAndUnauthenticatedDatagramsLeaveNoState(t *testing.T) {
	runFixture(t, func(f *fixture) {
		_, initiation := f.startHandshake()
		initiation[len(initiation)-1] ^= 1
		if down := f.exchange(phoneAddress, initiation, initiation[:100], []byte{typeFrame, 1, 2, 3, 4, 5}, nil); len(down) > 0 {
			f.t.Errorf("server answered unauthenticated datagrams with %d datagrams", len(down))
		}
		expectRefusal := func(expected error) {
			if _, err := f.tryHandshake(); !errors.Is(err, expected) {
				f.t.Errorf("handshake gave %v, expected %v", err, expected)
			}
		}
		f.handshakeFrame = make([]byte, MaxHandshakeFrameSize+1)
		expectRefusal(ErrNotReady)
		f.handshakeFrame, f.clockOffset = []byte{1}, time.Until(tokenExpiry)
		expectRefusal(token.ErrExpired)
		f.device = must(NewDevice([32]byte{}, [32]byte{3, 3}, getToken()))
		expectRefusal(token.ErrInvalid)
		if count := len(f.server.byDevice) + len(f.server.pending.byIndex); count != 0 {
			f.t.Errorf("server holds %d entries", count)
		}
		f.expectDrops("malformed", 3)
	})
}

func TestFirstRetransmissionIsDoubledAndArrivesWithinTheLead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		frame := bytes.Repeat([]byte{7}, MaxFrameSize)
		boundary := link.ToNetworkTime(time.Now()).Add(link.ComputeLead())
		time.Sleep(time.Until(f.queueFrame(link, frame)))
		f.takeUp()
		link.Flush(time.Now(), f.sendUp)
		copies := f.takeUp()
		if len(copies) != 2 || len(copies[0]) != maxDatagramSize {
			f.t.Fatalf("retransmission has %d datagrams of %d bytes", len(copies), len(copies[0]))
		}
		event := must(link.HandleDatagram(f.receiveFirst(f.exchange(phoneAddress, copies[1], copies[0], copies[0]))))
		if !bytes.Equal(event.Acknowledged, frame) || event.ArrivedAt.After(boundary) || len(f.frames) != 1 {
			f.t.Errorf("%d frames arrived at %v, expected one before %v", len(f.frames), event.ArrivedAt, boundary)
		}
		if next := link.Flush(time.Now(), f.sendUp); !next.IsZero() {
			f.t.Error("an acknowledged frame is still in flight")
		}
		f.expectDrops("replay", 1)
	})
}

func TestServerRetransmitsUntilAcknowledgedOrExpired(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, session := f.connect()
		must(0, session.Send([]byte("lost"), time.Second))
		time.Sleep(10 * time.Second)
		copies := f.takeDown()
		var frames []string
		for _, datagram := range copies {
			if event := must(link.HandleDatagram(time.Now(), datagram, f.sendUp)); event.Frame != nil {
				frames = append(frames, string(event.Frame))
			}
		}
		if len(copies) != 3 || !slices.Equal(frames, []string{"lost"}) {
			f.t.Errorf("%d transmissions delivered %q, expected 3 and one frame", len(copies), frames)
		}
		must(0, session.Send([]byte("acknowledged"), time.Second))
		must(link.HandleDatagram(f.receiveFirst(f.takeDown())))
		f.exchange(phoneAddress, f.takeUp()...)
		if time.Sleep(10 * time.Second); len(f.takeDown()) != 0 {
			f.t.Error("server retransmitted an acknowledged frame")
		}
	})
}

func TestSendQueueIsBounded(t *testing.T) {
	runFixture(t, func(f *fixture) {
		_, session := f.connect()
		for range maxQueuedFrames {
			must(0, session.Send([]byte{1}, time.Second))
		}
		if err := session.Send([]byte{1}, time.Second); !errors.Is(err, ErrQueueFull) || len(f.takeDown()) != maxFramesInFlight {
			f.t.Errorf("Send returned %v, expected ErrQueueFull and %d frames in flight", err, maxFramesInFlight)
		}
	})
}

func TestOneTokenHasOneSessionAndOneRateLimit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		first, firstSession := f.connect()
		for range DefaultFrameBurst {
			f.sendFrame(first, phoneAddress, []byte{1})
		}
		second, secondSession := f.connect()
		f.sendFrame(second, phoneAddress, []byte{2})
		f.queueFrame(first, []byte{3})
		f.exchange(phoneAddress, f.takeUp()...)
		if secondSession != firstSession || len(f.server.ListSessions()) != 1 || len(f.frames) != DefaultFrameBurst {
			f.t.Errorf("server has %d sessions and delivered %d frames", len(f.server.ListSessions()), len(f.frames))
		}
		f.expectDrops("frame_rate", 1)
		f.expectDrops("unknown_session", 1)
	})
}

func TestSessionEnds(t *testing.T) {
	for name, end := range map[string]func(*fixture, *Link){
		"idle": func(*fixture, *Link) { time.Sleep(DefaultIdleTimeout + timerGranularity) },
		"revoked authority": func(f *fixture, link *Link) {
			f.server.mutex.Lock()
			f.server.config.ListTokenAuthorities = func() [][32]byte { return [][32]byte{{1}} }
			f.server.mutex.Unlock()
			time.Sleep(time.Second)
			_ = link.Send(nil, time.Now().Add(time.Second))
			link.Flush(time.Now(), f.sendUp)
			f.exchange(phoneAddress, f.takeUp()...)
		},
		"closed": func(f *fixture, link *Link) { link.Close(f.sendUp); f.exchange(phoneAddress, f.takeUp()...) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				link, session := f.connect()
				end(f, link)
				err := session.Send([]byte{1}, time.Second)
				if count := len(f.server.ListSessions()); !errors.Is(err, ErrSessionClosed) || count != 0 {
					f.t.Errorf("Send returned %v with %d sessions, expected ErrSessionClosed and none", err, count)
				}
				time.Sleep(DefaultIdleTimeout + time.Second)
				f.server.mutex.Lock()
				defer f.server.mutex.Unlock()
				if count := len(f.server.byDevice); count != 0 {
					f.t.Errorf("the server holds the limits of %d devices, expected none", count)
				}
			})
		})
	}
}

// FuzzDatagrams passes the input to both sides as it is, and as the plaintext of an authentic datagram.
func FuzzDatagrams(f *testing.F) {
	f.Add(typeFrame, []byte{0, 1})
	f.Add(typeFrame, []byte{200})
	f.Add(typeAck, []byte{0, 0, 255, 255, 255, 255, 255, 255})
	f.Add(typeHeldFrame, []byte{255})
	f.Add(typePeriodicFrame, []byte{0, 1, 2})
	f.Add(typeRepeatRequest, []byte{})
	f.Add(typeClose, []byte{})
	f.Add(typeInitiation, make([]byte, initiationSize-1))
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		runFixture(t, func(f *fixture) {
			link, session := f.connect()
			raw := append([]byte{kind}, payload...)
			handshake, initiation := f.startHandshake()
			_, _, handshakeErr := handshake.Finish(time.Now(), slices.Concat([]byte{typeResponse}, initiation[1:handshakeHeaderSize], payload), nil)
			_, linkErr := link.HandleDatagram(time.Now(), raw, f.sendUp)
			if down := f.exchange(phoneAddress, raw); len(down) > 0 || len(f.frames) > 0 || handshakeErr == nil || linkErr == nil {
				t.Fatal("an unauthenticated datagram was accepted")
			}
			_, _ = link.HandleDatagram(time.Now(), session.active.seal(kind, 0, nil, payload), f.sendUp)
			f.exchange(phoneAddress, link.channel.seal(kind, 0, nil, payload))
			if len(f.frames) > 0 && !bytes.Equal(f.frames[0], payload) {
				t.Fatal("delivered frame differs from the payload")
			}
		})
	})
}

func TestAlteredReflectedOrReplayedAcknowledgementIsRefused(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, session := f.connect()
		f.queueFrame(link, []byte{1})
		ack := f.exchange(phoneAddress, f.takeUp()...)[0]
		forged := [][]byte{append(slices.Clone(ack), 0)}
		for bit := range 8 * len(ack) {
			altered := slices.Clone(ack)
			altered[bit/8] ^= 1 << (bit % 8)
			forged = append(forged, altered, ack[:bit/8])
		}
		reflecting := *session.active
		reflecting.sendKeys = reflecting.receiveKeys
		for _, datagram := range append(forged, reflecting.seal(typeAck, 0, nil, ack[downlinkHeaderSize:len(ack)-ackTagSize])) {
			if _, err := link.HandleDatagram(time.Now(), datagram, f.sendUp); !errors.Is(err, ErrMalformed) {
				f.t.Fatalf("%x in place of %x gave %v, expected ErrMalformed", datagram, ack, err)
			}
		}
		event := must(link.HandleDatagram(time.Now(), ack, f.sendUp))
		if _, err := link.HandleDatagram(time.Now(), ack, f.sendUp); event.Acknowledged == nil || !errors.Is(err, ErrReplay) {
			f.t.Errorf("the acknowledgement gave %+v and then %v, expected the frame and ErrReplay", event, err)
		}
	})
}

func TestResponseWithALowOrderKeyLeavesTheAttemptUsable(t *testing.T) {
	runFixture(t, func(f *fixture) {
		handshake, initiation := f.startHandshake()
		response := f.exchange(phoneAddress, initiation)[0]
		forged := slices.Clone(response)
		clear(forged[handshakeHeaderSize:][:keySize])
		if _, _, err := handshake.Finish(time.Now(), forged, nil); !errors.Is(err, ErrMalformed) {
			f.t.Fatalf("forged response gave %v, expected ErrMalformed", err)
		}
		if _, _, err := handshake.Finish(time.Now(), response, nil); err != nil {
			f.t.Errorf("authentic response after a forged one gave %v", err)
		}
	})
}

// Acknowledgements leave in the highest egress class, ahead of the entry's votes.
func TestAcknowledgementsToOnePhoneAreRateLimited(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		const datagramCount, maxAckCount = 10_000, 200
		for range datagramCount {
			link.channel.nextCounter++ // A gap makes the link count as lossy, which doubles each acknowledgement.
			f.sendUp(link.channel.seal(typeFrame, 0, nil, []byte{1}))
		}
		if ackCount := len(f.exchange(phoneAddress, f.takeUp()...)); ackCount > maxAckCount {
			f.t.Errorf("%d datagrams at one instant caused %d acknowledgements, expected at most %d", datagramCount, ackCount, maxAckCount)
		}
	})
}
