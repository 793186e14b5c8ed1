package client

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The roster changes that reply codes have proven are kept apart from the connection's. Whom a phone contacts, and
// what it asks for, must not depend on its payments.

const transitionsKey = "code-transitions"

// codeEncoder encodes the codes that other phones carry for this wallet. Each says which roster changes and which view key its
// reply may omit.
type codeEncoder struct {
	network  *Network
	link     headerSource
	viewKeys *viewKeyCache

	// transitions holds the roster changes that reply codes have proven.
	transitions []chain.Transition
}

func (e *codeEncoder) encodeRequestCode(prefix string, fields ...[]byte) string {
	transitions := e.listKnownTransitions()
	header := wire.AppendBool(binary.AppendUvarint(nil, uint64(len(transitions))), e.viewKeys.isCurrent)
	return e.network.encodeCode(prefix, header, slices.Concat(fields...))
}

// encodePaymentCode sends the nonce's opening in place of R. The carrier derives R from it and the sale's
// ID, so a transaction that was signed for another sale cannot be given this one's.
func (e *codeEncoder) encodePaymentCode(transaction ledger.Transaction, opening ledger.NonceOpening, saleID string) string {
	unsigned, signature := transaction.SplitSignatures()
	commitment, _ := hex.DecodeString(saleID) // SignCode validates it.
	return e.encodeRequestCode(PaymentCodePrefix,
		wire.AppendSized(nil, commitment), unsigned, opening[:], signature[len(opening):])
}

// listKnownTransitions returns the roster changes that a reply code need not hold.
func (e *codeEncoder) listKnownTransitions() []chain.Transition {
	if _, transitions := e.link.GetLatestHeader(); len(transitions) >= len(e.transitions) {
		return transitions
	}
	return e.transitions
}

// verifyReplyHeader reads and verifies the start of a reply code, and stores its new roster changes. The caller does
// not hold the mutex.
func (w *wallet) verifyReplyHeader(reader *wire.Reader) (certifiedHeader, error) {
	w.mutex.Lock()
	known := w.codes.listKnownTransitions()
	w.unlock()
	header, err := w.config.Network.readReplyHeader(reader, known)
	w.mutex.Lock()
	defer w.unlock()
	if err != nil || w.hasFailed() || len(header.transitions) <= len(w.codes.listKnownTransitions()) {
		return header, err
	}
	w.codes.transitions = header.transitions
	w.batch.stage(transitionsKey, encodeRecord(wire.AppendList(nil, header.transitions)))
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

func (e *codeEncoder) loadTransitions(data []byte) error {
	var encoded []byte
	if err := decodeRecord(transitionsKey, data, &encoded); err != nil {
		return err
	}
	reader := wire.NewReader(encoded)
	e.transitions = wire.ReadList(reader, maxReceiptTransitions, chain.ReadTransition)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: record %q: %w", ErrStoreCorrupt, transitionsKey, err)
	}
	return nil
}
