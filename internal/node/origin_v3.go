package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Releases up to 0.3.0 wrote no origin files, so only the times of their signing files show a restore. No tool can set a
// change time. A copy either sets the modification time, which then differs from it, or leaves both at the time of
// the copy, as it does the birth time of a new file. Origin files that an abandoned upgrade has left show no restore either,
// so replica.Config.HasRestoredFileTimes applies this check beside them.

// maxVoteDelay and two block intervals bound the time from the start of a block's slot to the votes for it and the next one.
const maxVoteDelay = 15 * time.Second

// hasRestoredSigningFile reports whether the signing files have times that the validator's own votes do not explain.
func hasRestoredSigningFile(directory string) bool {
	genesis, err := chain.LoadGenesis(filepath.Join(directory, GenesisFile))
	if err != nil {
		return false
	}
	lastSlot, lateCount := readLastSlot(directory), 0
	for _, name := range [...]string{signer.FileName + ".0", signer.FileName + ".1"} {
		path := filepath.Join(directory, DataDirectory, name)
		identity, identityErr := readFileIdentity(path)
		modifiedAt, changedAt, err := readFileTimes(path)
		switch {
		case identityErr != nil || err != nil:
		case !modifiedAt.Equal(changedAt) || identity.BirthTime > genesis.GetSlotStart(lastSlot).UnixNano():
			return true
		case changedAt.After(genesis.GetSlotStart(lastSlot + 2).Add(maxVoteDelay)):
			lateCount++
		}
	}
	// Each start rewrites the newer file, and only a vote rewrites the older one.
	return lateCount == 2 || hasOverwrittenKeyFile(directory, genesis.GetSlotStart(lastSlot)) || hasOverwrittenEmptyLog(directory)
}

// maxFileCreationTime bounds the time from the birth of a small file to its last write.
const maxFileCreationTime = time.Minute

// hasOverwrittenKeyFile reports whether identityFile was written after lastSlotStart or long after its birth. No validator
// does that. A backup that is refreshed in place does, and its signing files then have the times of a vote.
func hasOverwrittenKeyFile(directory string, lastSlotStart time.Time) bool {
	path := filepath.Join(directory, KeysDirectory, identityFile)
	modifiedAt, _, err := readFileTimes(path)
	return err == nil && modifiedAt.After(lastSlotStart) || isModifiedAfterBirth(path, maxFileCreationTime)
}

// maxEmptyFileCreationTime bounds the difference between the birth and modification times of a file that was never written.
const maxEmptyFileCreationTime = time.Second

// hasOverwrittenEmptyLog reports whether an empty log was modified after its birth. Each start of every release replaces
// these logs by new files, and only appends to them. A backup of DataDirectory that is refreshed in place truncates them.
func hasOverwrittenEmptyLog(directory string) bool {
	return slices.ContainsFunc([]string{"evidence.log", "transitions.log"}, func(name string) bool {
		path := filepath.Join(directory, DataDirectory, name)
		return isEmptyFile(path) && isModifiedAfterBirth(path, maxEmptyFileCreationTime)
	})
}

// isModifiedAfterBirth reports whether the file at path was modified over maxDelay after a known birth time.
func isModifiedAfterBirth(path string, maxDelay time.Duration) bool {
	identity, identityErr := readFileIdentity(path)
	modifiedAt, _, err := readFileTimes(path)
	return identityErr == nil && err == nil && identity.BirthTime > 0 && modifiedAt.Sub(time.Unix(0, identity.BirthTime)) > maxDelay
}

// persistLogOverwrite must precede replica.Open, which replaces the logs. If hasOverwrittenEmptyLog holds, it durably gives
// the signing files a new change time, so that hasRestoredSigningFile holds at each start until the next vote.
func persistLogOverwrite(directory string) error {
	if !hasOverwrittenEmptyLog(directory) {
		return nil
	}
	for _, name := range [...]string{signer.FileName + ".0", signer.FileName + ".1"} {
		file, err := os.Open(filepath.Join(directory, DataDirectory, name))
		if err == nil {
			err = errors.Join(file.Chmod(0o600), file.Sync(), file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("mark %s as restored: %w", name, err)
		}
	}
	return nil
}

// readLastSlot returns the slot of the last stored block, or 0 if there is no readable one.
func readLastSlot(directory string) uint64 {
	data, err := vfs.OpenOS(filepath.Join(directory, DataDirectory))
	if err != nil {
		return 0
	}
	blocks, err := store.OpenBlockLogReadOnly(data)
	if err != nil {
		return 0
	}
	defer blocks.Close()
	record, _ := blocks.Read(blocks.GetLastHeight()) // A missing record fails to decode.
	proof, err := wire.Decode(record.Proof, chain.ReadBlockProof)
	if err != nil {
		return 0
	}
	return proof.Header.Slot
}

// lacksOriginFiles reports whether directory is as an earlier release has left it. It must stay so while its operator may
// go back to that release, which would not replace originMarkerFile and so hide a later restore.
func lacksOriginFiles(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, originFile))
	return errors.Is(err, fs.ErrNotExist)
}

// isEarlierDirectory reports whether the directory still gets no origin files. It runs on the replica's goroutine.
func (n *Node) isEarlierDirectory() bool {
	return n.chainState.Load().Directory.Roster.Format < chain.CurrentFormat && lacksOriginFiles(n.directory)
}

// adoptEarlierDirectory follows the approval of the upgrade, which is final, and whose votes change the times of the
// signing files. It gives the directory its origin files, unless that is a copy or stale.
func (n *Node) adoptEarlierDirectory() error {
	status := n.replica.GetStatus()
	if !n.isEarlierDirectory() || n.isCopy && status.Disk != protocol.DiskTrusted.String() || status.Disk == protocol.DiskStale.String() {
		return nil
	}
	return recordOrigin(n.directory, status.SigningHeight)
}
