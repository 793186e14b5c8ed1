package chain

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// View is what a sender needs to route a packet. It shares its contents and is cheap to copy.
type View struct {
	Roster   *Roster
	Live     Bitmap
	Keys     MixKeyTable
	CutLinks CutLinks
}

// GetMixKey returns the current mix key of member id.
func (v *View) GetMixKey(id ValidatorID) Key { return v.Keys.GetKey(v.Roster, id) }

// ListMixes returns the live members that carry packets.
func (v *View) ListMixes() Bitmap { return v.Roster.SelectMixes(v.Live) }

// DrawMix returns a random member of layer from ListMixes, or any member if there is none. Only a slow uplink makes one
// less likely than the others.
func (v *View) DrawMix(layer int, random *rand.Rand) ValidatorID {
	members, mixes := v.Roster.Layer(layer), v.ListMixes()
	anyLive := slices.ContainsFunc(members, mixes.Has)
	slowWeight := v.Roster.computeSlowWeight(layer, mixes)
	for {
		id := members[random.IntN(len(members))]
		if (!anyLive || mixes.Has(id)) && (!v.Roster.Members[id].HasSlowUplink || random.Float64() < slowWeight) {
			return id
		}
	}
}

// GetHomeEntry returns the entry of the device with the given random seed. Rendezvous hashing keeps
// the result unless that entry leaves the layer or a new one outranks it.
func (v *View) GetHomeEntry(deviceSeed uint64) ValidatorID {
	score := func(id ValidatorID) uint64 {
		return rand.NewPCG(deviceSeed, uint64(id)*0x9e3779b97f4a7c15).Uint64()
	}
	return slices.MaxFunc(v.Roster.ListRegularMixes(LayerEntry), func(a, b ValidatorID) int {
		return cmp.Compare(score(a), score(b))
	})
}
