package blocksync

import (
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// Block is a record whose fields match the hashes in its header. Its certificate is not verified.
type Block struct {
	Record    store.Record
	Proof     chain.BlockProof
	Extension chain.HeaderExtension
	Actions   chain.Actions
}

// ParseRecord decodes record and checks it against its header.
func ParseRecord(record store.Record) (*Block, error) {
	proof, proofErr := wire.Decode(record.Proof, chain.ReadBlockProof)
	extension, extensionErr := wire.Decode(record.Extension, chain.ReadHeaderExtension)
	actions, actionsErr := wire.Decode(record.Actions, chain.ReadActions)
	if err := errors.Join(proofErr, extensionErr, actionsErr); err != nil {
		return nil, fmt.Errorf("block %d: %w", record.Height, err)
	}
	if proof.Header.Height != record.Height || proof.Header.ExtensionHash != extension.Hash() || extension.ActionsHash != actions.Hash() ||
		extension.BodyHash != chain.HashBody(record.Body) || extension.ResultsHash != chain.HashResults(record.Results) {
		return nil, fmt.Errorf("block %d does not match its header", record.Height)
	}
	return &Block{record, proof, extension, actions}, nil
}

// ComputeContentLimit bounds the content of a block whose body has at most maxBlockBytes.
func ComputeContentLimit(maxBlockBytes int) int {
	// The results of a row are never 15 times as large as the row.
	return int(min(16*int64(maxBlockBytes)+2*MaxActionsSize, protocol.MaxObjectSize))
}

// EncodeContent returns the content of a block object: the record without its proof.
func EncodeContent(record *store.Record) []byte {
	content := make([]byte, 0, len(record.Extension)+len(record.Actions)+len(record.Body)+len(record.Results)+32)
	for _, field := range [...][]byte{record.Extension, record.Actions, record.Body, record.Results} {
		content = wire.AppendSized(content, field)
	}
	return content
}

// ParseContent is the inverse of EncodeContent followed by ParseRecord.
func ParseContent(proof chain.BlockProof, content []byte) (*Block, error) {
	record, err := wire.Decode(content, func(reader *wire.Reader) store.Record {
		limit := len(content)
		return store.Record{Extension: reader.Sized(limit), Actions: reader.Sized(limit), Body: reader.Sized(limit), Results: reader.Sized(limit)}
	})
	if err != nil {
		return nil, err
	}
	record.Height, record.Proof = proof.Header.Height, proof.Append(nil)
	return ParseRecord(record)
}
