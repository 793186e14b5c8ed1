package client

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// maxWaitingAnswers bounds the answers that arrived before the header that proves them. A header may be six slots
// late before the connection counts it as missing.
const maxWaitingAnswers = 12

// certifiedHeader is a verified block proof and the roster changes that lead to its signers.
type certifiedHeader struct {
	proof       chain.BlockProof
	transitions []chain.Transition
}

// encode returns the block proof and the roster changes, as receipts and scan records hold them.
func (h *certifiedHeader) encode() []byte {
	return wire.AppendList(h.proof.Append(nil), h.transitions)
}

// isCurrentFormat reports whether the block is of format 5 or later, which admits no transaction of an earlier release.
func (h *certifiedHeader) isCurrentFormat(genesis *chain.Genesis) bool {
	return h.hasFormat(genesis, h.proof.Header.Height, chain.Format5)
}

// hasFormat reports whether the block at height, which is at most that of the header, is of format or a later one.
func (h *certifiedHeader) hasFormat(genesis *chain.Genesis, height uint64, format chain.Format) bool {
	header := &h.proof.Header
	startsFormat := func(transition chain.Transition) bool {
		change := &transition.Change
		return change.RestartHeight > 0 && change.Format >= format && transition.Proof.Header.Height < height
	}
	// The header certifies only the changes that lead to its roster.
	certified := h.transitions[:min(uint64(len(h.transitions)), uint64(header.RosterEpoch))]
	return genesis.Format >= format || slices.ContainsFunc(certified, startsFormat)
}

// readCertifiedHeader reads the result of encode, and does not verify it.
func readCertifiedHeader(reader *wire.Reader) certifiedHeader {
	header := certifiedHeader{proof: chain.ReadBlockProof(reader)}
	header.transitions = wire.ReadList(reader, maxReceiptTransitions, chain.ReadTransition)
	return header
}

// waitingAnswer is a decoded, unverified answer. An exit answers before the block is certified, so
// the header at height may come later, or be that of another block.
type waitingAnswer struct {
	packet, height uint64
	apply          func(certifiedHeader) error
}

// headerSource is the connection's light client.
type headerSource interface {
	FindHeader(height uint64) (chain.BlockProof, []chain.Transition, bool)
	GetLatestHeader() (chain.Header, []chain.Transition)
}

// headerWaitList holds the answers that have arrived before the header that proves them.
type headerWaitList struct {
	link    headerSource
	packets *packetLog
	parts   *partTable
	fork    *forkDetector

	waiting []waitingAnswer
	// awaitsHeader tells the connection to report the next header. It is read without the wallet's mutex.
	awaitsHeader atomic.Bool
}

// expandHeight completes and returns the height of a decoded proof.
func (h *headerWaitList) expandHeight(proof *ledger.AccountProof) uint64 {
	latest, _ := h.link.GetLatestHeader()
	proof.ExpandHeight(latest.Height)
	return proof.Height
}

// awaitHeader has apply called with the certified header at height: at once if that came with a first part, and otherwise by processWaiting.
func (h *headerWaitList) awaitHeader(packet, height uint64, apply func(certifiedHeader) error) error {
	if header, isKnown := h.parts.getHeader(); isKnown && header.proof.Header.Height == height {
		if err := h.fork.holdHeader(header); err != nil {
			return err
		}
		return apply(header)
	}
	if len(h.waiting) == maxWaitingAnswers {
		h.waiting = slices.Delete(h.waiting, 0, 1)
	}
	h.waiting = append(h.waiting, waitingAnswer{packet, height, apply})
	return nil
}

// processWaiting gives applyAnswer each answer whose header has arrived, and drops the expired ones.
func (h *headerWaitList) processWaiting(applyAnswer func(waitingAnswer, certifiedHeader) error) (err error) {
	// The flag is set before the lookup, so a header that arrives in between causes a retry.
	h.awaitsHeader.Store(true)
	h.waiting = slices.DeleteFunc(h.waiting, func(answer waitingAnswer) bool {
		proof, transitions, found := h.link.FindHeader(answer.height)
		if found {
			err = errors.Join(err, applyAnswer(answer, certifiedHeader{proof, transitions}))
		}
		return found || answer.packet+requestLifetimePackets < h.packets.last
	})
	if len(h.waiting) == 0 {
		h.waiting = nil
		h.awaitsHeader.Store(false)
	}
	return err
}
