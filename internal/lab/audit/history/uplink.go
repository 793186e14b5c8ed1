package history

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/deadlineheap"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// never is the arrival time of a frame that does not arrive.
const never = time.Duration(math.MaxInt64 / 4)

// warmupFrames are not counted: an always-online phone has settled estimates.
const warmupFrames = 20

// relaunchSlots is how long a phone remembers its missed slots: it is restarted once a day.
const relaunchSlots = 8640

var (
	// phoneProfiles gives the link of phone i at index i / LayerSize mod 10: the shares of the design point.
	phoneProfiles = [...]string{"4g", "4g", "4g", "4g", "3g", "3g", "3g", "3g", "3g", "2g"}
	timeOrigin    = time.Unix(1_800_000_000, 0)
	phoneAddress  = netip.MustParseAddrPort("192.0.2.1:1") // a map key; nothing is sent to it
)

// LinkResult describes the slotted payload frames of one link profile.
type LinkResult struct {
	Profile string `json:"profile"`
	Loss    Loss   `json:"loss"`
	// LateShare of the frames arrive after the slot boundary or never.
	LateShare float64 `json:"late_share"`
	// DatagramsPerFrame counts retransmissions too.
	DatagramsPerFrame float64 `json:"datagrams_per_frame"`
	MeanLeadMs        float64 `json:"mean_lead_ms"`

	lateArrivals []time.Duration // from the boundary
}

type transitDatagram struct {
	data     []byte
	isUplink bool
}

// linkSimulation is one phonelink session over two emulated access links.
type linkSimulation struct {
	now       time.Duration
	server    *phonelink.Server
	link      *phonelink.Link
	responses chan []byte
	up, down  [2]netem.Link
	inTransit deadlineheap.Heap[time.Duration, transitDatagram]

	arrival       time.Duration // of the current frame
	datagramCount int
}

// measureLink sends frameCount payload frames, one per slot, through the production phone link.
func measureLink(profileName string, loss Loss, frameCount int, seed uint64, credentials linkCredentials) (LinkResult, error) {
	result := LinkResult{Profile: profileName, Loss: loss}
	phoneProfile, err := netem.LookupProfile(profileName)
	if err != nil {
		return result, err
	}
	if loss == LossDoubled {
		phoneProfile.LossRate *= 2
	}
	if loss == LossInBursts {
		phoneProfile.LossBurst = meanLossBurst
	}
	s := &linkSimulation{
		responses: make(chan []byte, 2),
		up:        [...]netem.Link{netem.NewLink(phoneProfile, netem.Up, seed), netem.NewLink(homeProfile, netem.Down, seed+1)},
		down:      [...]netem.Link{netem.NewLink(homeProfile, netem.Up, seed+1), netem.NewLink(phoneProfile, netem.Down, seed)},
	}
	err = s.connect(credentials, phoneProfile.Delay+homeProfile.Delay+phoneProfile.Jitter)
	defer s.server.Close()
	if err != nil {
		return result, err
	}
	parameters := chain.GetDefaultParameters(chain.ScheduleSlotted)
	frame := message.Uplink{Kind: message.UplinkPayload, Packet: make([]byte, message.OuterPacketSize)}.Encode()
	var extension route.LeadExtension
	for index := -warmupFrames; index < frameCount; index++ {
		boundary := time.Duration(index+warmupFrames+1) * parameters.BlockInterval
		// The floor is the lowest that a client draws.
		slot, lead := uint64(index+warmupFrames+1), max(s.link.ComputeLead(), parameters.BlockInterval*62/1000)
		if slot%relaunchSlots == 0 {
			extension = route.LeadExtension{}
		}
		if extension.IsActive(slot - 1) {
			lead += s.link.Timeout()
		}
		s.now = s.link.ToLocalTime(timeOrigin.Add(boundary)).Add(-lead).Sub(timeOrigin)
		if err := s.sendFrame(frame, s.now+lead, s.now+lead+parameters.MeanHopDelay); err != nil {
			return result, err
		}
		// The entry forwards a late frame until its delay has passed, which is about the mean.
		if s.link.HasSeenBurst() {
			extension.RecordBurst(slot)
		} else if s.arrival > boundary+parameters.MeanHopDelay {
			extension.RecordMiss(slot)
		}
		if index < 0 {
			continue
		}
		result.MeanLeadMs += lead.Seconds() * 1000 / float64(frameCount)
		result.DatagramsPerFrame += float64(s.datagramCount) / float64(frameCount)
		if s.arrival > boundary {
			result.lateArrivals = append(result.lateArrivals, s.arrival-boundary)
		}
	}
	result.LateShare = float64(len(result.lateArrivals)) / float64(frameCount)
	return result, nil
}

// linkCredentials admit the simulated phone.
type linkCredentials struct {
	authority [32]byte
	device    *phonelink.Device
}

func issueCredentials() (linkCredentials, error) {
	authority, deviceKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), [32]byte{1, 1}
	issuer, err := token.NewIssuer(authority, timeOrigin.AddDate(100, 0, 0))
	if err != nil {
		return linkCredentials{}, err
	}
	deviceToken, err := issuer.IssueUnblinded(phonelink.DerivePublicKey(deviceKey))
	if err != nil {
		return linkCredentials{}, err
	}
	device, err := phonelink.NewDevice([32]byte{}, deviceKey, deviceToken)
	return linkCredentials{[32]byte(authority[ed25519.SeedSize:]), device}, err
}

func (s *linkSimulation) connect(credentials linkCredentials, oneWayDelay time.Duration) error {
	serverKey := [32]byte{2, 2}
	s.server = phonelink.NewServer(phonelink.Config{
		PrivateKey: serverKey, TokenAuthority: credentials.authority,
		// The server's rate limit and idle timeout run on the real clock.
		FrameInterval: time.Nanosecond, FrameBurst: math.MaxInt32, IdleTimeout: time.Hour,
		Now:                 func() time.Time { return timeOrigin.Add(s.now) },
		Send:                func(datagram udp.Datagram) { s.responses <- datagram.Data },
		BuildHandshakeFrame: func() []byte { return []byte{0} },
		OnFrame:             func(*phonelink.Session, []byte) { s.arrival = s.now },
	})
	handshake, err := credentials.device.NewHandshake(phonelink.DerivePublicKey(serverKey))
	if err != nil {
		return err
	}
	s.now = oneWayDelay
	s.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: handshake.BuildInitiation(timeOrigin)})
	if s.link, _, err = handshake.Finish(timeOrigin.Add(2*oneWayDelay), <-s.responses, nil); err != nil {
		return fmt.Errorf("simulated handshake: %w", err)
	}
	return nil
}

// sendFrame runs the link until frame is acknowledged or past its deadline, and no datagram is in transit.
func (s *linkSimulation) sendFrame(frame []byte, dueAt, deadline time.Duration) error {
	s.arrival, s.datagramCount = never, 0
	if err := s.link.SendWithinLead(timeOrigin.Add(s.now), frame, timeOrigin.Add(dueAt), timeOrigin.Add(deadline)); err != nil {
		return err
	}
	sendUp := func(data []byte) {
		s.datagramCount++
		s.transmit(&s.up, transitDatagram{slices.Clone(data), true})
	}
	for {
		next := s.link.Flush(timeOrigin.Add(s.now), sendUp)
		if s.inTransit.Len() == 0 || !next.IsZero() && next.Sub(timeOrigin) < s.inTransit.PeekKey() {
			if next.IsZero() {
				return nil
			}
			s.now = next.Sub(timeOrigin)
			continue
		}
		var datagram transitDatagram
		s.now, datagram = s.inTransit.Pop()
		if datagram.isUplink {
			s.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: datagram.data})
		} else if _, err := s.link.HandleDatagram(timeOrigin.Add(s.now), datagram.data, sendUp); err != nil {
			return err
		}
		for len(s.responses) > 0 {
			s.transmit(&s.down, transitDatagram{<-s.responses, false})
		}
	}
}

func (s *linkSimulation) transmit(links *[2]netem.Link, datagram transitDatagram) {
	at, size := s.now, udp.Datagram{Address: phoneAddress, Data: datagram.data}.WireSize()
	for index := range links {
		var outcome netem.Outcome
		if at, outcome = links[index].Transmit(at, size); outcome != netem.Delivered {
			return
		}
	}
	s.inTransit.Push(at, datagram)
}
