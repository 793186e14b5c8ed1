package phonelink

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// A validator computes the lead spread and the share of its handshake responses from CountDevices.
func TestFloodOfOneHostDoesNotMakeAnEntryBusy(t *testing.T) {
	const requestsPerStep, step, duration = 160, 10 * time.Millisecond, 2 * time.Second
	runFixture(t, func(f *fixture) {
		_, replayed := f.startHandshake()
		f.server.config.Send = func(udp.Datagram) {}
		junk := make([]byte, initiationSize)
		junk[0] = typeInitiation
		for index := range int(duration/step) * requestsPerStep {
			data := junk
			if index%requestsPerStep == 0 {
				time.Sleep(step)
				data = replayed
			}
			f.server.HandleDatagram(udp.Datagram{Address: netip.AddrPortFrom(otherAddress.Addr(), uint16(index+1)), Data: data})
		}
		if count := f.server.CountDevices(); count != 1 {
			f.t.Errorf("one host with one token counts as %d phones, expected 1", count)
		}
	})
}

func TestLongBacklogDefersEachSourceOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.server.config.GetSendDelay = func() time.Duration { return time.Second }
		handshake, initiation := f.startHandshake()
		request := NewStatusRequest(false)
		f.deliver(phoneAddress, initiation)
		f.deliver(phoneAddress, handshake.BuildInitiation(time.Now()))
		f.deliver(otherAddress, request)
		time.Sleep(maxRequestAge - timerGranularity)
		if datagrams := f.takeDown(); len(datagrams) > 0 {
			f.t.Fatalf("a short backlog causes %d datagrams, expected 0", len(datagrams))
		}
		time.Sleep(3 * timerGranularity)
		datagrams := f.takeDown()
		if len(datagrams) != 2 || !handshake.MatchesDeferral(datagrams[0]) || !request.MatchesDeferral(datagrams[1]) {
			f.t.Fatalf("the entry sent %x, expected a deferral for each source", datagrams)
		}
		if handshake.MatchesDeferral(datagrams[1]) || request.MatchesDeferral(datagrams[0]) {
			f.t.Error("a deferral matches another request")
		}
	})
}

func TestAllowSilenceKeepsOnlySessionsWithoutRegularFrames(t *testing.T) {
	const extra = 100 * time.Second
	for period, expectedCount := range map[time.Duration]int{10 * time.Second: 0, time.Hour: 1} {
		runFixture(t, func(f *fixture) {
			_, session := f.connect()
			f.server.AllowSilence(extra)
			if err := session.SendPeriodic([]byte{1}, time.Second, period); err != nil {
				f.t.Fatal(err)
			}
			time.Sleep(extra)
			if count := f.server.CountDevices(); count != expectedCount {
				f.t.Errorf("%d sessions remain at a period of %v, expected %d", count, period, expectedCount)
			}
			time.Sleep(DefaultIdleTimeout + time.Second)
			if count := f.server.CountDevices(); count != 0 {
				f.t.Errorf("%d sessions outlast the extended timeout, expected 0", count)
			}
		})
	}
}

func TestSaturatedEntryServesHandshakesAndDefersStatusRequests(t *testing.T) {
	runFixture(t, func(f *fixture) {
		deliverDelayed := func(data []byte, delay time.Duration) {
			f.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: data, ArrivedAt: time.Now().Add(-delay)})
		}
		for startedAt := time.Now(); time.Since(startedAt) <= maxRequestAge+maxQueueDelay; time.Sleep(maxQueueDelay / 2) {
			deliverDelayed([]byte{typeFrame}, time.Second)
		}
		handshake, initiation := f.startHandshake()
		request := NewStatusRequest(false)
		deliverDelayed(initiation, 2*maxRequestAge)
		datagrams := f.takeDown()
		deliverDelayed(request, time.Second)
		datagrams = append(datagrams, f.takeDown()...)
		if len(datagrams) != 2 || !handshake.MatchesResponse(datagrams[0]) || !request.MatchesDeferral(datagrams[1]) {
			f.t.Errorf("the entry sent %x, expected a response and a deferral", datagrams)
		}
	})
}
