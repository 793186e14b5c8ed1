package operator

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/node/rostertext"
)

// ProposalOptions are an operator's choices for a proposal. The maps have members' names as keys.
type ProposalOptions struct {
	// Add holds a join code, or the path of a descriptor, for each validator to add or replace.
	Add, Remove []string
	Stakes      map[string]uint64
	Addresses   map[string]string
	SlowUplinks map[string]bool
	// ParametersPath names a JSON object that overrides keys of the current parameters, and RolesPath one with
	// all role keys. Either may be empty.
	ParametersPath, RolesPath             string
	SkipsHistoryCheck, IgnoresRoleChanges bool
}

// BuildProposal returns the proposal that options describe, if it is valid in roster.
func BuildProposal(ctx context.Context, roster *chain.Roster, options ProposalOptions) (proposal chain.Proposal, err error) {
	proposal = chain.Proposal{Remove: options.Remove, SkipsHistoryCheck: options.SkipsHistoryCheck, IgnoresRoleChanges: options.IgnoresRoleChanges}
	for _, source := range options.Add {
		member, err := loadCandidate(ctx, source)
		if err != nil {
			return proposal, err
		}
		proposal.Add = append(proposal.Add, member)
	}
	proposal.Updates, err = listUpdates(options)
	if options.ParametersPath != "" && err == nil {
		proposal.Parameters, err = readChangedParameters(options.ParametersPath, roster.Parameters)
	}
	if options.RolesPath != "" && err == nil {
		proposal.Roles = new(chain.Roles)
		err = ReadJSONInto(options.RolesPath, proposal.Roles)
	}
	if err != nil {
		return proposal, err
	}
	return proposal, cmp.Or(proposal.Validate(roster), chain.VerifyPossessions(new(bls.Scheme), proposal.Add))
}

func loadCandidate(ctx context.Context, source string) (chain.Member, error) {
	if address, isCode := rostertext.ParseJoinCode(source); isCode {
		return fetchDescriptor(ctx, address, source)
	}
	return ReadJSON[chain.Member](source)
}

func listUpdates(options ProposalOptions) (updates []chain.MemberUpdate, err error) {
	names := slices.Concat(slices.Collect(maps.Keys(options.Stakes)), slices.Collect(maps.Keys(options.Addresses)), slices.Collect(maps.Keys(options.SlowUplinks)))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		stake, hasStake := options.Stakes[name]
		address, hasAddress := options.Addresses[name]
		if hasStake && stake == 0 || hasAddress && address == "" {
			return nil, fmt.Errorf("validator %s: the stake must not be 0, and the address not empty", name)
		}
		update := chain.MemberUpdate{Name: name, Stake: stake, Address: address}
		if isSlow, found := options.SlowUplinks[name]; found {
			update.HasSlowUplink = &isSlow
		}
		updates = append(updates, update)
	}
	return updates, nil
}

// readChangedParameters returns the values in the file at path that differ from current.
func readChangedParameters(path string, current *chain.Parameters) (chain.ParameterValues, error) {
	next := *current
	if err := ReadJSONInto(path, &next); err != nil {
		return nil, err
	}
	oldValues, changed := current.ListValues(), next.ListValues()
	// The encoding omits some parameters at their zero value.
	written, err := ReadJSON[chain.ParameterValues](path)
	for key, oldValue := range oldValues {
		if newValue, found := changed[key]; !found {
			changed[key] = written[key]
		} else if bytes.Equal(oldValue, newValue) {
			delete(changed, key)
		}
	}
	return changed, err
}
