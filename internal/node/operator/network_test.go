package operator_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
)

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

func writeTemporaryFile(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "input.json")
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestInvalidChangesAreRefusedBeforeAnyoneSigns(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		roster, err := n.GetAdmin(0).GetRoster(t.Context())
		n.RequireNoError(err)
		for expected, options := range map[string]operator.ProposalOptions{
			"change is empty":         {},
			`"nobody" is not`:         {Stakes: map[string]uint64{"nobody": 2}},
			"has no validator":        {Remove: []string{"validator-000"}},
			"unknown field":           {ParametersPath: writeTemporaryFile(t, `{"colector_count": 0}`)},
			"max_block_bytes must":    {ParametersPath: writeTemporaryFile(t, `{"max_block_bytes": 1}`)},
			"fixed by genesis":        {ParametersPath: writeTemporaryFile(t, `{"block_interval_ns": 20000000000}`)},
			"two different approvers": {RolesPath: writeTemporaryFile(t, `{}`)},
		} {
			_, err := operator.BuildProposal(t.Context(), roster, options)
			requireError(t, err, expected)
		}
	})
}

func TestRunningValidatorsAndPhonesApplyAParameterChange(t *testing.T) {
	inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
		phone, admin := n.OpenPhone(0), n.GetAdmin(0)
		n.ConfirmPayment(phone, "before", 1, 10)
		roster, err := admin.GetRoster(t.Context())
		n.RequireNoError(err)
		proposal, err := operator.BuildProposal(t.Context(), roster, operator.ProposalOptions{
			ParametersPath: writeTemporaryFile(t, `{"snapshot_blocks": 2, "mean_hop_delay_ns": 50000000, "unconfirmed_after_ns": 600000000000}`),
		})
		n.RequireNoError(err)
		change, _ := proposal.BuildChange(roster)
		number := n.OpenProposal(0, proposal)
		n.ApproveProposal(number, 0, 1)
		time.Sleep(time.Minute)
		if status := n.GetProposal(3, number); !status.IsOpen() || !strings.Contains(status.Effect, "snapshot_blocks: 60 -> 2\n") {
			t.Fatalf("with half of the stake the proposal is %+v", status)
		}
		n.ApproveProposal(number, 2)
		n.WaitForProposalState(0, number, chain.ProposalApplied)
		n.ConfirmPayment(phone, "after", 1, 10)
		n.ConfirmPayment(n.OpenPhone(2), "from genesis", 1, 10)
		if snapshots, _ := filepath.Glob(filepath.Join(n.Validators[3].GetDataDirectory(), "snapshot-*")); len(snapshots) == 0 {
			t.Fatal("validator 3 wrote no snapshot under the new snapshot_blocks")
		}

		n.StopValidators(1, 2, 3)
		_, err = phone.Pay(client.Order{Key: "halted", Outputs: []client.Output{{Recipient: client.AccountFromIndex(1), Amount: 10}}})
		n.RequireNoError(err)
		<-time.After(3 * roster.Parameters.UnconfirmedAfter)
		if payment, _ := phone.GetPayment("halted"); payment.Status == client.StatusUnconfirmed {
			t.Fatal("the phone uses the old unconfirmed_after_ns")
		}
		n.StartValidators(1, 2, 3)
		n.WaitForConfirmation(phone, "halted")
		if restored, err := n.GetAdmin(3).GetRoster(t.Context()); err != nil || *restored.Parameters != *change.Parameters {
			t.Fatalf("validator 3 restarted with the roster %+v; error %v", restored, err)
		}
	})
}

// wipeValidators returns once the wiped validators have fetched the chain again.
func wipeValidators(n *inprocess.Network, indexes ...int) {
	n.StopValidators(indexes...)
	for _, index := range indexes {
		n.RequireNoError(n.Validators[index].WipeData())
	}
	n.StartValidators(indexes...)
	for _, index := range indexes {
		n.WaitForStatus(index, "the halt", func(status node.Status) bool { return status.Replica.CaughtUp && status.IsHalted() })
	}
}

func TestRestartResumesANetworkThatLostHalfOfItsDisks(t *testing.T) {
	inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
		phone := n.OpenPhone(0)
		n.ConfirmPayment(phone, "before", 1, 10)
		wipeValidators(n, 2, 3)
		_, err := phone.Pay(client.Order{Key: "halted", Outputs: []client.Output{{Recipient: client.AccountFromIndex(1), Amount: 20}}})
		n.RequireNoError(err)
		if problem := n.GetStatus(2).Problem; !strings.Contains(problem, "mixledger restart") {
			t.Fatalf("problem of a wiped validator is %q", problem)
		}
		height := n.GetStatus(0).Replica.Height + 1
		requireError(t, n.GetAdmin(0).ApproveRestart(t.Context(), height+1), "next height is")

		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			"http://"+n.Validators[0].AdminAddress+"/restart", strings.NewReader("{}"))
		n.RequireNoError(err)
		response, err := n.HTTPClient.Do(request)
		n.RequireNoError(err)
		body, _ := io.ReadAll(response.Body)
		if n.RequireNoError(response.Body.Close()); !strings.Contains(string(body), "the admin token is missing") {
			t.Fatalf("an approval without the token returned %q", body)
		}

		// One intact validator is less than a third, so the wiped ones do not vote yet.
		for _, index := range []int{3, 2, 0, 0} {
			n.RequireNoError(n.GetAdmin(index).ApproveRestart(t.Context(), height))
		}
		time.Sleep(time.Minute)
		description, err := n.GetAdmin(1).DescribeRestart(t.Context())
		if !strings.Contains(description, "approved: stake 3 of 4") || n.GetStatus(0).Replica.Height >= height {
			t.Fatalf("description is %q; error %v", description, err)
		}
		n.RequireNoError(n.GetAdmin(1).ApproveRestart(t.Context(), height))
		n.WaitForConfirmation(phone, "halted")
		if balance := n.QueryBalance(n.OpenPhone(1)); balance != inprocess.OpeningBalance+30 {
			t.Fatalf("recipient's balance is %d after payments of 10 and 20", balance)
		}
		n.WaitForStatus(3, "all votes", func(status node.Status) bool { return status.Ready && status.VotingStake == 4 })
	})
}
