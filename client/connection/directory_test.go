package connection

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// TestFalseChunkDoesNotOutliveItsEntry has one entry send one chunk that is longer than the true transition and
// then stop. The subtest with isChunkSent false is the control.
func TestFalseChunkDoesNotOutliveItsEntry(t *testing.T) {
	for name, isChunkSent := range map[string]bool{"control": false, "false_chunk": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3, nil, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				home := phone.GetStatus().Entry
				n.Update(func() {
					n.Validators[home].IsCensoring = true
					member := n.Chain.Directory.Roster.Members[4]
					member.Stake++
					n.Actions.Change = n.Chain.Approve(t, chain.RosterChange{Upsert: []chain.Member{member}})
				})
				time.Sleep(3 * slotLength)
				if isChunkSent {
					chunk := chain.DirectoryChunk{
						Object: chain.ObjectID{Kind: chain.ObjectTransition},
						Total:  2048,
						Data:   make([]byte, 1024),
					}
					for _, session := range n.GetServer(chain.ValidatorID(home)).ListSessions() {
						n.Require(session.Send(message.Downlink{Chunk: chunk}.Encode(), slotLength))
					}
				}
				time.Sleep(time.Second)
				n.Update(func() { n.Validators[home].IsDead = true })
				phone.sendRequest()
				phone.waitForAnswer(90 * time.Minute)
			})
		})
	}
}

// A proof of a later roster cannot be checked, and would make the phone wait for a transition that does not exist.
func TestFalseRosterEpochDoesNotOutliveItsEntry(t *testing.T) {
	runNetwork(t, 3, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		home := phone.GetStatus().Entry
		time.Sleep(slotLength)
		var forged chain.BlockProof
		n.Update(func() { forged, n.IsHalted = n.Chain.Proof, true })
		forged.Header.RosterEpoch++
		n.Require(
			n.GetServer(chain.ValidatorID(home)).ListSessions()[0].Send(
				message.Downlink{Proof: &forged}.Encode(),
				slotLength,
			),
		)
		n.WaitUntil("the phone awaits the transition", slotLength, func() bool { return !phone.GetStatus().Ready })
		n.Update(func() { n.Validators[home].IsDead = true })
		phone.waitForEntry((home+1)%3, 3*slotLength)
	})
}

// moveMembers commits one roster change for each ID, which gives it an address that genesis does not have.
func (n *testNetwork) moveMembers(ids ...int) {
	for _, id := range ids {
		n.Update(func() {
			roster := n.Chain.Directory.Roster
			member := roster.Members[id]
			n.Unroutable = append(n.Unroutable, member.Address)
			member.Address = fmt.Sprintf("10.0.1.%d:7400", id+1)
			n.Actions.Change = n.Chain.Approve(
				n.t,
				chain.RosterChange{Epoch: roster.Epoch, Upsert: []chain.Member{member}},
			)
		})
		time.Sleep(2 * slotLength)
	}
}

func TestPhonesFindTheMovedEntryThroughAnotherLayer(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		running := n.connectPhone(0, lossless)
		n.moveMembers(0, 1)
		for _, phone := range []*testPhone{running, n.newPhone(1, lossless).start()} {
			phone.sendRequest()
			phone.waitForAnswer(2 * time.Minute)
		}
	})
}

func TestImportedRostersFindANetworkThatHasMovedEntirely(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		n.moveMembers(0, 1, 2)
		control, phone := n.newPhone(0, lossless).start(), n.newPhone(1, lossless)
		phone.settings.Rosters = wire.AppendList(nil, n.Chain.Transitions)
		phone.start().sendRequest()
		if phone.waitForAnswer(2 * time.Minute); control.GetStatus().Connected {
			n.t.Error("the phone without Rosters connected, so the old addresses still work")
		}
	})
}

// runBalancedNetwork has two members in each layer, so that a roster change moves none.
func runBalancedNetwork(t *testing.T, test func(n *testNetwork)) {
	t.Helper()
	phonenet.RunLayers(t, [...]int{2, 2, 2}, useShortDelays, func(t *testing.T, n *phonenet.Network) {
		test(&testNetwork{n, t, NewNetwork(n.Chain.Genesis, n.Chain.CachedScheme)})
	})
}

// changeParameters commits a roster change with the result of adjust.
func (n *testNetwork) changeParameters(adjust func(*chain.Parameters)) {
	n.Update(func() {
		roster := n.Chain.Directory.Roster
		parameters := *roster.Parameters
		adjust(&parameters)
		n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Epoch: roster.Epoch, Parameters: &parameters})
	})
	time.Sleep(2 * slotLength)
}

// A deadline in the past would make the timer fire without pause.
func TestRosterChangeThatEndsTheDropStreamLeavesNoDeadline(t *testing.T) {
	runBalancedNetwork(t, func(n *testNetwork) {
		phone := n.startSeededPhone(lossless, 0)
		for _, interval := range []time.Duration{time.Hour, 0} {
			n.changeParameters(func(parameters *chain.Parameters) { parameters.PhoneDropInterval = interval })
			time.Sleep(slotLength)
			phone.mutex.Lock()
			dropAt := phone.schedule.dropAt
			phone.mutex.Unlock()
			if dropAt.IsZero() != (interval == 0) {
				n.t.Errorf("with a mean interval of %v the next drop packet is due at %v", interval, dropAt)
			}
		}
	})
}

// The phone uses entry 1 while its home is dead. A roster change then gives that entry's link key and address the ID
// of the home, as a removal and a readmission can.
func TestPhoneLeavesAFaultyEntryWhoseIDHasChanged(t *testing.T) {
	for name, swapsIDs := range map[string]bool{"control": false, "new ID": true} {
		t.Run(name, func(t *testing.T) {
			runBalancedNetwork(t, func(n *testNetwork) {
				n.Update(func() { n.Validators[0].IsDead = true })
				phone := n.startSeededPhone(lossless, 0)
				phone.waitForEntry(1, 3*slotLength)
				time.Sleep(3 * slotLength)
				if swapsIDs {
					n.Update(func() {
						home, backup := n.Chain.Directory.Roster.Members[0], n.Chain.Directory.Roster.Members[1]
						home.LinkKey, backup.LinkKey = backup.LinkKey, home.LinkKey
						home.Address, backup.Address = backup.Address, home.Address
						n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Upsert: []chain.Member{home, backup}})
					})
					time.Sleep(3 * slotLength)
					n.Update(func() { n.Validators[0].IsDead = false })
					time.Sleep(3 * slotLength)
				}
				n.Update(func() { n.Validators[0].IsDead, n.Validators[1].IsCensoring = false, true })
				phone.sendRequest()
				phone.waitForAnswer(maxSlotsPerFaultyEntry * slotLength)
			})
		})
	}
}

// slowLookupSocket imitates a validator at address that sends one chunk of a long transition in each round.
type slowLookupSocket struct {
	Socket
	address netip.AddrPort
	receive func(netip.AddrPort, []byte)
	// isRepeat is indexed by a request's header.
	isRepeat map[string]bool
	// prefix starts each chunk.
	prefix *[]byte
}

const lookupHeaderSize = 15

// buildResponse returns the chunk that answers request.
func (s slowLookupSocket) buildResponse(request []byte) []byte {
	const lookupResponseType = 0x88
	response := slices.Clone(request)
	response[0] = lookupResponseType
	binary.BigEndian.PutUint16(response[lookupHeaderSize:], math.MaxUint16)
	copy(response[lookupHeaderSize+2:], *s.prefix)
	return response
}

func (s slowLookupSocket) Send(to netip.AddrPort, data []byte) {
	if to != s.address {
		s.Socket.Send(to, data)
		return
	}
	header := string(data[:lookupHeaderSize])
	if isFirstChunk := binary.BigEndian.Uint16(data[lookupHeaderSize-2:]) == 0; isFirstChunk || s.isRepeat[header] {
		response := s.buildResponse(data)
		time.AfterFunc(faultStep, func() { s.receive(to, response) })
	}
	s.isRepeat[header] = true
}

func (p *testPhone) addSlowLookups(address netip.AddrPort, prefix *[]byte) {
	listen := p.settings.Listen
	p.settings.Listen = func(receive func(netip.AddrPort, []byte)) (Socket, error) {
		socket, err := listen(receive)
		return slowLookupSocket{socket, address, receive, map[string]bool{}, prefix}, err
	}
}

func (p *testPhone) countLookups() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.entries.lookups)
}

func TestFalseTransitionIsAbandonedAtItsFirstChunk(t *testing.T) {
	for name, buildPrefix := range map[string]func(proof chain.BlockProof) []byte{
		"zeros":                  func(chain.BlockProof) []byte { return nil },
		"block without a change": func(proof chain.BlockProof) []byte { return proof.Append(nil) },
		"uncertified change": func(proof chain.BlockProof) []byte {
			proof.Header.RosterEpoch++
			return proof.Append(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBalancedNetwork(t, func(n *testNetwork) {
				phone, address := n.newPhoneOfEntry(0, lossless, 0), netip.MustParseAddrPort("10.0.0.99:7400")
				var prefix []byte
				phone.addSlowLookups(address, &prefix)
				phone.start().waitForEntry(0, slotLength)
				time.Sleep(2 * slotLength)
				n.Update(func() { prefix = buildPrefix(n.Chain.Proof) })
				phone.mutex.Lock()
				phone.startLookup(time.Now(), endpoint{address: address})
				phone.mutex.Unlock()
				if time.Sleep(2 * faultStep); phone.countLookups() > 0 {
					n.t.Error("the download continues after its first chunk")
				}
			})
		})
	}
}

// The entry withholds a roster change, without which no other entry can prove that it is ahead. A faulty validator
// starts a lookup by claiming a higher block; the test starts them directly.
func TestSlowLookupsDoNotDelayARosterChange(t *testing.T) {
	for _, slowCount := range []int{0, maxLookups} {
		t.Run(fmt.Sprint(slowCount), func(t *testing.T) {
			runBalancedNetwork(t, func(n *testNetwork) {
				phone, address := n.newPhoneOfEntry(0, lossless, 0), netip.MustParseAddrPort("10.0.0.99:7400")
				var prefix []byte
				phone.addSlowLookups(address, &prefix)
				phone.start().waitForEntry(0, slotLength)
				time.Sleep(3 * slotLength)
				n.Update(func() { n.Validators[0].IsPartitioned = true })
				n.changeParameters(func(parameters *chain.Parameters) { parameters.SnapshotBlocks++ })
				n.Update(func() { prefix = n.Chain.Transitions[0].Proof.Append(nil) })
				phone.mutex.Lock()
				for range slowCount {
					phone.startLookup(time.Now(), endpoint{address: address})
				}
				phone.mutex.Unlock()
				time.Sleep(2 * faultStep)
				if count := phone.countLookups(); count < slowCount {
					n.t.Fatalf("%d lookups are in progress, expected at least %d", count, slowCount)
				}
				phone.sendRequest()
				phone.waitForAnswer(maxSlotsPerFaultyEntry * slotLength)
			})
		})
	}
}
