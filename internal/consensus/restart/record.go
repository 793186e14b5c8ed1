package restart

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	fileName   = "restart.bin"
	fileFormat = 1
)

// record is the content of fileName. Its zero value stands for a missing file.
type record struct {
	// The validator has promised to approve no other plan than that of restartBlock with an attempt up to this
	// one, during the halt at baseHeight.
	attempt      uint32
	restartBlock chain.Hash
	baseHeight   uint64
	votes        []chain.Vote // of all plans
}

// isNewerThan reports whether r was written after other. Attempts start again with each halt.
func (r record) isNewerThan(other record) bool {
	isSameHalt := max(r.baseHeight, other.baseHeight) < min(r.baseHeight, other.baseHeight)+maxPlanBlocks
	if !isSameHalt {
		return r.baseHeight > other.baseHeight
	}
	return cmp.Or(cmp.Compare(r.attempt, other.attempt), cmp.Compare(len(r.votes), len(other.votes))) > 0
}

func (r record) encode() []byte {
	content := append(binary.BigEndian.AppendUint32([]byte{fileFormat}, r.attempt), r.restartBlock[:]...)
	content = wire.AppendList(binary.BigEndian.AppendUint64(content, r.baseHeight), r.votes)
	checksum := chain.ComputeHash("restart approvals", content)
	return append(content, checksum[:]...)
}

func (r record) write(directory vfs.FS) error {
	return vfs.WriteFileAtomic(directory, fileName, r.encode())
}

func readRecord(directory vfs.FS) (r record, err error) {
	content, err := vfs.ReadFile(directory, fileName)
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, nil
	}
	if err != nil {
		return record{}, err
	}
	reader := wire.NewReader(content)
	reader.Uint8()
	r.attempt, r.restartBlock, r.baseHeight = reader.Uint32(), chain.ReadHash(reader), reader.Uint64()
	r.votes = wire.ReadList(reader, len(content), chain.ReadVote)
	if !slices.Equal(content, r.encode()) {
		return record{}, fmt.Errorf("%s in data/ or keys/ is corrupt or its format is not %d; delete both only if the restart is complete", fileName, fileFormat)
	}
	return r, nil
}

func removeRecord(directory vfs.FS) error {
	if err := directory.Remove(fileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return directory.SyncDirectory()
}
