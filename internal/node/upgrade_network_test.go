package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/release"
)

func TestUpgradeWaitsUntilItsRunningApproversAreAQuorum(t *testing.T) {
	inprocess.Run(t, 6, func(t *testing.T, n *inprocess.Network) {
		upgrade := &chain.Upgrade{Version: "9", Format: chain.CurrentFormat + 1, Binaries: []chain.Hash{{1}}}
		number, err := n.GetAdmin(0).Propose(t.Context(), chain.Proposal{Upgrade: upgrade})
		n.RequireNoError(err)
		for _, index := range []int{4, 3, 2, 1, 0} {
			// The file is damaged, so no validator leaves the test to run it.
			directory := filepath.Join(n.Validators[index].Directory, release.Directory)
			n.RequireNoError(os.Mkdir(directory, 0o700))
			n.RequireNoError(os.WriteFile(filepath.Join(directory, fmt.Sprintf("staged-format-%d-%s", upgrade.Format, upgrade.Binaries[0])), nil, 0o600))
			if n.RequireNoError(n.GetAdmin(index).Approve(t.Context(), number)); index == 4 {
				n.StopValidators(index)
			}
		}
		time.Sleep(30 * time.Second)
		if proposal, err := n.GetAdmin(0).GetProposal(t.Context(), number); err != nil || !strings.Contains(proposal.Problem, "stake 4 of 6") {
			t.Fatalf("proposal is %+v, error %v; expected it to wait for a voting quorum", proposal, err)
		}
		n.StartValidators(4)
		for index := range n.Validators {
			n.WaitForStatus(index, "the advice to stage", func(status node.Status) bool { return strings.HasPrefix(status.Problem, "upgrade required") })
		}
	})
}
