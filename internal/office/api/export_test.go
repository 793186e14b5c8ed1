package api

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// CreateCertificate lets tests call the API without a Client.
var CreateCertificate = createCertificate

// NewFormat1Lookup returns the server's key lookup for an office log that format 1 wrote. The lookup returns the
// number of replacements that it found.
func NewFormat1Lookup(backend Backend) func(keys ...chain.Key) (int, error) {
	replacements := new(format1Replacements)
	return func(keys ...chain.Key) (int, error) {
		state, err := backend.GetState()
		if err != nil {
			return 0, err
		}
		view := state.GetSystem()
		view.Records = slices.Clone(view.Records)
		for index, record := range view.Records {
			view.Records[index] = system.Record{ID: record.ID, Height: record.Height}
		}
		opening, err := call{replacements: replacements, backend: backend, state: state}.openKeys(view, keys)
		return len(opening.Transactions), err
	}
}
