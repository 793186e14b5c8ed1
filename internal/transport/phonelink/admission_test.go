package phonelink

import (
	"bytes"
	"testing"
	"time"
)

// deliverDown passes datagrams to link and returns its last new frame.
func (f *fixture) deliverDown(link *Link, datagrams [][]byte) (frame []byte) {
	for _, datagram := range datagrams {
		if event := must(link.HandleDatagram(time.Now(), datagram, f.sendUp)); event.Frame != nil {
			frame = event.Frame
		}
	}
	return frame
}

func TestFramesGoToANewAddressOnlyAfterItIsValidated(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, session := f.connect()
		expectFramesAt := func(description string, isMoved bool) {
			f.t.Helper()
			must(0, session.Send([]byte{3}, 0))
			if f.takeDown(); (f.downAddress == otherAddress) != isMoved {
				f.t.Errorf("%s, frames go to %v", description, f.downAddress)
			}
		}
		f.queueFrame(link, []byte{1})
		delayed := f.takeUp()[0]
		f.queueFrame(link, []byte{2})
		f.deliverDown(link, f.exchange(otherAddress, f.takeUp()...))
		expectFramesAt("before the path response", false)
		f.exchange(otherAddress, link.channel.seal(typePathResponse, 0, nil, session.computePathCookie(path{remote: phoneAddress})))
		expectFramesAt("after the cookie of another address", false)

		f.takeUp()
		f.queueFrame(link, nil)
		f.deliverDown(link, f.exchange(otherAddress, f.takeUp()...))
		f.exchange(otherAddress, f.takeUp()...)
		expectFramesAt("after the path response", true)
		f.deliverDown(link, f.exchange(phoneAddress, delayed))
		f.exchange(phoneAddress, f.takeUp()...)
		expectFramesAt("after a delayed datagram from the old address", true)
	})
}

func TestReplayedInitiationsEvictNeitherASessionNorAHandshake(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var replays [][]byte
		for range 50 {
			_, initiation := f.startHandshake()
			replays = append(replays, initiation)
		}
		handshake, initiation := f.startHandshake()
		link, _, err := handshake.Finish(time.Now(), f.exchange(phoneAddress, initiation)[0], nil)
		must(0, err)
		for expected := 1; expected <= 2; expected++ {
			f.exchange(otherAddress, append(replays, initiation)...)
			f.queueFrame(link, []byte{1})
			if f.deliverDown(link, f.exchange(phoneAddress, f.takeUp()...)); len(f.frames) != expected {
				f.t.Fatalf("server got %d frames, expected %d", len(f.frames), expected)
			}
		}
		time.Sleep(PendingTimeout)
		must(f.tryHandshake())
		if pending := &f.server.pending; len(pending.queue) != 1 || len(pending.byIndex) != 1 || len(pending.byInitiation) != 1 {
			f.t.Errorf("server holds %d handshakes, expected only the last", len(pending.queue))
		}
	})
}

func TestLostResponseIsRepeatedWithoutASecondHandshake(t *testing.T) {
	runFixture(t, func(f *fixture) {
		handshake, initiation := f.startHandshake()
		f.exchange(phoneAddress, initiation)
		time.Sleep(time.Second)
		link, _, err := handshake.Finish(time.Now().Add(2*oneWayDelay), f.exchange(phoneAddress, handshake.BuildInitiation(time.Now()))[0], nil)
		must(0, err)
		if count, offset := f.server.GetStatistics().Handshakes, time.Until(link.ToNetworkTime(time.Now())); count != 1 || offset != clockOffset {
			f.t.Errorf("%d handshakes and clock offset %v, expected 1 and %v", count, offset, clockOffset)
		}
	})
}

func TestPhonesLearnThatTheEntryIsIsolated(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		for _, expected := range []bool{true, false} {
			f.server.SetIsolated(expected)
			if frame := f.deliverDown(link, f.takeDown()); frame != nil || link.IsIsolated() != expected {
				f.t.Errorf("IsIsolated is %v with frame %x, expected %v and none", link.IsIsolated(), frame, expected)
			}
			if f.exchange(phoneAddress, f.takeUp()...); must(f.tryHandshake()).IsIsolated() != expected {
				f.t.Errorf("a new link does not have IsIsolated %v", expected)
			}
		}
	})
}

func TestLookupFetchesATransitionWithoutAmplification(t *testing.T) {
	runFixture(t, func(f *fixture) {
		transitions := [][]byte{bytes.Repeat([]byte{1, 2, 3}, 1000), make([]byte, lookupChunkSize), nil}
		f.server.config.ReadTransition = func(epoch uint32) []byte { return transitions[epoch] }
		for epoch, expected := range transitions {
			lookup := NewLookup(uint32(epoch))
			var transition []byte
			for isFinished := false; !isFinished; {
				response := f.exchange(phoneAddress, lookup.BuildRequest())[0]
				if len(response) > lookupSize || !lookup.MatchesResponse(response) || NewLookup(uint32(epoch)).MatchesResponse(response) {
					f.t.Fatalf("response of %d bytes is too large or matches the wrong lookup", len(response))
				}
				transition, isFinished = lookup.AddResponse(response)
			}
			if !bytes.Equal(transition, expected) {
				f.t.Errorf("epoch %d gave %d bytes, expected %d", epoch, len(transition), len(expected))
			}
		}
	})
}
