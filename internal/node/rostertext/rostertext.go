// Package rostertext describes rosters and the effect of their changes to operators.
package rostertext

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/bilvana/mixledger/internal/chain"
)

// DescribeRoster returns a table of the members.
func DescribeRoster(roster *chain.Roster) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tNAME\tLAYER\tSTAKE\tADDRESS\tVOTE KEY")
	for id := range roster.Occupied().All() {
		member := roster.Members[id]
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%q\t%x%s\n",
			id, member.Name, member.Layer, member.Stake, member.Address, member.VoteKey[:8], describeUplink(member))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}

func describeUplink(member chain.Member) string {
	if member.HasSlowUplink {
		return ", slow uplink"
	}
	return ""
}

// DescribeRoles lists the role keys.
func DescribeRoles(roles chain.Roles) string {
	return fmt.Sprintf("approvers: %s\nregistrars: %s\nauditors: %s\npayers: %s\ntoken authority: %s\n",
		roles.Approvers, roles.Registrars, roles.Auditors, roles.Payers, roles.TokenAuthority)
}

// DescribeProtocol returns the format and the parameters of roster.
func DescribeProtocol(roster *chain.Roster) string {
	encoded, _ := json.MarshalIndent(roster.Parameters, "", "  ") // Parameters has no field that can fail.
	return fmt.Sprintf("format %d with the parameters %s\n", roster.Format, encoded)
}

// DescribeProtocolChange returns one line for the format and for each parameter that differs, and all new role keys.
func DescribeProtocolChange(before, after *chain.Roster) string {
	var text strings.Builder
	oldValues, newValues := before.Parameters.ListValues(), after.Parameters.ListValues()
	if before.Format != after.Format && before.Format > chain.Format1 {
		fmt.Fprintf(&text, "format: %d -> %d\n", before.Format, after.Format)
	} else if before.Format != after.Format {
		// Format 1 has other parameters, so the comparison is with the defaults.
		oldValues = new(chain.GetDefaultParameters(after.Parameters.Schedule)).ListValues()
		fmt.Fprintf(&text, "format: %d -> %d, with its default parameters except as listed\n", before.Format, after.Format)
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(oldValues)), maps.Keys(newValues))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if oldValue, newValue := string(oldValues[name]), string(newValues[name]); oldValue != newValue {
			fmt.Fprintf(&text, "%s: %s -> %s\n", name, cmp.Or(oldValue, "unset"), cmp.Or(newValue, "unset"))
		}
	}
	if after.RolesEpoch != before.RolesEpoch {
		text.WriteString("ALL role keys are replaced by these:\n" + DescribeRoles(*after.Roles))
	}
	return text.String()
}
