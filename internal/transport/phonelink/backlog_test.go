package phonelink

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/latency"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// exchangeDelayed is exchange for datagrams that wait in the server's socket for queueDelay.
func (f *fixture) exchangeDelayed(queueDelay time.Duration, datagrams ...[]byte) [][]byte {
	arrivedAt := time.Now().Add(oneWayDelay)
	time.Sleep(oneWayDelay + queueDelay)
	for _, datagram := range datagrams {
		f.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: datagram, ArrivedAt: arrivedAt})
	}
	down := f.takeDown()
	time.Sleep(oneWayDelay)
	return down
}

// listSendOffsets returns when link sends each datagram, from now, if none is acknowledged.
func listSendOffsets(link *Link) (offsets []time.Duration) {
	for startedAt, now := time.Now(), time.Now(); !now.IsZero(); {
		now = link.Flush(now, func([]byte) { offsets = append(offsets, now.Sub(startedAt)) })
	}
	return offsets
}

func TestBacklogAtTheEntryChangesNeitherTheLeadNorTheCoding(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		expectedLead := link.ComputeLead()
		const frameCount = 2 * latency.ShiftSampleCount
		for range frameCount {
			f.queueFrame(link, []byte{1})
			event := must(link.HandleDatagram(f.receiveFirst(f.exchangeDelayed(time.Second, f.takeUp()...))))
			if event.Acknowledged == nil {
				f.t.Fatal("a delayed frame was not acknowledged")
			}
		}
		if link.isCoded() || link.ComputeLead() != expectedLead {
			f.t.Errorf("RTT is %v and the lead %v, expected a lead of %v", link.RTT(), link.ComputeLead(), expectedLead)
		}
		if count := f.server.GetStatistics().DelayedFrames; count != frameCount {
			f.t.Errorf("DelayedFrames is %d, expected %d", count, frameCount)
		}
	})
}

func TestDelayedAcknowledgementReplacesAMuchHigherEstimate(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		link.channel.rtt.Reset(2*time.Second, 2*time.Second)
		f.queueFrame(link, []byte{1})
		must(link.HandleDatagram(f.receiveFirst(f.exchangeDelayed(2*maxQueueDelay, f.takeUp()...))))
		if expected := 2*oneWayDelay + 2*maxQueueDelay; link.RTT() != expected {
			f.t.Errorf("RTT is %v, expected %v", link.RTT(), expected)
		}
	})
}

func TestBackloggedEntryAcknowledgesAFrameOnceAndRepeatsNone(t *testing.T) {
	for queueDelay, expectedCount := range map[time.Duration]int{0: 3, time.Second: 1} {
		runFixture(t, func(f *fixture) {
			link, _ := f.connect()
			time.Sleep(time.Until(f.queueFrame(link, []byte{1})))
			link.Flush(time.Now(), f.sendUp)
			if acks := f.exchangeDelayed(queueDelay, f.takeUp()...); len(acks) != expectedCount {
				f.t.Errorf("a delay of %v gave %d acknowledgements, expected %d", queueDelay, len(acks), expectedCount)
			}
		})
	}
	runFixture(t, func(f *fixture) {
		_, session := f.connect()
		must(0, session.Send([]byte{1}, 5*time.Second))
		for range 40 {
			f.server.HandleDatagram(udp.Datagram{Address: otherAddress, ArrivedAt: time.Now().Add(-time.Second)})
			time.Sleep(maxQueueDelay / 2)
		}
		duringCount := len(f.takeDown())
		time.Sleep(time.Second)
		if afterCount := len(f.takeDown()); duringCount != 1 || afterCount == 0 {
			f.t.Errorf("%d copies left in the backlog and %d after it, expected 1 and some", duringCount, afterCount)
		}
	})
}

func TestWaitInTheSocketIsNotPartOfAHandshakesRTT(t *testing.T) {
	runFixture(t, func(f *fixture) {
		handshake, initiation := f.startHandshake()
		if down := f.exchangeDelayed(time.Second, initiation); len(down) > 0 {
			f.t.Fatal("a backlogged server answered an initiation")
		}
		time.Sleep(timerGranularity)
		response := f.takeDown()[0]
		time.Sleep(oneWayDelay)
		link, _, err := handshake.Finish(time.Now(), response, nil)
		if err != nil || (link.RTT()-2*oneWayDelay).Abs() > timerGranularity {
			f.t.Errorf("Finish returned %v, expected a link with an RTT of %v", err, 2*oneWayDelay)
		}
	})
}

func TestBusyEntryGetsThreeCopiesOfAFrameInTimeAndOnePing(t *testing.T) {
	for _, spare := range []time.Duration{0, time.Second, 3 * time.Second} {
		runFixture(t, func(f *fixture) {
			link, _ := f.connect()
			link.SetBusy(true)
			lead := link.ComputeLead() + spare
			dueAt := time.Now().Add(lead)
			must(0, link.SendWithinLead(time.Now(), []byte{1}, dueAt, dueAt))
			offsets := listSendOffsets(link)
			if len(offsets) != 3 || offsets[1] != link.Timeout()+spare/2 || offsets[2]+oneWayDelay > lead {
				f.t.Errorf("copies left at %v of a lead of %v, expected one and then two in time", offsets, lead)
			}
		})
	}
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		link.SetBusy(true)
		must(0, link.Send(nil, time.Now().Add(busyPingDelay)))
		if offsets := listSendOffsets(link); len(offsets) != 1 {
			f.t.Errorf("pings left at %v, expected one", offsets)
		}
	})
}

func TestBusyEntryGetsShardsOnlyIfNoRetransmissionFits(t *testing.T) {
	for lead, expectedCount := range map[time.Duration]int{time.Second: shardCount, 3 * time.Second: 1} {
		runFixture(t, func(f *fixture) {
			link, _ := f.connect()
			link.SetBusy(true)
			link.channel.rtt = latency.Estimator{Mean: time.Second, Deviation: 100 * time.Millisecond}
			dueAt := time.Now().Add(lead)
			must(0, link.SendWithinLead(time.Now(), []byte{1}, dueAt, dueAt))
			link.Flush(time.Now(), f.sendUp)
			if count := len(f.takeUp()); count != expectedCount {
				f.t.Errorf("%d datagrams left at a lead of %v, expected %d", count, lead, expectedCount)
			}
		})
	}
}

// 12,500 frames take 2.5 s of a 20 Mbit/s uplink. The phones answer every frame but one in 50, after a stall of 0.9 s.
func TestLateAcknowledgementsDoNotMultiplyASlotsFrames(t *testing.T) {
	const phoneCount, step, phonesPerStep, stallSteps, lossInterval = 12_500, 10 * time.Millisecond, 50, 90, 50
	runFixture(t, func(f *fixture) {
		sentCounts := make([]int, phoneCount)
		f.server.config.Send = func(datagram udp.Datagram) { sentCounts[datagram.Address.Port()]++ }
		sessions := make([]*Session, phoneCount)
		for index := range sessions {
			from := path{remote: netip.AddrPortFrom(phoneAddress.Addr(), uint16(index))}
			sessions[index] = f.server.addTestSession(uint32(index), from, [32]byte(authorityKey[32:]), 2*oneWayDelay)
		}
		for stepIndex := range phoneCount/phonesPerStep + 3*stallSteps {
			for index := stepIndex * phonesPerStep; index < (stepIndex+1)*phonesPerStep; index++ {
				if index < phoneCount {
					must(0, sessions[index].SendPeriodic([]byte{1}, 6*time.Second, testPeriod))
				}
				if answered := index - stallSteps*phonesPerStep; answered >= 0 && answered < phoneCount && answered%lossInterval != 0 {
					f.server.mutex.Lock()
					sessions[answered].active.acceptAck(time.Now(), []byte{0, 0}, false)
					f.server.mutex.Unlock()
				}
			}
			time.Sleep(step)
		}
		if count := f.server.GetStatistics().Retransmissions; count > phoneCount/5 {
			f.t.Errorf("%d frames were retransmitted, expected at most %d", count, phoneCount/5)
		}
		f.server.mutex.Lock()
		defer f.server.mutex.Unlock()
		for index := 0; index < phoneCount; index += lossInterval {
			if sentCounts[index] < 2 {
				f.t.Fatalf("the lost frame of phone %d was not retransmitted", index)
			}
		}
	})
}

// addTestSession skips the handshake, because thousands of tokens take many seconds to issue.
func (s *Server) addTestSession(index uint32, from path, authority [32]byte, rtt time.Duration) *Session {
	var key [32]byte
	binary.BigEndian.PutUint32(key[:], index)
	now := time.Now()
	link := &channel{index: index, sendKeys: newSessionKeys(key), receiveKeys: newSessionKeys(key), lastHeard: now}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	session := s.confirmHandshake(now, &pendingHandshake{
		id: initiationID{from: from}, link: link, deviceKey: key, authority: authority, respondedAt: now.Add(-rtt), tokenExpiry: now.Add(time.Hour),
	}, packet{kind: typeFrame})
	s.advanceSession(now, session)
	return session
}
