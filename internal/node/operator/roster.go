package operator

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
)

// Approval is one operator's signature of a roster change.
type Approval struct {
	VoteKey   chain.VoteKey   `json:"vote_key"`
	Signature chain.Signature `json:"signature"`
}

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

// DescribeChange validates change and returns its whole effect, one line per member.
func DescribeChange(roster *chain.Roster, change chain.RosterChange) (string, error) {
	next, err := roster.Apply(change, 0, 0)
	if err == nil {
		err = chain.VerifyPossessions(new(bls.Scheme), change.Upsert)
	}
	if err == nil && change.Roles != nil {
		err = checkRoles(*change.Roles)
	}
	if err != nil {
		return "", err
	}
	var text strings.Builder
	for id, after := range next.Members {
		var before chain.Member
		if id < len(roster.Members) {
			before = roster.Members[id]
		}
		if before == after {
			continue
		}
		for index, member := range []chain.Member{before, after} {
			if member.Stake > 0 {
				fmt.Fprintf(&text, "%c %s: layer %d, stake %d, address %q, keys %x %x %x%s\n", "-+"[index],
					member.Name, member.Layer, member.Stake, member.Address,
					member.VoteKey[:8], member.LinkKey[:8], member.MixKey[:8], describeUplink(member))
			}
		}
	}
	fmt.Fprintf(&text, "total stake: %d -> %d\n", roster.TotalStake(), next.TotalStake())
	return text.String() + describeProtocolChange(roster, next), nil
}

func describeUplink(member chain.Member) string {
	if member.HasSlowUplink {
		return ", slow uplink"
	}
	return ""
}

// CertifyChange aggregates approvals, and fails unless they hold more than two-thirds of the stake.
func CertifyChange(chainID chain.Hash, roster *chain.Roster, change chain.RosterChange, approvals []Approval) (chain.CertifiedChange, error) {
	scheme, message, certified := new(bls.Scheme), change.SignBytes(chainID), chain.CertifiedChange{Change: change}
	var signatures []chain.Signature
	for index, approval := range approvals {
		id, found := roster.FindVoteKey(approval.VoteKey)
		if !found || !roster.VerifySignature(scheme, id, message, approval.Signature) {
			return certified, fmt.Errorf("approval %d is not a member's signature of this change", index+1)
		}
		if !certified.Signers.Has(id) {
			certified.Signers.Set(id)
			signatures = append(signatures, approval.Signature)
		}
	}
	var err error
	if certified.Signature, err = scheme.Aggregate(signatures); err != nil {
		return certified, err
	}
	return certified, roster.VerifyQuorum(scheme, certified.Signers, message, certified.Signature)
}
