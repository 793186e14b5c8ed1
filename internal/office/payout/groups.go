package payout

import (
	"cmp"
	"slices"
	"strings"
)

const (
	// maxGroupCount bounds the distinct values of a rowGroups. Later ones share the group of otherValues.
	maxGroupCount = 1000
	otherValues   = "\x00"
)

// rowGroup holds the payments with one value.
type rowGroup struct {
	value     string
	rowCount  int
	firstRows []int // at most maxNamedRowCount
}

func (g *rowGroup) addRows(rows ...int) {
	g.rowCount += len(rows)
	g.firstRows = append(g.firstRows, rows[:min(len(rows), maxNamedRowCount-len(g.firstRows))]...)
}

func mergeGroups(groups []rowGroup) (merged rowGroup) {
	for _, group := range groups {
		merged.rowCount, merged.firstRows = merged.rowCount+group.rowCount, append(merged.firstRows, group.firstRows...)
	}
	slices.Sort(merged.firstRows)
	merged.firstRows = slices.Compact(merged.firstRows)
	merged.firstRows = merged.firstRows[:min(len(merged.firstRows), maxNamedRowCount)]
	return merged
}

// rowGroups groups payments by a value. A payment that is not added has the empty value, and costs no time.
type rowGroups struct {
	byValue map[string]*rowGroup
	empty   rowGroup
	// rowCount is the number of payments in the groups.
	rowCount int
}

// addValue gives value to the last of rows, the numbers of all payments so far.
func (g *rowGroups) addValue(rows []int, value string) {
	if g.byValue == nil {
		g.byValue = make(map[string]*rowGroup)
	}
	group := g.byValue[value]
	if group == nil && len(g.byValue) >= maxGroupCount {
		value, group = otherValues, g.byValue[otherValues]
	}
	if group == nil {
		group = &rowGroup{value: strings.Clone(value)}
		g.byValue[group.value] = group
	}
	g.empty.addRows(rows[g.rowCount : len(rows)-1]...)
	group.addRows(rows[len(rows)-1])
	g.rowCount = len(rows)
}

// listGroups takes the numbers of all payments, and returns the largest group first. The empty value wins a tie.
func (g *rowGroups) listGroups(rows []int) (groups []rowGroup) {
	g.empty.addRows(rows[g.rowCount:]...)
	if g.rowCount = len(rows); g.empty.rowCount > 0 {
		groups = append(groups, g.empty)
	}
	for _, group := range g.byValue {
		groups = append(groups, *group)
	}
	slices.SortFunc(groups, func(a, b rowGroup) int {
		return cmp.Or(b.rowCount-a.rowCount, min(len(a.value), 1)-min(len(b.value), 1), a.firstRows[0]-b.firstRows[0])
	})
	return groups
}
