package phonelink

import (
	"testing"
	"time"
)

const testPeriod = 10 * time.Second

// periodicRun connects both sides of a session with oneWayDelay, in steps of 10 ms.
type periodicRun struct {
	*fixture
	link    *Link
	session *Session
	// isLost selects the datagrams to drop, and counts holds all that were sent, by type.
	isLost   func(kind byte) bool
	counts   map[byte]int
	inFlight []timedDatagram
}

type timedDatagram struct {
	arrivesAt time.Time
	isUplink  bool
	data      []byte
}

// newPeriodicRun returns a run that is one period after a held frame.
func newPeriodicRun(f *fixture) *periodicRun {
	r := &periodicRun{fixture: f, isLost: func(byte) bool { return false }}
	r.link, r.session = f.connect()
	r.sendAndWait(testPeriod)
	r.sendAndWait(testPeriod)
	return r
}

// sendAndWait sends a periodic frame and runs for duration. It returns how long the frame took, or 0 if it was lost.
func (r *periodicRun) sendAndWait(duration time.Duration) (delay time.Duration) {
	sentAt := time.Now()
	r.counts = map[byte]int{}
	must(0, r.link.Send([]byte{1}, sentAt.Add(time.Second))) // Keeps the session open.
	must(0, r.session.SendPeriodic([]byte{1}, testPeriod*6/10, testPeriod))
	for ; time.Since(sentAt) < duration; time.Sleep(10 * time.Millisecond) {
		for ; len(r.inFlight) > 0 && !r.inFlight[0].arrivesAt.After(time.Now()); r.inFlight = r.inFlight[1:] {
			if next := r.inFlight[0]; next.isUplink {
				r.deliver(phoneAddress, next.data)
			} else if must(r.link.HandleDatagram(time.Now(), next.data, r.sendUp)).Frame != nil {
				delay = time.Since(sentAt)
			}
		}
		r.link.Flush(time.Now(), r.sendUp)
		r.transmit(true, r.takeUp())
		r.transmit(false, r.takeDown())
	}
	return delay
}

func (r *periodicRun) transmit(isUplink bool, datagrams [][]byte) {
	for _, data := range datagrams {
		if !isUplink && data[0] == typeAck {
			r.inFlight = append(r.inFlight, timedDatagram{time.Now().Add(oneWayDelay), false, data})
		} else if r.counts[data[0]]++; !r.isLost(data[0]) {
			r.inFlight = append(r.inFlight, timedDatagram{time.Now().Add(oneWayDelay), isUplink, data})
		}
	}
}

// dropFirst loses the first lossCounts[kind] datagrams of each kind from now on.
func (r *periodicRun) dropFirst(lossCounts map[byte]int) {
	r.isLost = func(kind byte) bool {
		lossCounts[kind]--
		return lossCounts[kind] >= 0
	}
}

func TestPunctualPeriodicFrameIsOneDatagram(t *testing.T) {
	runFixture(t, func(f *fixture) {
		r := newPeriodicRun(f)
		for _, shift := range []time.Duration{0, 200 * time.Millisecond, -200 * time.Millisecond, 0} {
			delay := r.sendAndWait(testPeriod + shift)
			if delay != oneWayDelay || r.counts[typeHeldFrame] != 1 || len(r.counts) != 2 { // The other is the phone's frame.
				f.t.Errorf("the frame took %v and the datagrams %v, expected one held frame", delay, r.counts)
			}
		}
	})
}

func TestHeldFrameIsAcknowledgedOverAStream(t *testing.T) {
	runFixture(t, func(f *fixture) {
		r := newPeriodicRun(f)
		r.link.UseStream()
		if r.sendAndWait(testPeriod); r.counts[typeHeldFrame] != 1 || r.counts[typeAck] != 1 {
			f.t.Errorf("the datagrams are %v, expected a held frame and its acknowledgement", r.counts)
		}
	})
}

func TestLostPeriodicFrameCostsARoundTripWheneverItLeaves(t *testing.T) {
	const maxDelay = 3*oneWayDelay + 2*testPeriod/toleranceDivisor + 2*timerGranularity
	for shift := -3 * time.Second; shift <= 3*time.Second; shift += 240 * time.Millisecond {
		runFixture(t, func(f *fixture) {
			r := newPeriodicRun(f)
			r.sendAndWait(testPeriod + shift)
			isLost := true
			r.isLost = func(kind byte) (result bool) {
				if kind == typeHeldFrame || kind == typePeriodicFrame {
					result, isLost = isLost, false
				}
				return result
			}
			if delay := r.sendAndWait(testPeriod); delay <= oneWayDelay || delay > maxDelay {
				f.t.Errorf("a lost frame that left %v off its time took %v, expected at most %v", shift, delay, maxDelay)
			}
			if r.sendAndWait(testPeriod); r.counts[typeHeldFrame] != 1 {
				f.t.Errorf("the next frame caused %v, expected it to be held", r.counts)
			}
		})
	}
}

func TestHeldFrameSurvivesLostRequestsAndRetransmissions(t *testing.T) {
	runFixture(t, func(f *fixture) {
		r := newPeriodicRun(f)
		r.link.SetBusy(true)
		r.dropFirst(map[byte]int{typeHeldFrame: 1, typeRepeatRequest: 2, typePeriodicFrame: 1})
		if delay := r.sendAndWait(testPeriod); delay == 0 {
			f.t.Errorf("the frame did not arrive after %v", r.counts)
		}
	})
}

func TestPingRepeatsAHeldFrame(t *testing.T) {
	runFixture(t, func(f *fixture) {
		r := newPeriodicRun(f)
		r.dropFirst(map[byte]int{typeHeldFrame: 1, typeRepeatRequest: maxRepeatRequests})
		r.sendAndWait(testPeriod / 2)
		f.queueFrame(r.link, nil)
		if down := f.exchange(phoneAddress, f.takeUp()...); len(down) != 2 || down[1][0] != typePeriodicFrame {
			f.t.Errorf("the ping caused %x, expected its acknowledgement and the frame", down)
		}
	})
}

func TestFrameAfterAnUnacknowledgedOneIsNotHeld(t *testing.T) {
	runFixture(t, func(f *fixture) {
		r := newPeriodicRun(f)
		r.isLost = func(kind byte) bool { return kind == typeHeldFrame || kind == typePeriodicFrame }
		r.sendAndWait(testPeriod)
		r.dropFirst(map[byte]int{typeHeldFrame: 1, typePeriodicFrame: 1})
		if delay := r.sendAndWait(testPeriod); delay == 0 || delay > time.Second {
			f.t.Errorf("the frame took %v after %v, expected a retransmission without a request", delay, r.counts)
		}
	})
}

func TestIrregularEntryStopsCausingRequests(t *testing.T) {
	runFixture(t, func(f *fixture) {
		r, requestCount := newPeriodicRun(f), 0
		for index := range 20 {
			if r.sendAndWait(testPeriod + time.Duration(1-index%2*2)*time.Second); index > 2*(maxLateCount+1) {
				requestCount += r.counts[typeRepeatRequest]
			}
		}
		if requestCount > 0 {
			f.t.Errorf("the phone sent %d requests, expected none", requestCount)
		}
	})
}

func TestCounterSurvivesLossAndReorderingAcrossAWrapOfItsField(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		for index, gap := range []uint32{800, 200, 800, 20} {
			link.channel.nextCounter += gap
			first := link.channel.seal(typeFrame, 0, nil, []byte{1})
			link.channel.nextCounter += maxDistance - 1
			f.exchange(phoneAddress, link.channel.seal(typeFrame, 0, nil, []byte{2}), first, first)
			if len(f.frames) != 2*(index+1) {
				f.t.Fatalf("%d frames arrived after a gap of %d, expected %d", len(f.frames), gap, 2*(index+1))
			}
		}
		f.expectDrops("replay", 4)
	})
}
