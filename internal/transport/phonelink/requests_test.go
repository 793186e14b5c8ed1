package phonelink

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

func TestCloseKeepsTheTokensSessionAndRateLimit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		_, first := f.connect()
		start := time.Now()
		for range 5 * DefaultFrameBurst {
			link, session := f.connect()
			if session != first {
				f.t.Fatal("the token got another Session after a close")
			}
			f.sendFrame(link, phoneAddress, []byte{1})
			link.Close(f.sendUp)
			f.exchange(phoneAddress, f.takeUp()...)
		}
		if limit := DefaultFrameBurst + int(time.Since(start)/DefaultFrameInterval); len(f.frames) > limit {
			f.t.Errorf("the server delivered %d frames, expected at most %d", len(f.frames), limit)
		}
	})
}

// The flood has four times the rate that the server answers. It cannot read the server's datagrams.
func TestRequestFloodDoesNotKeepAPhoneFromConnecting(t *testing.T) {
	const requestsPerStep, step = 160, 10 * time.Millisecond
	for name, getSource := range map[string]func(index int) netip.AddrPort{
		"one socket": func(int) netip.AddrPort { return otherAddress },
		"same host":  func(int) netip.AddrPort { return netip.AddrPortFrom(phoneAddress.Addr(), 9) },
		"many ports": func(index int) netip.AddrPort { return netip.AddrPortFrom(otherAddress.Addr(), uint16(index)) },
		"forged addresses": func(index int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(index >> 8), byte(index)}), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				responses := make(chan []byte, MaxRepeats)
				f.server.config.Send = func(datagram udp.Datagram) {
					if datagram.Address == phoneAddress {
						responses <- datagram.Data
					}
				}
				junk, sentCount := make([]byte, initiationSize), 0
				junk[0] = typeInitiation
				sendJunk := func(duration time.Duration) {
					for range duration / step {
						time.Sleep(step)
						for range requestsPerStep {
							sentCount++
							f.server.HandleDatagram(udp.Datagram{Address: getSource(sentCount), Data: junk})
						}
					}
				}
				sendJunk(2 * time.Second)
				handshake, initiation := f.startHandshake()
				for range 2 {
					f.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: initiation})
					sendJunk(600 * time.Millisecond)
					if len(responses) == 0 {
						break
					}
					response := <-responses
					if !handshake.AcceptChallenge(response) {
						_, _, err := handshake.Finish(time.Now(), response, nil)
						must(0, err)
						return
					}
					initiation = handshake.BuildInitiation(time.Now())
				}
				f.t.Errorf("the phone got no response; drops are %v", f.server.GetStatistics().Drops)
			})
		})
	}
}

func TestStatusResponseHasTheSizeOfItsRequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.server.config.GetHeight = func() uint64 { return 77 }
		for _, isSet := range []bool{false, true} {
			f.server.SetIsolated(isSet)
			request := NewStatusRequest(isSet)
			response := f.exchange(phoneAddress, request)[0]
			status, matches := request.ReadResponse(response)
			if expected := (PeerStatus{Height: 77, IsAvailable: !isSet}); !matches || status != expected {
				f.t.Errorf("status is %+v, expected %+v", status, expected)
			}
			if _, matches = NewStatusRequest(isSet).ReadResponse(response); matches {
				f.t.Error("the response matches another request")
			}
		}
	})
}

func TestRequestsLeaveHalfOfASlowCore(t *testing.T) {
	const requestTime, step, duration = 2 * time.Millisecond, time.Millisecond, 20 * time.Second
	runFixture(t, func(f *fixture) {
		f.server.config.GetHeight = func() uint64 {
			time.Sleep(requestTime)
			return 0
		}
		for range duration / step {
			f.server.HandleDatagram(udp.Datagram{Address: otherAddress, Data: NewStatusRequest(false)})
			time.Sleep(step)
		}
		if busyTime := time.Duration(len(f.takeDown())) * requestTime; (busyTime - duration/2).Abs() > requestBurstTime {
			f.t.Errorf("requests took %v of %v, expected half", busyTime, duration)
		}
	})
}

func TestBackloggedServerNeitherAnswersRequestsNorRetransmits(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var sendDelay atomic.Int64
		f.server.config.GetSendDelay = func() time.Duration { return time.Duration(sendDelay.Load()) }
		_, session := f.connect()
		sendDelay.Store(int64(2 * maxQueueDelay))
		must(0, session.Send([]byte{1}, time.Minute))
		time.Sleep(10 * time.Second)
		if down := f.exchange(otherAddress, NewStatusRequest(false)); len(down) != 1 {
			f.t.Fatalf("%d datagrams during the backlog, expected only the frame's first", len(down))
		}
		sendDelay.Store(0)
		time.Sleep(time.Second)
		down := f.takeDown()
		if !slices.ContainsFunc(down, IsSessionDatagram) || !slices.ContainsFunc(down, isPublicResponse) {
			f.t.Errorf("the %d datagrams after the backlog lack the frame or the response", len(down))
		}
	})
}

// Responses precede votes and shards in the uplink, unless they have low priority.
func TestOneTokenCannotFillTheUplinkWithHandshakeResponses(t *testing.T) {
	const duration, maxBitsPerSecond = 5 * time.Second, 100_000
	for name, test := range map[string]struct {
		interval  time.Duration
		portCount int
	}{
		"control":    {time.Second, 1},
		"one socket": {500 * time.Microsecond, 1},
		"many ports": {5 * time.Millisecond, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var lowPriorityCount atomic.Int64
				f.server.config.SendLowPriority = func(udp.Datagram) { lowPriorityCount.Add(1) }
				_, initiation := f.startHandshake()
				requestCount := int(duration / test.interval)
				for index := range requestCount {
					from := netip.AddrPortFrom(otherAddress.Addr(), uint16(1+index%test.portCount))
					f.server.HandleDatagram(udp.Datagram{Address: from, Data: initiation})
					time.Sleep(test.interval)
				}
				responses := f.takeDown()
				if rate := 8 * len(slices.Concat(responses...)) / int(duration.Seconds()); rate > maxBitsPerSecond {
					t.Errorf("responses took %d bit/s, expected at most %d", rate, maxBitsPerSecond)
				}
				// The initiations may be replays, so the token's owner must still get an answer.
				if count := len(responses) + int(lowPriorityCount.Load()); count != requestCount {
					t.Errorf("%d of %d initiations were answered", count, requestCount)
				}
				if name == "control" && len(responses) != requestCount {
					t.Errorf("%d of %d responses had the normal priority", len(responses), requestCount)
				}
			})
		})
	}
}

// The flood has 20 times the rate that the server answers, from real addresses with many ports.
func TestFloodOfAFewHostsDoesNotRefuseOtherRequests(t *testing.T) {
	const step, requestsPerStep, requestCount = 10 * time.Millisecond, 400, 20
	for name, hostCount := range map[string]int{"control": 1, "four hosts": 4, "forty hosts": 40} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var responseCount atomic.Int32
				f.server.config.Send = func(datagram udp.Datagram) {
					if datagram.Address == phoneAddress {
						responseCount.Add(1)
					}
				}
				for stepIndex := range 200 {
					time.Sleep(step)
					for index := range requestsPerStep {
						host := netip.AddrFrom4([4]byte{10, 1, 0, byte(index % hostCount)})
						source := netip.AddrPortFrom(host, uint16(stepIndex*requestsPerStep+index))
						f.server.HandleDatagram(udp.Datagram{Address: source, Data: NewStatusRequest(false)})
					}
					if stepIndex >= 100 && stepIndex < 100+requestCount {
						f.server.HandleDatagram(udp.Datagram{Address: phoneAddress, Data: NewStatusRequest(false)})
					}
				}
				if count := responseCount.Load(); count != requestCount {
					t.Errorf("the phone got %d responses, expected %d", count, requestCount)
				}
			})
		})
	}
}
