package replica

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// The candidate log makes a block durable before its precommit. Without it, a power loss on every validator could
// leave a certified block, and the locks on it, with no copy of its transactions. Parts are written as they arrive,
// so the write before the precommit holds only the last part and a descriptor that lists the others.
const (
	candidatePrefix = "candidates-"
	candidateSuffix = ".log"
	// descriptorKeyFlag separates descriptors, keyed by block hash, from parts, keyed by a counter.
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

// storePart writes a part ahead of its block. Later rounds skip this, which bounds the log while rounds fail.
func (r *Replica) storePart(round *roundState, p *part) {
	if round.number >= firstSynchronizedRound || !r.maySign() {
		return
	}
	log := r.openCandidateLog()
	if log == nil {
		return
	}
	key := uint64(1)
	for _, used := range log.ListKeys() {
		if used&descriptorKeyFlag == 0 {
			key = used + 1
		}
	}
	if !r.recordError(log.Put(key, p.transactions)) {
		p.key = key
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
	descriptor := binary.AppendUvarint(b.Actions.Append(b.Detail.Append(b.Header.Append(nil))), uint64(len(b.parts)))
	for _, p := range b.parts {
		if descriptor = binary.AppendUvarint(descriptor, p.key); p.key == 0 {
			descriptor = wire.AppendSized(descriptor, p.transactions)
		}
	}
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
	header, detail, actions := chain.ReadHeader(reader), chain.ReadDetail(reader), chain.ReadActions(reader)
	parts := wire.ReadList(reader, len(descriptor), func(reader *wire.Reader) *part {
		p := &part{key: reader.Uvarint()}
		if p.key == 0 {
			p.transactions = reader.Sized(len(descriptor))
		} else {
			p.transactions, _ = log.Get(p.key)
		}
		return p
	})
	err := reader.Finish()
	for _, p := range parts {
		if err == nil {
			p.batch, err = r.state.Check(p.transactions)
		}
	}
	if err != nil {
		return nil, err
	}
	b, err := r.executeParts(parts, actions, detail.Proposer, detail.Round)
	if err != nil {
		return nil, err
	}
	if !b.MatchHeader(header) {
		return nil, fmt.Errorf("stored parts do not give block %s", header.Hash())
	}
	b.isStored = true
	return b, nil
}
