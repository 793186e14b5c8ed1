package connection

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// watchExit calls observe, with the network's mutex held, for each request that reaches exit. It uses only the
// exit's key. The packet is dropped if observe returns false.
func (n *testNetwork) watchExit(exit chain.ValidatorID, observe func(account uint32, seen hop) bool) {
	n.Update(func() {
		keys, err := n.Validators[exit].Ring.Update(n.Chain.Directory, exit, 0)
		n.Require(err)
		n.Validators[exit].AcceptMessage = func(middle chain.ValidatorID, data []byte) bool {
			decoded, _ := message.DecodePeerMessage(data)
			packet, isPacket := decoded.(message.Packet)
			if !isPacket {
				return true
			}
			layer := new(packet.GetLayer())
			onion.UnwrapBatch(&keys[0], []*onion.Layer{layer})
			kind, body := message.DecodeBody(layer.Content)
			if kind != message.BodyRequest {
				return true
			}
			request, err := ledger.DecodeRequest(body)
			return err != nil || observe(request.Query.Account, hop{packet.Label.Slot, middle})
		}
	})
}

// hop is what both an entry and an exit know about a packet.
type hop struct {
	slot   uint32
	middle chain.ValidatorID
}

// An exit drops one account's packets, and from a later slot on all replies are lost. The paying phone and an idle
// one draw the same jitter, so a link observer must see the same datagrams from both.
func TestOneDroppedPaymentDoesNotChangeWhenItsPhoneFailsOver(t *testing.T) {
	const middle, exit, payerAccount = 2, 3, 1
	for _, markedSlotCount := range []int{1, 2, 7, 40} {
		t.Run(fmt.Sprint(markedSlotCount), func(t *testing.T) {
			runNetwork(t, 2, disableLoops, func(n *testNetwork) {
				var phones []*testPhone
				for account := range uint32(2) {
					phone := n.newPhoneOfEntry(account, lossless, 0)
					phone.settings.TimingSeed = [32]byte{byte(markedSlotCount)}
					phones = append(phones, phone.start())
				}
				droppedCount := 0
				n.watchExit(exit, func(uint32, hop) bool {
					droppedCount++
					return false
				})
				time.Sleep(6*slotLength + slotLength/2)
				countRequests := func() int {
					wallet := phones[payerAccount].wallet
					wallet.mutex.Lock()
					defer wallet.mutex.Unlock()
					return int(wallet.number)
				}
				earlierCount := countRequests()
				phones[payerAccount].sendRequest()
				time.Sleep(time.Duration(markedSlotCount) * slotLength)
				requestCount := countRequests() - earlierCount // The other packets were checks.
				n.Update(func() {
					n.Validators[middle].AcceptMessage = func(from chain.ValidatorID, _ []byte) bool { return from != 0 }
				})
				for _, phone := range phones {
					phone.waitForEntry(1, 45*slotLength)
				}
				n.Update(func() {
					// The entry paces its frames, so each phone's acknowledgements have a small offset.
					isSame := func(a, b phonenet.Datagram) bool {
						return a.Size == b.Size && a.At.Sub(b.At).Abs() < 5*time.Millisecond
					}
					if idle, payer := phones[0].socket.Sent, phones[payerAccount].socket.Sent; !slices.EqualFunc(
						idle,
						payer,
						isSame,
					) {
						n.t.Errorf("the payer sent %v, the idle phone %v", payer, idle)
					}
					if droppedCount != requestCount || 2*requestCount < markedSlotCount {
						n.t.Errorf("the exit dropped %d of %d requests in %d slots", droppedCount, requestCount, markedSlotCount)
					}
				})
			})
		})
	}
}

func TestEntryAndOneExitInTenDoNotLinkAPhoneAfterOnePayment(t *testing.T) {
	const phoneCount, slotCount, exit = 60, 60, 12
	for name, withhold := range map[string]func(downlink *message.Downlink, hasProbe bool){
		"control": func(*message.Downlink, bool) {},
		// No answer meets its header.
		"withholding": func(downlink *message.Downlink, _ bool) {
			if downlink.Proof != nil && downlink.Proof.Header.Height%2 == 0 {
				clear(downlink.Reply)
			} else {
				downlink.Proof = nil
			}
		},
		// The phone never leaves.
		"answering only with probes": func(downlink *message.Downlink, hasProbe bool) {
			if !hasProbe {
				clear(downlink.Reply)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			phonenet.RunLayers(t, [...]int{2, 10, 10}, nil, func(t *testing.T, network *phonenet.Network) {
				n := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.CachedScheme)}
				var phones []*testPhone
				owners := map[*phonelink.Session]uint32{} // for scoring only
				for account := range uint32(phoneCount) {
					phones = append(phones, n.newPhoneOfEntry(account, lossless, 0).start())
					time.Sleep(time.Second / 2)
					for _, session := range n.GetServer(0).ListSessions() {
						if _, isKnown := owners[session]; !isKnown {
							owners[session] = account
						}
					}
				}
				entryHops, exitHops := map[*phonelink.Session][]hop{}, map[uint32][]hop{}
				n.watchExit(exit, func(account uint32, seen hop) bool {
					exitHops[account] = append(exitHops[account], seen)
					return true
				})
				time.Sleep(2 * slotLength)
				n.Update(func() {
					n.Validators[0].AcceptFrame = func(session *phonelink.Session, frame []byte) bool {
						if uplink, _ := n.decodeUplink(frame); uplink.Kind == message.UplinkPayload {
							entryHops[session] = append(
								entryHops[session],
								hop{uplink.Slot, chain.ValidatorID(uplink.Instruction.Next)},
							)
						}
						return true
					}
					n.Validators[0].RewriteFrame = func(session *phonelink.Session, frame []byte) []byte {
						hops := entryHops[session]
						hasProbe := len(hops) > 1 && hops[len(hops)-1].slot == hops[len(hops)-2].slot
						return n.rewriteDownlink(
							func(downlink *message.Downlink) { withhold(downlink, hasProbe) },
						)(
							session,
							frame,
						)
					}
				})
				for _, phone := range phones {
					phone.sendRequest()
				}
				time.Sleep(slotCount * slotLength)
				linkedCount, sightingCount := 0, 0
				for account, phone := range phones {
					phone.waitForAnswer(0)
					n.Update(func() {
						hops := exitHops[uint32(account)]
						candidates := slices.DeleteFunc(
							slices.Collect(maps.Keys(owners)),
							func(session *phonelink.Session) bool {
								return slices.ContainsFunc(
									hops,
									func(seen hop) bool { return !slices.Contains(entryHops[session], seen) },
								)
							},
						)
						if len(candidates) == 1 && owners[candidates[0]] == uint32(account) {
							linkedCount++
						}
						sightingCount += len(hops)
					})
				}
				t.Logf(
					"%d of %d accounts are linked to their phone, by %d sightings at the exit",
					linkedCount,
					phoneCount,
					sightingCount,
				)
				if 2*linkedCount >= phoneCount {
					t.Error("expected fewer than half")
				}
			})
		})
	}
}
