package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// The candidate log makes a block durable before a vote for it. Without it, a power loss on every validator could
// leave a certified block, and the locks on it, with no copy of its transactions.
//
// A descriptor holds the header, extension, actions and a list of chunks, each inline (key 0) or under its own key. This
// version writes the body as one inline chunk.
//
// The log and its blocks stay in memory, and a halt can have any number of rounds. So a block that is only prevoted, from
// round firstSynchronizedRound on, has a file of its own, which is read once a certificate names the block.
const (
	candidatePrefix = "candidates-"
	candidateSuffix = ".log"
	// descriptorKeyFlag separates descriptors from chunks.
	descriptorKeyFlag = 1 << 63
	// maxRestoredPrevotedCount files of prevoted blocks are read at the start, for the peers that request them.
	maxRestoredPrevotedCount = 2
)

// candidateSet holds the valid blocks of one height.
type candidateSet struct {
	scope
	blocks map[chain.Hash]*block
	log    *store.KeyedLog
	// fileNames includes the name of each file of a prevoted block.
	fileNames []string
}

func (s *candidateSet) get(hash chain.Hash) *block { return s.blocks[hash] }

func (s *candidateSet) add(b *block, round tendermint.Round) (hash chain.Hash, isNew bool) {
	if hash = b.Header.Hash(); s.blocks[hash] != nil {
		return hash, false
	}
	s.blocks[hash], b.addedInRound = b, round
	s.emit(blockAdded)
	s.announceExecution(b)
	return hash, true
}

// discardBlocks discards and returns the blocks added before round, except the stored ones and those in retained.
func (s *candidateSet) discardBlocks(round tendermint.Round, retained ...chain.Hash) (discarded []chain.Hash) {
	for hash, b := range s.blocks {
		if b.addedInRound < round && !b.isStored && !slices.Contains(retained, hash) {
			delete(s.blocks, hash)
			discarded = append(discarded, hash)
		}
	}
	return discarded
}

func (s *candidateSet) getLogName() string {
	return candidatePrefix + strconv.FormatUint(s.height, 10) + candidateSuffix
}

// openLog reports whether the log is open, which it is unless the replica has failed.
func (s *candidateSet) openLog() bool {
	if s.log == nil && s.err == nil {
		log, err := store.OpenKeyedLog(s.config.FS, s.getLogName())
		if !s.recordError(err) {
			s.log = log
		}
	}
	return s.log != nil
}

func (s *candidateSet) closeLog() (err error) {
	if s.log != nil {
		s.log, err = nil, s.log.Close()
	}
	return err
}

// removeOlderLogs removes the logs up to the last block, which must be durable.
func (s *candidateSet) removeOlderLogs() {
	if s.err != nil {
		return
	}
	names, err := s.config.FS.ListFiles()
	s.recordError(err)
	for _, name := range names {
		digits, isCandidate := strings.CutPrefix(name, candidatePrefix)
		digits, _, _ = strings.Cut(digits, ".")
		if height, err := strconv.ParseUint(digits, 10, 64); isCandidate && err == nil && height <= s.proof.Header.Height && s.err == nil {
			s.recordError(s.config.FS.Remove(name))
		}
	}
}

func (s *candidateSet) storeBlock(b *block) {
	if !b.isStored && s.openLog() {
		b.isStored = !s.recordError(s.log.Put(s.findUnusedKey(), encodeDescriptor(b)...))
	}
}

func encodeDescriptor(b *block) (parts [][]byte) {
	prefix := append(b.Actions.Append(b.Extension.Append(b.Header.Append(nil))), 1, 0)
	return [][]byte{binary.AppendUvarint(prefix, uint64(len(b.Execution.Body))), b.Execution.Body}
}

func (s *candidateSet) getPrevotedName(hash chain.Hash) string {
	return fmt.Sprintf("%s%d.%s.bin", candidatePrefix, s.height, hash)
}

// storePrevoted makes b durable, for which this validator or a quorum prevotes. round is the current one.
func (s *candidateSet) storePrevoted(b *block, round tendermint.Round) {
	if round < firstSynchronizedRound {
		s.storeBlock(b)
	} else if name := s.getPrevotedName(b.Header.Hash()); !b.isStored && !slices.Contains(s.fileNames, name) {
		s.recordError(vfs.WriteFileAtomic(s.config.FS, name, encodeDescriptor(b)...))
		s.fileNames = append(s.fileNames, name)
	}
}

// loadPrevoted returns the block of hash if it has an intact file of its own, or nil.
func (s *candidateSet) loadPrevoted(hash chain.Hash) (b *block) {
	index := slices.Index(s.fileNames, s.getPrevotedName(hash))
	if index < 0 {
		return nil
	}
	descriptor, err := vfs.ReadFile(s.config.FS, s.fileNames[index])
	if err == nil {
		b, err = s.loadBlock(descriptor)
	}
	if err != nil || b.Header.Hash() != hash {
		s.logger.Warn("stored candidate block is unusable", "file", s.fileNames[index], "error", err)
		s.fileNames = slices.Delete(s.fileNames, index, index+1)
		return nil
	}
	return b
}

// findUnusedKey returns a key for a descriptor. A proposer could make keys collide if they depended on the block.
func (s *candidateSet) findUnusedKey() uint64 {
	key, used := uint64(descriptorKeyFlag), s.log.ListKeys()
	for slices.Contains(used, key) {
		key++
	}
	return key
}

// restoreBlocks passes each stored block to add, whatever the signing state holds, because the copy on a locked peer
// may be damaged.
func (s *candidateSet) restoreBlocks(add func(*block)) {
	names, err := s.config.FS.ListFiles()
	s.fileNames = slices.Clone(names)
	for _, name := range names {
		var hash chain.Hash
		if parts := strings.Split(name, "."); len(parts) == 3 && len(s.blocks) < maxRestoredPrevotedCount && hash.UnmarshalText([]byte(parts[1])) == nil {
			if b := s.loadPrevoted(hash); b != nil {
				add(b)
			}
		}
	}
	if s.recordError(err) || !slices.Contains(names, s.getLogName()) || !s.openLog() {
		return
	}
	for _, key := range s.log.ListKeys() {
		if key&descriptorKeyFlag == 0 {
			continue
		}
		descriptor, _ := s.log.Get(key)
		if b, err := s.loadBlock(descriptor); err == nil {
			add(b)
		} else {
			s.logger.Warn("stored candidate block is unusable", "height", s.height, "error", err)
		}
	}
}

func (s *candidateSet) loadBlock(descriptor []byte) (*block, error) {
	reader := wire.NewReader(descriptor)
	header, extension, actions := chain.ReadHeader(reader), chain.ReadHeaderExtension(reader), chain.ReadActions(reader)
	chunks := wire.ReadList(reader, len(descriptor), func(reader *wire.Reader) []byte {
		if chunkKey := reader.Uvarint(); chunkKey != 0 && s.log != nil {
			data, _ := s.log.Get(chunkKey)
			return data
		}
		return reader.Sized(len(descriptor))
	})
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	execution, err := s.executeStored(slices.Concat(chunks...), extension.BodyHash)
	if err != nil {
		return nil, err
	}
	b, err := s.buildBlock(execution, actions, extension.Proposer, extension.Round)
	if err != nil {
		return nil, err
	}
	if !b.MatchHeader(header) {
		return nil, fmt.Errorf("stored chunks do not give block %s", header.Hash())
	}
	b.isStored = true
	return b, nil
}
