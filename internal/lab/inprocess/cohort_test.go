package inprocess

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
)

func TestSplitAndMergeOfCohortsKeepEachPhonesRateAndLoseNoPacket(t *testing.T) {
	t.Parallel()
	Run(t, 6, func(t *testing.T, n *Network) {
		phones := n.openPhones(40)
		for _, cohortCount := range []int{16, 2, 1} {
			parameters, number := n.Genesis.Parameters, n.OpenProposal(0, setParameter("cohort_count", cohortCount))
			n.ApproveProposal(number, n.listValidators()...) // The change is in the next block.
			time.Sleep(5*time.Second - n.getSlotOffset())
			startedAt, payloadCount := time.Now(), n.countPayloadFrames()
			for index, phone := range phones {
				_, err := phone.Pay(client.Order{
					Key:     fmt.Sprint(cohortCount),
					Outputs: []client.Output{{Recipient: client.AccountFromIndex(uint32(index + 1)), Amount: 1}},
				})
				n.RequireNoError(err)
			}
			n.WaitForProposalState(0, number, chain.ProposalApplied)
			for _, phone := range phones {
				n.WaitForConfirmation(phone, fmt.Sprint(cohortCount))
			}
			time.Sleep(time.Until(startedAt.Add(4 * parameters.BlockInterval)))
			// Each phone may also have sent one probe.
			if count := n.countPayloadFrames() - payloadCount; count < 4*len(phones) || count >= 5*len(phones) {
				t.Errorf("%d cohorts: %d phones sent %d packets in four slots", cohortCount, len(phones), count)
			}
			for index := range n.Validators {
				if status := n.GetStatus(index); status.Mix.DummyReplies > 0 || status.Drops["mix/wrong_cohort"]+status.Drops["mix/late_frame"] > 0 {
					t.Fatalf("%d cohorts: validator %d has %d dummy replies and the drops %v", cohortCount, index, status.Mix.DummyReplies, status.Drops)
				}
			}
			status := n.GetStatus(0)
			hasWarning := slices.ContainsFunc(status.ListReportRows(), func(row node.ReportRow) bool { return row.Label == "Cohorts" && row.Warning })
			if hasWarning != (cohortCount > 1) {
				t.Errorf("%d cohorts of %d phones: hasWarning is %t", cohortCount, len(phones), hasWarning)
			}
			n.sleepUntilSlot(1)
		}
	})
}

func (n *Network) countPayloadFrames() (count int) {
	for index := range n.Validators {
		count += int(n.GetStatus(index).Mix.PayloadFrames)
	}
	return count
}
