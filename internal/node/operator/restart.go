package operator

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/rostertext"
)

// ApproveRestart has the validator stop its ordinary votes and vote for a restart at height.
func (a Admin) ApproveRestart(ctx context.Context, height uint64) error {
	if status, err := a.GetStatus(ctx); err != nil {
		return err
	} else if status.KeyErased {
		return fmt.Errorf("%w, so the validator of %s cannot approve a restart", node.ErrKeyErased, a.directory)
	}
	request := node.RestartRequest{Height: height, DiskIsCurrent: a.AttestsDisk, AbandonsOtherChain: a.AbandonsOtherChain}
	return a.call(ctx, http.MethodPost, "/restart", request, new(string))
}

// DescribeRestart returns the effect and the progress of a restart after the validator's last block.
func (a Admin) DescribeRestart(ctx context.Context) (string, error) {
	status, statusErr := a.GetStatus(ctx)
	roster, rosterErr := a.GetRoster(ctx)
	if err := cmp.Or(statusErr, rosterErr); err != nil {
		return "", err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "last saved block: %d\nrestart height: %d\n", status.Replica.Height, status.Replica.Height+1)
	if roster.RestartHeight > 0 {
		fmt.Fprintf(&text, "latest completed restart: block %d\n", roster.RestartHeight)
	}
	after := *roster
	after.Format, after.Parameters = chain.CurrentFormat, roster.Parameters.FitToBlockInterval()
	text.WriteString(rostertext.DescribeProtocolChange(roster, &after))
	fmt.Fprintf(&text, "this validator's disk: %s\n", status.Replica.Disk)
	if status.Replica.LacksIntactThird {
		text.WriteString("a restart cannot complete yet: over two-thirds of the stake is on lost disks or unconfirmed copies\n")
	}
	if status.Replica.Forked {
		text.WriteString("the chain has forked: approve only once the operators have agreed which chain holds the confirmed payments\n")
	}
	text.WriteString(describeDiskRisk(status.Replica))
	if resumption := status.Replica.Resumption; resumption != nil {
		fmt.Fprintf(&text, "not answered: %s\n", formatNames(roster, resumption.Missing))
		if resumption.RemainingWait > 0 {
			fmt.Fprintf(&text, "no approval is needed: the chain resumes by itself in %v\n", resumption.RemainingWait.Round(time.Second))
		}
	}
	fmt.Fprintf(&text, "approved: stake %d of %d, of which more than two-thirds are needed\nnot approved: %s\n",
		roster.SumStake(status.Replica.RestartApprovers), roster.TotalStake(), formatNames(roster, roster.Occupied().Subtract(status.Replica.RestartApprovers)))
	return text.String(), nil
}

func formatNames(roster *chain.Roster, members chain.Bitmap) string {
	var names []string
	for id := range members.Intersect(roster.Occupied()).All() {
		names = append(names, roster.Members[id].Name)
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}

// describeDiskRisk returns what the operator of an unchecked disk must know before an approval, or "".
func describeDiskRisk(status replica.Status) string {
	const advice = "  If it comes from a backup or a snapshot, do not approve: that can revert confirmed payments.\n" +
		"  Stop the validator, delete data/signing.0 and data/signing.1, and start it again.\n"
	switch {
	case status.DiskIsCopy:
		return "  The directory is a copy. If it was only moved, while stopped, and never restored, approve with --disk-is-current.\n" + advice
	case status.Disk == protocol.DiskUnchecked.String():
		return "  A missing member may know later blocks, so start every member if you can.\n" +
			"  Validators that lost their disks follow this one only if you approve with --disk-is-current.\n" + advice
	}
	return ""
}
