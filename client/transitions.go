package client

import (
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// The roster changes that reply codes have proven are kept apart from the connection's. Whom a phone contacts, and
// what it asks for, must not depend on its payments.

const transitionsKey = "code-transitions"

// listKnownTransitions returns the roster changes that a reply code need not hold.
func (w *wallet) listKnownTransitions() []chain.Transition {
	if _, transitions := w.link.GetLatestHeader(); len(transitions) >= len(w.codeTransitions) {
		return transitions
	}
	return w.codeTransitions
}

// verifyReplyHeader reads and verifies the start of a reply code, and stores its new roster changes. The caller does
// not hold the mutex.
func (w *wallet) verifyReplyHeader(reader *wire.Reader) (certifiedHeader, error) {
	w.mutex.Lock()
	known := w.listKnownTransitions()
	w.unlock()
	header, err := w.config.Network.readReplyHeader(reader, known)
	w.mutex.Lock()
	defer w.unlock()
	if err != nil || w.failure != nil || len(header.transitions) <= len(w.listKnownTransitions()) {
		return header, err
	}
	w.codeTransitions = header.transitions
	w.stage(transitionsKey, encodeRecord(wire.AppendList(nil, header.transitions)))
	return header, w.commit()
}

// reachesUnknownFormat is chain.LightClient.NeedsUpdate after known and the list of roster changes that reader starts with.
func (n *Network) reachesUnknownFormat(known []chain.Transition, reader *wire.Reader) bool {
	lightClient := chain.NewLightClient(chain.NewProofVerifier(n.genesis, n.scheme))
	for _, transition := range known {
		_ = lightClient.AddTransition(transition.Append(nil)) // After an error, no later change verifies.
	}
	wire.ReadList(reader, maxReceiptTransitions, func(reader *wire.Reader) error {
		start := *reader
		if transition := chain.ReadTransition(reader); reader.Err() == nil {
			return lightClient.AddTransition(transition.Append(nil))
		}
		return lightClient.AddTransition(start.Rest())
	})
	return lightClient.NeedsUpdate()
}

func (w *wallet) loadTransitions(data []byte) error {
	var encoded []byte
	if err := decodeRecord(transitionsKey, data, &encoded); err != nil {
		return err
	}
	reader := wire.NewReader(encoded)
	w.codeTransitions = wire.ReadList(reader, maxReceiptTransitions, chain.ReadTransition)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: record %q: %w", ErrStoreCorrupt, transitionsKey, err)
	}
	return nil
}
