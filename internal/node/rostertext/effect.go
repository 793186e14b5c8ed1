package rostertext

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

const joinCodeHashSize = 16

// FormatJoinCode returns the code with which a candidate names its descriptor: its address, and a hash of the rest.
func FormatJoinCode(descriptor chain.Member) string {
	hash := chain.ComputeHash("join code", descriptor.Append(nil))
	return descriptor.Address + "/" + hex.EncodeToString(hash[:joinCodeHashSize])
}

// ParseJoinCode returns the address in code, if code has the form of FormatJoinCode.
func ParseJoinCode(code string) (address string, isCode bool) {
	address, hash, _ := strings.Cut(code, "/")
	decoded, err := hex.DecodeString(hash)
	return address, err == nil && len(decoded) == joinCodeHashSize && strings.Contains(address, ":")
}

// SummarizeProposal returns one line that names what proposal changes.
func SummarizeProposal(proposal *chain.Proposal) string {
	var parts []string
	addPart := func(verb string, objects []string) {
		if len(objects) > 0 {
			parts = append(parts, verb+" "+strings.Join(objects, ", "))
		}
	}
	var added, updated []string
	for _, member := range proposal.Add {
		added = append(added, member.Name)
	}
	for _, update := range proposal.Updates {
		updated = append(updated, update.Name)
	}
	addPart("remove", proposal.Remove)
	addPart("add", added)
	addPart("update", updated)
	addPart("set", slices.Sorted(maps.Keys(proposal.Parameters)))
	if proposal.Roles != nil {
		parts = append(parts, "replace all role keys")
	}
	if proposal.Upgrade != nil {
		parts = append(parts, "upgrade to version "+proposal.Upgrade.Version)
	}
	return strings.Join(parts, "; ")
}

// DescribeProposal returns the whole effect of proposal in roster, or an error if it cannot apply there.
func DescribeProposal(roster *chain.Roster, proposal *chain.Proposal) (string, error) {
	_, next, err := proposal.ComputeRoster(roster)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	if !slices.Equal(roster.Members, next.Members) {
		text.WriteString(describeMembers(roster, next) + describeShares(roster, next))
	}
	for _, member := range proposal.Add {
		fmt.Fprintf(&text, "join code of %s: %q\n", member.Name, FormatJoinCode(member))
	}
	if upgrade := proposal.Upgrade; upgrade != nil {
		fmt.Fprintf(&text, "version %s, format: %d -> %d\n", upgrade.Version, roster.Format, upgrade.Format)
		for _, hash := range upgrade.Binaries {
			fmt.Fprintf(&text, "binary with SHA-256 %s\n", hash)
		}
	}
	if proposal.SkipsHistoryCheck {
		text.WriteString("WARNING: members are removed even if they hold the last copies of old blocks\n")
	}
	if proposal.IgnoresRoleChanges {
		text.WriteString("WARNING: the role keys are replaced even if the office changes or revokes some meanwhile\n")
	}
	return text.String() + DescribeProtocolChange(roster, next), nil
}

// describeMembers returns a line for each member that leaves an ID, and one for each that takes it.
func describeMembers(roster, next *chain.Roster) string {
	var text strings.Builder
	for id, after := range next.Members {
		var before chain.Member
		if id < len(roster.Members) {
			before = roster.Members[id]
		}
		for index, member := range []chain.Member{before, after} {
			if member.Stake > 0 && before != after {
				fmt.Fprintf(&text, "%c %s: layer %d, stake %d, address %q, keys %x %x %x%s\n", "-+"[index],
					member.Name, member.Layer, member.Stake, member.Address,
					member.VoteKey[:8], member.LinkKey[:8], member.MixKey[:8], describeUplink(member))
			}
		}
	}
	return text.String()
}

// describeShares shows who gains by the change, in the votes and in each layer.
func describeShares(roster, next *chain.Roster) string {
	var text strings.Builder
	fmt.Fprintf(&text, "total stake: %d -> %d\n", roster.TotalStake(), next.TotalStake())
	if roster.TotalStake() != next.TotalStake() {
		fmt.Fprintf(&text, "a group with 30.0%% of the stake, whose stake stays, then has %.1f%%\n", 30*float64(roster.TotalStake())/float64(next.TotalStake()))
	}
	largest, count := findBlockingGroup(roster)
	nextLargest, nextCount := findBlockingGroup(next)
	fmt.Fprintf(&text, "largest share: %s %s -> %s %s\n", largest.Name, formatShare(roster, largest.Stake), nextLargest.Name, formatShare(next, nextLargest.Stake))
	fmt.Fprintf(&text, "fewest members with a third of the stake: %d -> %d\n", count, nextCount)
	for layer := chain.LayerEntry; layer <= chain.LayerExit; layer++ {
		fmt.Fprintf(&text, "members of layer %d: %d -> %d\n", layer, len(roster.Layer(layer)), len(next.Layer(layer)))
	}
	var stayingStake uint64
	for _, member := range next.Members {
		if _, found := roster.FindVoteKey(member.VoteKey); found {
			stayingStake += member.Stake
		}
	}
	if !next.IncludesHonest(stayingStake) {
		text.WriteString("WARNING: new members hold over two-thirds of the stake, so the change cannot apply; add or replace fewer at once\n")
	} else if !next.IsQuorum(stayingStake) {
		text.WriteString("WARNING: new members hold a third of the stake, so the change waits until they run, and blocks stop until they have caught up\n")
	}
	if nextCount == 1 {
		fmt.Fprintf(&text, "WARNING: %s alone could then halt the network\n", nextLargest.Name)
	}
	return text.String()
}

// findBlockingGroup returns the member with the most stake, and the size of the smallest group with a third of the stake.
func findBlockingGroup(roster *chain.Roster) (largest chain.Member, memberCount int) {
	members := slices.Clone(roster.Members)
	slices.SortStableFunc(members, func(a, b chain.Member) int { return cmp.Compare(b.Stake, a.Stake) })
	for stake := uint64(0); !roster.IncludesHonest(stake); memberCount++ {
		stake += members[memberCount].Stake
	}
	return members[0], memberCount
}

func formatShare(roster *chain.Roster, stake uint64) string {
	return fmt.Sprintf("%.1f%%", 100*float64(stake)/float64(roster.TotalStake()))
}

// FormatPeriod returns period in days, or in seconds if it is less than two days.
func FormatPeriod(period time.Duration) string {
	const day = 24 * time.Hour
	if period < 2*day {
		return period.Round(time.Second).String()
	}
	return fmt.Sprintf("%d days", period.Round(day)/day)
}
