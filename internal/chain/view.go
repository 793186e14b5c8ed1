package chain

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// View is what a sender needs to route a packet. It shares its contents and is cheap to copy.
type View struct {
	Roster *Roster
	Live   Bitmap
	Keys   MixKeyTable
}

// GetMixKey returns the current mix key of member id.
func (v *View) GetMixKey(id ValidatorID) Key { return v.Keys.GetKey(v.Roster, id) }

// ListMixes returns the live members that carry packets.
func (v *View) ListMixes() Bitmap { return v.Roster.SelectMixes(v.Live) }

// DrawMix returns a uniformly random member of layer from ListMixes, or any member if there is none.
func (v *View) DrawMix(layer int, random *rand.Rand) ValidatorID {
	members, mixes := v.Roster.Layer(layer), v.ListMixes()
	anyLive := slices.ContainsFunc(members, mixes.Has)
	for {
		if id := members[random.IntN(len(members))]; !anyLive || mixes.Has(id) {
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

// ListProbeOrder returns every entry, starting at home, in the order in which home's phones try them.
func (v *View) ListProbeOrder(home ValidatorID) []ValidatorID {
	entries := v.Roster.Layer(LayerEntry)
	start, _ := slices.BinarySearch(entries, home)
	return slices.Concat(entries[start:], entries[:start])
}

// GetAssignedEntry returns the entry that home's phones use: home while it is live, and otherwise a live
// backup, as early in the probe order as possible. Two groups share a backup only if more entries are down than live.
func (v *View) GetAssignedEntry(home ValidatorID) ValidatorID {
	entries, homes, mixes := v.Roster.Layer(LayerEntry), v.Roster.SelectMixes(v.Roster.Occupied()), v.ListMixes()
	if v.Live.Has(home) || !homes.Has(home) || !slices.Contains(entries, home) ||
		!slices.ContainsFunc(entries, mixes.Has) {
		return home
	}
	var assigned Bitmap
	for {
		var taken Bitmap
		for distance := 1; distance < len(entries); distance++ {
			for index, entry := range entries {
				backup := entries[(index+distance)%len(entries)]
				if v.Live.Has(entry) || !homes.Has(entry) || assigned.Has(entry) || !mixes.Has(backup) ||
					taken.Has(backup) {
					continue
				}
				if entry == home {
					return backup
				}
				assigned.Set(entry)
				taken.Set(backup)
			}
		}
	}
}
