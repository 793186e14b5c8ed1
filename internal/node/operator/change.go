package operator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/chain"
)

// ChangeOptions are an operator's choices for a roster change.
type ChangeOptions struct {
	DescriptorPaths []string // of the validators to add or replace
	Remove          []string
	Stakes          map[string]uint64
	// ParametersPath names a JSON object that overrides keys of the current parameters, and RolesPath one with
	// all role keys. Either may be empty.
	ParametersPath, RolesPath string
}

// BuildChange returns the change to roster that options describe. DescribeChange validates it.
func BuildChange(roster *chain.Roster, options ChangeOptions) (change chain.RosterChange, err error) {
	change = chain.RosterChange{Epoch: roster.Epoch, Remove: options.Remove}
	if change.Upsert, err = ReadEach[chain.Member](options.DescriptorPaths); err != nil {
		return change, err
	}
	for index, member := range change.Upsert {
		if findMember(change.Upsert, member.Name) != index {
			return change, fmt.Errorf("validator %q has two descriptors", member.Name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(options.Stakes)) {
		if findMember(change.Upsert, name) < 0 {
			index := findMember(roster.Members, name)
			if index < 0 || name == "" {
				return change, fmt.Errorf("validator %q is not a member", name)
			}
			if slices.Contains(options.Remove, name) {
				return change, fmt.Errorf("validator %q is removed, so it cannot have a stake", name)
			}
			change.Upsert = append(change.Upsert, roster.Members[index])
		}
		change.Upsert[findMember(change.Upsert, name)].Stake = options.Stakes[name]
	}
	if options.ParametersPath != "" {
		change.Parameters = new(*roster.Parameters)
		if err = ReadJSONInto(options.ParametersPath, change.Parameters); err == nil {
			err = change.Parameters.CheckRetired(roster.Parameters)
		}
	}
	if options.RolesPath != "" && err == nil {
		change.Roles = new(chain.Roles)
		err = ReadJSONInto(options.RolesPath, change.Roles)
	}
	return change, err
}

// findMember returns the index of the first member with name, or -1.
func findMember(members []chain.Member, name string) int {
	return slices.IndexFunc(members, func(member chain.Member) bool { return member.Name == name })
}

// DescribeProtocol returns the format and the parameters of roster.
func DescribeProtocol(roster *chain.Roster) string {
	encoded, _ := json.MarshalIndent(roster.Parameters, "", "  ") // Parameters has no field that can fail.
	return fmt.Sprintf("format %d with the parameters %s\n", roster.Format, encoded)
}

// describeProtocolChange returns one line for the format and for each parameter that differs, and all new role keys.
func describeProtocolChange(before, after *chain.Roster) string {
	var text strings.Builder
	oldValues, newValues := listParameters(before.Parameters), listParameters(after.Parameters)
	if before.Format != after.Format && before.Format > chain.Format1 {
		fmt.Fprintf(&text, "format: %d -> %d\n", before.Format, after.Format)
	} else if before.Format != after.Format {
		// Format 1 has other parameters, so the comparison is with the defaults.
		oldValues = listParameters(new(chain.GetDefaultParameters(after.Parameters.Schedule)))
		fmt.Fprintf(&text, "format: %d -> %d, with its default parameters except as listed\n", before.Format, after.Format)
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(oldValues)), maps.Keys(newValues))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if oldValue, newValue := string(oldValues[name]), string(newValues[name]); oldValue != newValue {
			fmt.Fprintf(&text, "%s: %s -> %s\n", name, cmp.Or(oldValue, "0"), cmp.Or(newValue, "0"))
		}
	}
	if after.RolesEpoch != before.RolesEpoch {
		text.WriteString("ALL role keys are replaced by these:\n" + describeRoles(*after.Roles))
	}
	return text.String()
}

func listParameters(parameters *chain.Parameters) (values map[string]json.RawMessage) {
	encoded, _ := json.Marshal(parameters) // Parameters has no field that can fail.
	_ = json.Unmarshal(encoded, &values)
	return values
}
