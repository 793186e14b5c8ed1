package mix

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// A slot's frames need the block's header and certificate, and a validator learns a header only by executing the block.
// So the exits, which execute first, forward each proof to the entries, and an entry that has not committed yet uses that.
//
// Invariant: a beacon has a verified quorum of its height's roster, and names the roster and the mix keys of the entry's
// own directory. See journal/forwarded-proofs.md.

// proofCopyCount exits send each entry the proof.
const proofCopyCount = 3

// advanceBeacon makes proof the beacon, unless that is already of a later block.
func (i *inputs) advanceBeacon(proof *chain.BlockProof) {
	switch {
	case i.beacon == nil:
	case i.beacon.Header.Height > proof.Header.Height:
		return
	case i.beacon.Header.Height < proof.Header.Height:
		recent := i.recentProofs[max(len(i.recentProofs)+1-message.RecentHeaderCount, 0):]
		i.recentProofs = append(slices.Clip(recent), i.beacon)
	}
	i.beacon = proof
}

// isRecent reports whether the frames of the slot of header can still be waiting in currentSlot.
func isRecent(header *chain.Header, currentSlot uint64) bool { return header.Slot+1 >= currentSlot }

// forwardProof sends the proof of a block after that of previous to this exit's share of the entries. The shares rotate.
func (x *exit) forwardProof(now time.Time, previous *ChainState) {
	header := &x.state.Proof.Header
	if previous == nil || previous.Proof.Header.Height >= header.Height || x.layer != chain.LayerExit ||
		!HoldsReplies(x.config.Genesis) || !isRecent(header, x.currentSlot) {
		return
	}
	exits := slices.Collect(x.selectRouted(chain.LayerExit, x.limits.mixes).All())
	ownIndex := slices.Index(exits, x.state.Self)
	if ownIndex < 0 {
		return
	}
	for index, id := range x.getRoster().Layer(chain.LayerEntry) {
		if (header.Height+uint64(index+ownIndex))%uint64(len(exits)) < proofCopyCount {
			x.sendAt(now, id, message.Proof{BlockProof: x.state.Proof})
		}
	}
}

// proofSenders holds the exits whose proofs of height this entry has checked. It is guarded by core.mutex.
type proofSenders struct {
	height uint64
	ids    chain.Bitmap
}

// handleProof verifies at most one proof of each exit and height, and none once the beacon has that height.
func (m *Mixer) handleProof(from chain.ValidatorID, proof *chain.BlockProof) {
	header, currentSlot := &proof.Header, m.readCurrentSlot()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state, senders := m.latest.state, &m.entry.proofSenders
	roster, committed := state.Directory.Roster, &state.Proof.Header
	hasLayer := func(id chain.ValidatorID, layer uint8) bool {
		return roster.Has(id) && roster.Members[id].Layer == layer
	}
	if header.Height != committed.Height+1 || header.Height <= m.latest.beacon.Header.Height || !isRecent(header, currentSlot) ||
		header.RosterHash != committed.RosterHash || header.MixKeyEpoch != committed.MixKeyEpoch ||
		!hasLayer(from, chain.LayerExit) || !hasLayer(state.Self, chain.LayerEntry) || !HoldsReplies(m.config.Genesis) {
		return
	}
	if senders.height != header.Height {
		*senders = proofSenders{height: header.Height}
	}
	if !senders.ids.Has(from) {
		senders.ids.Set(from)
		go m.adoptProof(proof, roster)
	}
}

func (m *Mixer) adoptProof(proof *chain.BlockProof, roster *chain.Roster) {
	if proof.Verify(m.config.Scheme, m.config.Genesis.ID(), roster) != nil {
		m.countDrop(dropInvalidProof)
		return
	}
	m.updateInputs(func(latest *inputs) {
		if latest.beacon.Header.Height < proof.Header.Height {
			latest.advanceBeacon(proof)
		}
	})
}
