package signer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	witnessFileName = "witnesses"
	// witnessSaveDelay keeps the fsync off the path of a vote. A height that ends sooner needs none.
	witnessSaveDelay = 750 * time.Millisecond
)

// WitnessFile keeps a Signer's witnesses of the height after the tip across restarts. No stored block proves those votes.
// It holds a list of member ID and certificate.
type WitnessFile struct {
	signer *Signer
	file   *store.StateFile
	saveAt time.Time // zero while nothing is unsaved
}

type memberWitness struct {
	id          chain.ValidatorID
	certificate *protocol.Certificate
}

// Append appends the binary form.
func (w memberWitness) Append(buffer []byte) []byte {
	return protocol.AppendOptionalCertificate(binary.AppendUvarint(buffer, uint64(w.id)), w.certificate)
}

func readMemberWitness(reader *wire.Reader) memberWitness {
	return memberWitness{chain.ValidatorID(reader.Bounded(chain.MaxValidators - 1)), protocol.ReadOptionalCertificate(reader)}
}

// OpenWitnessFile opens the witnesses of s in fs.
func OpenWitnessFile(fs vfs.FS, s *Signer) (*WitnessFile, error) {
	file, err := store.OpenStateFile(fs, witnessFileName)
	if err != nil {
		return nil, err
	}
	return &WitnessFile{signer: s, file: file}, nil
}

// Close releases the files.
func (f *WitnessFile) Close() error { return f.file.Close() }

// Scrub repairs the files if they are damaged, and reports whether they were. A chain whose heights close in time never saves them.
func (f *WitnessFile) Scrub() (wasDamaged bool, err error) {
	saved, _ := f.file.Load() // An empty value holds no witness.
	return f.file.Scrub(saved)
}

// Restore gives the signer the saved witnesses if they are of the height after its tip. A damaged file holds none.
func (f *WitnessFile) Restore() {
	data, loadErr := f.file.Load()
	saved, decodeErr := wire.Decode(data, func(reader *wire.Reader) []memberWitness {
		return wire.ReadList(reader, chain.MaxValidators, readMemberWitness)
	})
	if errors.Join(loadErr, decodeErr) != nil {
		return
	}
	tip := f.signer.tip
	for _, entry := range saved {
		if entry.certificate != nil && entry.certificate.Vote.Height == tip.Height+1 && tip.Roster.Has(entry.id) {
			restored := witness{certificate: entry.certificate}
			if entry.certificate.Signers.Count() > 0 {
				restored.roster = tip.Roster
			}
			f.signer.keepWitness(tip.Roster.Members[entry.id].VoteKey, restored)
		}
	}
}

// Update saves the witnesses witnessSaveDelay after a change. hasReached is that of Signer.Update.
func (f *WitnessFile) Update(now time.Time, hasReached func(time.Time) bool) error {
	s := f.signer
	if s.hasNewWitness && f.saveAt.IsZero() {
		f.saveAt = now.Add(witnessSaveDelay)
	}
	if f.saveAt.IsZero() || !hasReached(f.saveAt) {
		return nil
	}
	s.hasNewWitness, f.saveAt = false, time.Time{}
	var open []memberWitness
	for id := range s.tip.Roster.Occupied().All() {
		if p := s.peers[s.tip.Roster.Members[id].VoteKey]; p != nil && p.witness.certificate != nil && p.witness.certificate.Vote.Height == s.tip.Height+1 {
			open = append(open, memberWitness{id, p.witness.certificate})
		}
	}
	data := wire.AppendList(nil, open)
	if saved, _ := f.file.Load(); len(open) == 0 || bytes.Equal(saved, data) {
		return nil
	}
	if err := f.file.Save(data); err != nil {
		return fmt.Errorf("save the witnesses of height %d: %w", s.tip.Height+1, err)
	}
	return nil
}
