package store

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func TestVerifyFilesNamesEachDamagedFile(t *testing.T) {
	memory, value := vfs.NewMemory(), []byte("value")
	_, snapshotError := WriteSnapshot(memory, 7, func(writer io.Writer) error {
		_, err := writer.Write(value)
		return err
	})
	state, stateError := OpenStateFile(memory, "signing")
	log, logError := OpenKeyedLog(memory, "transitions.log")
	requireNoError(t, errors.Join(snapshotError, stateError, logError))
	requireNoError(t, errors.Join(state.Save(value), log.Put(0, value), VerifyFiles(memory, func(string) {})))
	for _, name := range []string{formatHeightName(snapshotPrefix, 7, snapshotSuffix), "signing.1", "transitions.log"} {
		damaged, output := memory.Clone(), ""
		damaged.FlipBit(name, 8*frameHeaderSize)
		requireErrorIs(t, VerifyFiles(damaged, func(line string) { output += line + "\n" }), ErrCorrupt)
		if !strings.Contains(output, name+": damaged") || strings.Count(output, ": intact") != 2 || !strings.Contains(output, "signing.0: empty") {
			t.Errorf("damage to %s gives:\n%s", name, output)
		}
	}
}

func TestVerifyFilesReportsALostHalfOfAStateFile(t *testing.T) {
	memory := vfs.NewMemory()
	state, err := OpenStateFile(memory, "signing")
	requireNoError(t, err)
	requireNoError(t, errors.Join(state.Save([]byte{1}), state.Save([]byte{2}), state.Save([]byte{3}), VerifyFiles(memory, func(string) {})))
	for _, name := range []string{"signing.0", "signing.1"} {
		emptied, removed := memory.Clone(), memory.Clone()
		requireNoError(t, errors.Join(vfs.WriteFileAtomic(emptied, name), removed.Remove(name)))
		requireErrorIs(t, VerifyFiles(emptied, func(string) {}), ErrCorrupt)
		requireErrorIs(t, VerifyFiles(removed, func(string) {}), ErrCorrupt)
	}
}

func TestVerifyStateExistsRequiresASavedValue(t *testing.T) {
	memory := vfs.NewMemory()
	requireErrorIs(t, VerifyStateExists(memory, "signing"), ErrCorrupt)
	state, err := OpenStateFile(memory, "signing")
	requireNoError(t, err)
	requireErrorIs(t, VerifyStateExists(memory, "signing"), ErrCorrupt)
	requireNoError(t, errors.Join(state.Save([]byte{1}), VerifyStateExists(memory, "signing")))
}
