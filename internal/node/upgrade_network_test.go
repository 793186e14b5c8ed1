package node_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/release"
)

// emptyUpgrade names an empty file as its binary.
var emptyUpgrade = &chain.Upgrade{Version: "9", Format: chain.CurrentFormat + 1, Binaries: []chain.Hash{sha256.Sum256(nil)}}

// stageEmptyUpgrade stages and approves emptyUpgrade on a validator, and returns the path of the binary. A directory
// with the name of the active binary keeps the validator from leaving the test to run it.
func stageEmptyUpgrade(n *inprocess.Network, number uint32, index int) (path string) {
	directory, name := filepath.Join(n.Validators[index].Directory, release.Directory), fmt.Sprintf("format-%d-%s", emptyUpgrade.Format, emptyUpgrade.Binaries[0])
	path = filepath.Join(directory, "staged-"+name)
	n.RequireNoError(os.MkdirAll(filepath.Join(directory, name), 0o700))
	n.RequireNoError(os.WriteFile(path, nil, 0o600))
	n.ApproveProposal(number, index)
	return path
}

func waitForScheduledUpgrade(n *inprocess.Network) {
	for index := range n.Validators {
		expected := "upgrading"
		if index == len(n.Validators)-1 {
			expected = "upgrade required"
		}
		n.WaitForStatus(index, "the switch", func(status node.Status) bool { return strings.HasPrefix(status.Problem, expected) })
	}
}

func TestUpgradeWaitsUntilItsRunningApproversAreAQuorum(t *testing.T) {
	inprocess.Run(t, 6, func(t *testing.T, n *inprocess.Network) {
		number := n.OpenProposal(0, chain.Proposal{Upgrade: emptyUpgrade})
		for _, index := range []int{4, 3, 2, 1, 0} {
			if stageEmptyUpgrade(n, number, index); index == 4 {
				n.StopValidators(index)
			}
		}
		time.Sleep(30 * time.Second)
		if proposal := n.GetProposal(0, number); !strings.Contains(proposal.Problem, "stake 4 of 6") {
			t.Fatalf("proposal is %+v, expected it to wait for a voting quorum", proposal)
		}
		n.StartValidators(4)
		waitForScheduledUpgrade(n)
	})
}

func TestApproverWithoutItsBinaryDoesNotCountForAnUpgrade(t *testing.T) {
	for name, loseBinary := range map[string]func(path string) error{
		"deleted": os.Remove, "damaged": func(path string) error { return os.WriteFile(path, []byte{1}, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			inprocess.Run(t, 6, func(_ *testing.T, n *inprocess.Network) {
				number := n.OpenProposal(0, chain.Proposal{Upgrade: emptyUpgrade})
				n.RequireNoError(loseBinary(stageEmptyUpgrade(n, number, 4)))
				for index := range 4 {
					stageEmptyUpgrade(n, number, index)
				}
				n.WaitUntil("the withdrawal", func() bool { return slices.Contains(n.GetProposal(0, number).Missing, n.Genesis.Members[4].Name) })
				height := n.GetStatus(0).Height
				n.WaitForStatus(0, "further blocks", func(status node.Status) bool { return status.Height >= height+2 })
				stageEmptyUpgrade(n, number, 4)
				waitForScheduledUpgrade(n)
			})
		})
	}
}
