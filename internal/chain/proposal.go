package chain

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// Proposal is a roster change that is not tied to a roster epoch. It holds only the values that it changes, so that
// an unrelated change neither voids it nor is undone by it. It is immutable.
type Proposal struct {
	Remove []string `json:"remove,omitempty"`
	// Add holds new members. One with the name of a member replaces it.
	Add     []Member       `json:"add,omitempty"`
	Updates []MemberUpdate `json:"updates,omitempty"` // apply after Add
	// Parameters holds the new value of each JSON key of Parameters that changes.
	Parameters ParameterValues `json:"parameters,omitempty"`
	Roles      *Roles          `json:"roles,omitempty"`   // replace all role keys
	Upgrade    *Upgrade        `json:"upgrade,omitempty"` // excludes the fields above
	// SkipsHistoryCheck lets the proposal remove a member that falsely claims to be a last holder of old blocks. It is
	// off by default, since a true claim would lose those blocks. See journal/format-3-review-storage.md.
	SkipsHistoryCheck bool `json:"skips_history_check,omitempty"`
	// IgnoresRoleChanges keeps a proposal of Roles open when the office changes the role keys, which a thief of the
	// approvers' keys could do in every block. It is off by default, since the proposal then undoes the office's
	// revocations. See journal/checks-at-application.md.
	IgnoresRoleChanges bool `json:"ignores_role_changes,omitempty"`
}

// The flags of an encoded Proposal. Format 5 has only the first.
const (
	skipsHistoryCheckFlag = 1 << iota
	ignoresRoleChangesFlag
)

// ParameterValues maps JSON keys of Parameters to their values.
type ParameterValues map[string]json.RawMessage

// ListValues returns the value of each key that the encoding of p holds.
func (p *Parameters) ListValues() (values ParameterValues) {
	encoded, _ := json.Marshal(p) // Parameters has no field that can fail.
	_ = json.Unmarshal(encoded, &values)
	return values
}

// MemberUpdate sets the fields of a member that are not zero in it.
type MemberUpdate struct {
	Name          string `json:"name"`
	Stake         uint64 `json:"stake,omitempty"`
	Address       string `json:"address,omitempty"`
	HasSlowUplink *bool  `json:"slow_uplink,omitempty"`
}

// Append appends the binary form.
func (u MemberUpdate) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(wire.AppendSized(buffer, []byte(u.Name)), u.Stake)
	buffer = wire.AppendBool(wire.AppendSized(buffer, []byte(u.Address)), u.HasSlowUplink != nil)
	if u.HasSlowUplink != nil {
		buffer = wire.AppendBool(buffer, *u.HasSlowUplink)
	}
	return buffer
}

func readMemberUpdate(reader *wire.Reader) MemberUpdate {
	update := MemberUpdate{Name: readName(reader), Stake: reader.Uvarint(), Address: string(reader.Sized(maxAddressSize))}
	if reader.Bool() {
		update.HasSlowUplink = new(reader.Bool())
	}
	return update
}

// Append appends the binary form.
func (p *Proposal) Append(buffer []byte) []byte {
	buffer = wire.AppendList(wire.AppendList(appendNames(buffer, p.Remove), p.Add), p.Updates)
	var parameters *ParameterValues
	if len(p.Parameters) > 0 {
		parameters = &p.Parameters
	}
	var flags byte
	if p.SkipsHistoryCheck {
		flags |= skipsHistoryCheckFlag
	}
	if p.IgnoresRoleChanges {
		flags |= ignoresRoleChangesFlag
	}
	buffer = append(appendSetting(appendSetting(buffer, parameters), p.Roles), flags)
	if buffer = wire.AppendBool(buffer, p.Upgrade != nil); p.Upgrade != nil {
		buffer = p.Upgrade.Append(buffer)
	}
	return buffer
}

// ReadProposal reads a Proposal.
func ReadProposal(reader *wire.Reader) *Proposal {
	p := &Proposal{
		Remove: wire.ReadList(reader, maxChangeEntries, readName), Add: wire.ReadList(reader, maxChangeEntries, ReadMember),
		Updates: wire.ReadList(reader, maxChangeEntries, readMemberUpdate),
	}
	if parameters := readSetting[ParameterValues](reader); parameters != nil {
		if p.Parameters = *parameters; len(p.Parameters) == 0 {
			reader.Fail("proposal has an empty parameter object")
		}
	}
	p.Roles = readSetting[Roles](reader)
	flags := reader.Bounded(skipsHistoryCheckFlag | ignoresRoleChangesFlag)
	p.SkipsHistoryCheck, p.IgnoresRoleChanges = flags&skipsHistoryCheckFlag != 0, flags&ignoresRoleChangesFlag != 0
	if reader.Bool() {
		p.Upgrade = new(ReadUpgrade(reader))
	}
	return p
}

// BuildChange returns the change that carries out p in roster. Roster.Apply validates it.
func (p *Proposal) BuildChange(roster *Roster) (RosterChange, error) {
	change := RosterChange{Epoch: roster.Epoch, Remove: p.Remove, Upsert: slices.Clone(p.Add), Roles: p.Roles, Upgrade: p.Upgrade}
	for index, member := range p.Add {
		if FindMember(p.Add, member.Name) != index {
			return change, fmt.Errorf("validator %q has two descriptors", member.Name)
		}
	}
	for _, update := range p.Updates {
		if FindMember(change.Upsert, update.Name) < 0 {
			index := FindMember(roster.Members, update.Name)
			if index < 0 || update.Name == "" {
				return change, fmt.Errorf("validator %q is not a member", update.Name)
			} else if slices.Contains(p.Remove, update.Name) {
				return change, fmt.Errorf("validator %q is removed, so it cannot be updated", update.Name)
			}
			change.Upsert = append(change.Upsert, roster.Members[index])
		}
		update.applyTo(&change.Upsert[FindMember(change.Upsert, update.Name)])
	}
	if len(p.Parameters) == 0 {
		return change, nil
	}
	change.Parameters = new(*roster.Parameters)
	encoded, err := json.Marshal(p.Parameters)
	if err == nil {
		err = decodeStrictJSON(encoded, change.Parameters)
	}
	if err != nil {
		return change, fmt.Errorf("parameters: %w", err)
	}
	return change, change.Parameters.CheckRetired(roster.Parameters)
}

func (u MemberUpdate) applyTo(member *Member) {
	if u.Stake != 0 {
		member.Stake = u.Stake
	}
	if u.Address != "" {
		member.Address = u.Address
	}
	if u.HasSlowUplink != nil {
		member.HasSlowUplink = *u.HasSlowUplink
	}
}

// ComputeRoster returns the change that carries out p in roster, and its result without the heights and key epochs that
// a block would give it. It does not verify proofs of possession.
func (p *Proposal) ComputeRoster(roster *Roster) (change RosterChange, next *Roster, err error) {
	if change, err = p.BuildChange(roster); err == nil {
		next, err = roster.Apply(change, 0, 0)
	}
	return change, next, err
}

// Validate returns an error unless p may be opened under roster. It leaves the proofs of possession to the approvers and
// to the block that applies p, since each faulty member could otherwise cost every proposer 64 pairings.
func (p *Proposal) Validate(roster *Roster) error {
	_, next, err := p.ComputeRoster(roster)
	if err != nil {
		return err
	}
	if _, err := wire.Decode(p.Append(nil), ReadProposal); err != nil {
		return err
	}
	// JSON decoding ignores the case of keys, and conflictsWith does not.
	before, after := roster.Parameters.ListValues(), next.Parameters.ListValues()
	for _, key := range slices.Sorted(maps.Keys(p.Parameters)) {
		if bytes.Equal(before[key], after[key]) {
			return fmt.Errorf("parameters: %s already has that value, or is misspelled", key)
		}
	}
	if slices.Equal(roster.Members, next.Members) && len(p.Parameters) == 0 && p.Roles == nil && p.Upgrade == nil {
		return errors.New("the proposal changes nothing")
	}
	if p.IgnoresRoleChanges && (p.Roles == nil || roster.Format < Format6) {
		return errors.New("only a proposal of role keys, in format 6 or later, can ignore the office's role changes")
	}
	if p.Roles != nil {
		return p.Roles.Validate()
	}
	return nil
}

// FindMember returns the index of the first member with name, or -1.
func FindMember(members []Member, name string) int {
	return slices.IndexFunc(members, func(member Member) bool { return member.Name == name })
}

// conflictsWith reports whether the roster change from before to after gives p another effect than its approvers saw:
// it changed a member, a key, a parameter, the role keys or the format that p names, or p would now give a further member a third of
// the stake. An address counts only if p sets it, or a member could void the approvals of its own removal.
func (p *Proposal) conflictsWith(before, after *Roster) bool {
	if p.Upgrade != nil {
		return p.Upgrade.Format <= after.Format
	}
	for _, update := range p.Updates {
		if update.Address != "" && after.Format >= Format6 && getAddress(before, update.Name) != getAddress(after, update.Name) {
			return true
		}
	}
	// Format 5 did not record whether the role keys or an address changed while p was open.
	setsAddress := slices.ContainsFunc(p.Updates, func(update MemberUpdate) bool { return update.Address != "" })
	if before.Format < Format6 && after.Format >= Format6 && (p.Roles != nil || setsAddress) {
		return true
	}
	if p.Roles != nil && before.RolesEpoch != after.RolesEpoch || !slices.Equal(p.listNamedMembers(before), p.listNamedMembers(after)) {
		return true
	}
	if len(p.Parameters) > 0 && before.Parameters != after.Parameters {
		oldValues, newValues := before.Parameters.ListValues(), after.Parameters.ListValues()
		for key := range p.Parameters {
			if !bytes.Equal(oldValues[key], newValues[key]) {
				return true
			}
		}
	}
	approved, existing := p.listBlockingMembers(before), new(Proposal).listBlockingMembers(after)
	return slices.ContainsFunc(p.listBlockingMembers(after), func(name string) bool {
		return !slices.Contains(approved, name) && !slices.Contains(existing, name)
	})
}

// getAddress returns the address of the member with name, or "".
func getAddress(roster *Roster, name string) string {
	if index := FindMember(roster.Members, name); index >= 0 {
		return roster.Members[index].Address
	}
	return ""
}

// listNamedMembers returns the members of roster with a name or a key that p holds, without the fields that may change
// while p is open.
func (p *Proposal) listNamedMembers(roster *Roster) (named []Member) {
	for _, member := range roster.Members {
		sharesIdentity := func(added Member) bool {
			return added.Name == member.Name || added.VoteKey == member.VoteKey || added.LinkKey == member.LinkKey || added.MixKey == member.MixKey
		}
		if slices.Contains(p.Remove, member.Name) || slices.ContainsFunc(p.Add, sharesIdentity) ||
			slices.ContainsFunc(p.Updates, func(update MemberUpdate) bool { return update.Name == member.Name }) {
			member.Address, member.Layer = "", 0
			named = append(named, member)
		}
	}
	return named
}

// listBlockingMembers returns the names that would each hold a third of the stake after p, in any order.
func (p *Proposal) listBlockingMembers(roster *Roster) (names []string) {
	stakes := make(map[string]uint64, len(roster.Members))
	for _, member := range roster.Members {
		if !slices.Contains(p.Remove, member.Name) {
			stakes[member.Name] = member.Stake
		}
	}
	for _, member := range p.Add {
		stakes[member.Name] = member.Stake
	}
	for _, update := range p.Updates {
		if update.Stake != 0 {
			stakes[update.Name] = update.Stake
		}
	}
	var total uint64
	for _, stake := range stakes {
		total += stake
	}
	for name, stake := range stakes {
		if 3*stake >= total {
			names = append(names, name)
		}
	}
	return names
}
