package connection

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/transport/resolver"
)

// Every link key in the phone's saved roster has been replaced, so only a lookup can reach the network. On a slow
// link the download takes many rounds, each of which starts a lookup for every address of a name.
func TestLongLookupOutlastsLaterOnes(t *testing.T) {
	for name, addressCount := range map[string]byte{"control": 1, "two addresses": 2, "three addresses": 3} {
		t.Run(name, func(t *testing.T) {
			sizes := [...]int{21, 21, 21}
			phonenet.RunLayers(t, sizes, useShortDelays, func(t *testing.T, simulated *phonenet.Network) {
				n := &testNetwork{simulated, t, NewNetwork(simulated.Chain.Genesis, simulated.Chain.CachedScheme)}
				members := n.Chain.Genesis.Members
				retired := slices.Clone(members)
				for id := range retired {
					retired[id].LinkKey = members[(id+1)%len(members)].LinkKey
					retired[id].Address = fmt.Sprintf("validator%d.test:7400", id)
				}
				n.network.Resolver = resolver.NewCache(func(_ context.Context, name string) ([]netip.AddrPort, error) {
					var id byte
					var addresses []netip.AddrPort
					_, err := fmt.Sscanf(name, "validator%d", &id)
					for index := range addressCount {
						address := netip.AddrFrom4([4]byte{10, 0, index, id + 1})
						addresses = append(addresses, netip.AddrPortFrom(address, 7400))
					}
					return addresses, err
				})
				for epoch, upsert := range [][]chain.Member{retired, members} {
					change := chain.RosterChange{Epoch: uint32(epoch), Upsert: upsert}
					n.Update(func() { n.Actions.Change = n.Chain.Approve(t, change) })
					time.Sleep(2 * slotLength)
				}
				saved := chain.NewLightClient(n.network.verifier)
				n.Require(saved.AddTransition(n.Chain.Transitions[0].Append(nil)))
				n.Update(func() { n.IsHalted = true }) // Blocks would only slow the test.
				phone := n.newPhone(0, lossless2G)
				phone.settings.Directory, phone.settings.TimingSeed = saved.Append(nil), [32]byte{1}
				fallback := phone.addFallback()
				n.Update(func() { fallback.SetLink(lossless2G) })
				phone.start()
				n.WaitUntil("the phone is connected", 12*slotLength, func() bool { return phone.GetStatus().Connected })
			})
		})
	}
}

// The phone's first search stops after one member, and it then verifies the move in its entry's frames.
func TestSearchAsksOnlyMembersOfTheLatestRoster(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		phone := n.newPhoneOfEntry(0, lossless, 0)
		phone.start().waitForEntry(0, slotLength)
		takeMember := func() string {
			phone.mutex.Lock()
			defer phone.mutex.Unlock()
			return phone.takeUnaskedMember()
		}
		takeMember()
		moved := slices.Clone(n.Chain.Genesis.Members)
		for id := 1; id < len(moved); id++ {
			moved[id].Address = fmt.Sprintf("10.0.1.%d:7400", id+1)
		}
		n.Update(func() { n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Upsert: moved[1:]}) })
		time.Sleep(6 * slotLength)
		for range moved {
			if address := takeMember(); !slices.ContainsFunc(moved, func(member chain.Member) bool { return member.Address == address }) {
				n.t.Errorf("the phone asks %s, which is no member's address", address)
			}
		}
	})
}
