package inprocess

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
)

func TestStartRemovesTheMixSeedOfAnInterruptedSave(t *testing.T) {
	RunStopped(t, 3, chain.GetDefaultParameters(""), func(t *testing.T, n *Network) {
		path := filepath.Join(n.Validators[0].Directory, node.KeysDirectory, ".mix.json.ABCDEFGH.tmp")
		n.RequireNoError(os.WriteFile(path, []byte("seed"), 0o600))
		n.StartValidators(0)
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("the temporary file remains: %v", err)
		}
	})
}
