package operator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
)

func TestRestoredFilesOfAllValidatorsCertifyNothingWithoutTheirOperators(t *testing.T) {
	inprocess.RunOnDisk(t, 3, func(t *testing.T, n *inprocess.Network) {
		n.WaitForStatus(0, "a block", func(status node.Status) bool { return status.Height > 0 })
		time.Sleep(time.Second)
		height := n.GetStatus(0).Height
		n.StopValidators(0, 1, 2)
		for _, validator := range n.Validators {
			data, backup := validator.GetDataDirectory(), filepath.Join(t.TempDir(), "backup")
			n.RequireNoError(os.Rename(data, backup))
			n.RequireNoError(os.CopyFS(data, os.DirFS(backup)))
		}
		n.StartValidators(0, 1, 2)
		time.Sleep(time.Minute)
		if status := n.GetStatus(0); status.Height != height || status.Serving {
			t.Fatalf("height went from %d to %d, and Serving is %v", height, status.Height, status.Serving)
		}
		for index := range n.Validators {
			admin := n.GetAdmin(index)
			requireError(t, admin.ApproveRestart(t.Context(), height+1), "is a copy")
			admin.AttestsDisk = true
			n.RequireNoError(admin.ApproveRestart(t.Context(), height+1))
		}
		n.WaitForStatus(0, "the restart", func(status node.Status) bool { return status.Height > height+1 })
		n.StopValidators(0, 1, 2)
		n.StartValidators(0, 1, 2)
		n.WaitForStatus(0, "blocks without an approval", func(status node.Status) bool { return status.Height > height+3 })
	})
}

func TestRemovedValidatorLearnsOfItsRemovalAndWaitsForTheHandover(t *testing.T) {
	inprocess.RunOnDisk(t, 4, func(t *testing.T, n *inprocess.Network) {
		n.SetIsolated(3, true)
		n.ChangeRoster(chain.Proposal{Remove: []string{n.Genesis.Members[3].Name}, SkipsHistoryCheck: true}, 0, 1, 2)
		n.SetIsolated(3, false)
		n.WaitForStatus(3, "its removal", func(status node.Status) bool { return status.Removed })
		if latest, err := n.GetAdmin(3).GetRoster(t.Context()); err != nil || latest.Epoch != 1 {
			t.Fatalf("roster of the removed validator is %+v; error %v", latest, err)
		}
		n.SetIsolated(3, true)
		n.StopValidators(3)
		n.StartValidators(3)
		time.Sleep(time.Minute)
		if status := n.GetStatus(3); status.MayStop() {
			t.Fatal("it may stop, although no member has confirmed the change to this process")
		}
		n.SetIsolated(3, false)
		n.WaitForStatus(3, "the handover", func(status node.Status) bool { return status.MayStop() })
	})
}

func TestStatusOfAValidatorWithOtherKeysIsRefused(t *testing.T) {
	inprocess.RunOnDisk(t, 3, func(t *testing.T, n *inprocess.Network) {
		directory := t.TempDir()
		_, err := node.InitDirectory(directory, node.InitOptions{Name: "new", Address: "127.0.0.1:1", Stake: 1})
		n.RequireNoError(err)
		config, err := node.LoadConfig(n.Validators[0].Directory)
		n.RequireNoError(err)
		n.RequireNoError(config.Save(directory))
		admin, err := operator.NewAdmin(directory)
		n.RequireNoError(err)
		admin.Client = n.HTTPClient
		_, err = admin.GetStatus(t.Context())
		requireError(t, err, "has other keys")
	})
}
