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
