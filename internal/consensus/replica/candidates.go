package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// The candidate log makes a block durable before its precommit. Without it, a power loss on every validator could
// leave a certified block, and the locks on it, with no copy of its transactions.
//
// A descriptor holds the header, extension, actions and a list of chunks, each inline (key 0) or under its own key. This
// version writes the body as one inline chunk. Format 1 wrote the proposer's transactions before their selection.
const (
	candidatePrefix = "candidates-"
	candidateSuffix = ".log"
	// descriptorKeyFlag separates descriptors, keyed by block hash, from chunks, keyed by a counter.
	descriptorKeyFlag = 1 << 63
)

func formatCandidateName(height uint64) string {
	return candidatePrefix + strconv.FormatUint(height, 10) + candidateSuffix
}

func computeDescriptorKey(hash chain.Hash) uint64 {
	return binary.BigEndian.Uint64(hash[:]) | descriptorKeyFlag
}

// openCandidateLog returns the current height's log, or nil after a fatal error.
func (r *Replica) openCandidateLog() *store.KeyedLog {
	h := r.current
	if h.candidateLog == nil && r.err == nil {
		log, err := store.OpenKeyedLog(r.config.FS, formatCandidateName(h.height))
		if !r.recordError(err) {
			h.candidateLog = log
		}
	}
	return h.candidateLog
}

func (r *Replica) closeCandidateLog(h *heightState) {
	if h.candidateLog != nil {
		r.recordError(h.candidateLog.Close())
		h.candidateLog = nil
	}
}

// removeCandidateLogs removes the logs up to the last block, which must be durable.
func (r *Replica) removeCandidateLogs() {
	if r.err != nil {
		return
	}
	names, err := r.config.FS.ListFiles()
	r.recordError(err)
	for _, name := range names {
		digits, isCandidate := strings.CutPrefix(name, candidatePrefix)
		digits, _, _ = strings.Cut(digits, ".")
		if height, err := strconv.ParseUint(digits, 10, 64); isCandidate && err == nil && height <= r.proof.Header.Height && r.err == nil {
			r.recordError(r.config.FS.Remove(name))
		}
	}
}

func (r *Replica) storeCandidate(b *block) {
	if b.isStored {
		return
	}
	log := r.openCandidateLog()
	if log == nil {
		return
	}
	descriptor := wire.AppendSized(append(b.Actions.Append(b.Extension.Append(b.Header.Append(nil))), 1, 0), b.Execution.Body)
	b.isStored = !r.recordError(log.Put(computeDescriptorKey(b.Header.Hash()), descriptor))
}

// restoreCandidates reloads the stored blocks and the lock's certificate. Blocks that this validator only prevoted
// matter too, because the copy on a locked peer may be damaged.
func (r *Replica) restoreCandidates() {
	if certificate := r.signer.GetRecord().LockCertificate; certificate != nil {
		r.addCertificate(certificate)
	}
	log := r.openCandidateLog()
	if log == nil {
		return
	}
	for _, key := range log.ListKeys() {
		if key&descriptorKeyFlag == 0 {
			continue
		}
		if b, err := r.loadCandidate(log, key); err == nil {
			r.addBlock(b)
		} else {
			r.logger.Warn("stored candidate block is unusable", "height", r.current.height, "error", err)
		}
	}
}

func (r *Replica) loadCandidate(log *store.KeyedLog, key uint64) (*block, error) {
	descriptor, _ := log.Get(key)
	reader := wire.NewReader(descriptor)
	header, extension, actions := chain.ReadHeader(reader), chain.ReadHeaderExtension(reader), chain.ReadActions(reader)
	chunks := wire.ReadList(reader, len(descriptor), func(reader *wire.Reader) []byte {
		if chunkKey := reader.Uvarint(); chunkKey != 0 {
			data, _ := log.Get(chunkKey)
			return data
		}
		return reader.Sized(len(descriptor))
	})
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	execution, err := r.executeStored(slices.Concat(chunks...))
	if err != nil {
		return nil, err
	}
	b, err := r.buildBlock(execution, actions, extension.Proposer, extension.Round)
	if err != nil {
		return nil, err
	}
	if !b.MatchHeader(header) {
		return nil, fmt.Errorf("stored chunks do not give block %s", header.Hash())
	}
	b.isStored = true
	return b, nil
}

func (r *Replica) executeStored(data []byte) (*ledgerstate.Execution, error) {
	if r.getRoster().Format != chain.Format1 {
		return r.state.ReplayStored(r.current.height, data)
	}
	batch, err := r.state.Check(data)
	if err != nil {
		return nil, err
	}
	return r.state.Execute(r.current.height, []*ledgerstate.Batch{batch}, r.parameters.MaxBlockBytes), nil
}
