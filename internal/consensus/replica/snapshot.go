package replica

import (
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// writeSnapshot stores the state after the last block. Its content is the block's extension, the directory and the ledger.
func (r *Replica) writeSnapshot() {
	r.recordError(r.snapshots.Write(r.proof, r.directory.Append(r.extension.Append(nil)), r.state.EncodeSnapshot()))
}

// adoptSnapshot replaces the committed state if content matches the header of proof, which the caller trusts.
func (r *Replica) adoptSnapshot(proof chain.BlockProof, content []byte) error {
	reader := wire.NewReader(content)
	extension, directory, encodedLedger := chain.ReadHeaderExtension(reader), r.config.Genesis.ReadDirectory(reader), reader.Rest()
	if err := reader.Finish(); err != nil {
		return err
	}
	if extension.Hash() != proof.Header.ExtensionHash || directory.Hash() != extension.DirectoryHash {
		return errors.New("snapshot's directory does not match its header")
	}
	state, err := ledgerstate.DecodeSnapshot(r.config.Genesis, encodedLedger)
	if err != nil {
		return err
	}
	summary := state.GetSummary()
	if summary.Height != proof.Header.Height || summary.AccountRoot != proof.Header.AccountRoot || summary.SystemRoot != extension.SystemRoot {
		return fmt.Errorf("snapshot's ledger does not match the header of height %d", proof.Header.Height)
	}
	r.state = state
	// If the transitions are damaged, the signer waits for the next block to learn a signing roster.
	signingRoster, _ := r.rosters.FindSigningRoster(proof.Header)
	r.setCommitted(proof, extension, directory, signingRoster)
	return nil
}
