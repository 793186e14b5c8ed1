package replica

import (
	"github.com/bilvana/mixledger/internal/chain"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// executeStored executes a stored candidate. Format 1 stored the proposer's transactions before their selection.
func (s *candidateSet) executeStored(data []byte, bodyHash chain.Hash) (*ledgerstate.Execution, error) {
	if s.roster.Format != chain.Format1 || chain.HashBody(data) == bodyHash {
		return s.state.ReplayStored(s.height, data)
	}
	batch, err := s.state.Check(data)
	if err != nil {
		return nil, err
	}
	return s.state.Execute(s.height, []*ledgerstate.Batch{batch}, s.parameters.MaxBlockBytes), nil
}
