package chain

import "slices"

// A group is the phones of one home entry and one cohort. It always moves as a whole, since a part of it would be a
// smaller anonymity set. See journal/load-by-capacity.md.
type group struct {
	// homeIndex is the index of the home entry in Roster.ListRegularMixes.
	homeIndex int
	cohort    Cohort
}

// getProbedEntry returns the entry with rank in the probe order of g.
func (r *Roster) getProbedEntry(g group, rank int) ValidatorID {
	regular := r.ListRegularMixes(LayerEntry)
	backupCount := len(regular) - 1
	switch {
	case rank == 0:
		return regular[g.homeIndex]
	case rank > backupCount:
		return r.reserveEntries[rank-len(regular)]
	}
	distance := 1 + (g.cohort.GetIndex()*backupCount/g.cohort.GetCount()+rank-1)%backupCount
	return regular[(g.homeIndex+distance)%len(regular)]
}

// ListProbeOrder returns every entry in the order in which the phones of home and cohort try them: home, the other
// regular mixes, and those in reserve. The cohorts of one entry start at evenly spaced backups. home must be a result
// of GetHomeEntry.
func (v *View) ListProbeOrder(home ValidatorID, cohort Cohort) []ValidatorID {
	own := group{slices.Index(v.Roster.ListRegularMixes(LayerEntry), home), cohort}
	order := make([]ValidatorID, len(v.Roster.Layer(LayerEntry)))
	for rank := range order {
		order[rank] = v.Roster.getProbedEntry(own, rank)
	}
	return order
}

// GetAssignedEntry returns the entry that the phones of home and cohort use: home while it is live, and otherwise a live
// backup, as early in their probe order as two limits allow. No backup takes more than an equal share of all displaced
// groups, rounded up. Where possible the same holds within each cohort, whose packets leave together.
func (v *View) GetAssignedEntry(home ValidatorID, cohort Cohort) ValidatorID {
	regular, backups := v.Roster.ListRegularMixes(LayerEntry), v.ListMixes().Intersect(v.Roster.GetLayerSet(LayerEntry))
	own, cohortCount := group{slices.Index(regular, home), cohort}, cohort.GetCount()
	if v.Live.Has(home) || own.homeIndex < 0 || backups == (Bitmap{}) {
		return home
	}
	var displaced []group
	for homeIndex, entry := range regular {
		for index := 0; index < cohortCount && !v.Live.Has(entry); index++ {
			displaced = append(displaced, group{homeIndex, NewCohort(index, cohortCount)})
		}
	}
	groupCounts, cohortGroupCounts := make([]int, len(v.Roster.Members)), make([]int16, len(v.Roster.Members)*cohortCount)
	limit := (len(displaced) + backups.Count() - 1) / backups.Count()
	// Some backup is always below limit, so raising cohortLimit ends the loop.
	for cohortLimit := int16(1); ; cohortLimit++ {
		for rank := 1; rank < len(v.Roster.Layer(LayerEntry)); rank++ {
			unassigned := displaced[:0]
			for _, g := range displaced {
				backup := v.Roster.getProbedEntry(g, rank)
				cohortGroupCount := &cohortGroupCounts[int(backup)*cohortCount+g.cohort.GetIndex()]
				switch {
				case !backups.Has(backup) || groupCounts[backup] == limit || *cohortGroupCount == cohortLimit:
					unassigned = append(unassigned, g)
				case g == own:
					return backup
				default:
					groupCounts[backup]++
					*cohortGroupCount++
				}
			}
			displaced = unassigned
		}
	}
}
