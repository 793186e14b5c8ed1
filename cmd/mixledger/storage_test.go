package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func TestStorageVerifyRequiresBlocksOnlyAfterTheFirstOne(t *testing.T) {
	waiting, emptied := storageVerifyCommand{t.TempDir()}, storageVerifyCommand{t.TempDir()}
	if err := waiting.Run(t.Context()); err == nil {
		t.Error("an empty directory is accepted")
	}
	fs, openErr := vfs.OpenOS(waiting.Directory)
	copyErr := os.CopyFS(emptied.Directory, os.DirFS("../../test/fixtures/518807f/validator/data"))
	if err := errors.Join(openErr, copyErr, signer.Initialize(fs, chain.Hash{1}, chain.VoteKey{1})); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(waiting.Run(t.Context()), emptied.Run(t.Context())); err != nil {
		t.Errorf("intact directories give %v, expected nil", err)
	}
	if err := os.Remove(filepath.Join(emptied.Directory, "blocks-00000000000000000000.log")); err != nil {
		t.Fatal(err)
	}
	if err := emptied.Run(t.Context()); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a directory that has lost its blocks gives %v, expected ErrNotFound", err)
	}
}
