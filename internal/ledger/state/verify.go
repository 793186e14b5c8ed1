package state

import (
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
)

// Verify returns an error unless s describes the state after the block with header and extension. header names roster.
// The roots, the height and the format together cover every byte of a snapshot.
func (s Summary) Verify(header chain.Header, extension chain.HeaderExtension, roster *chain.Roster) error {
	if s.Height != header.Height || s.Format != roster.GetFormat(header.Height) ||
		s.AccountRoot != header.AccountRoot || s.SystemRoot != extension.SystemRoot {
		return fmt.Errorf("ledger: snapshot does not match the header of height %d", header.Height)
	}
	return nil
}
