package state

import "github.com/bilvana/mixledger/internal/chain"

// blockContext holds what the chain tells the ledger about the next block.
type blockContext struct {
	protocol   *chain.Protocol
	parentSlot uint64
}

// SetParent must follow every Commit and DecodeSnapshot. header is that of the
// state's height and roster is the one that it names, which signs the next block.
// A new state starts with those of genesis. Only the writer calls it.
func (s *State) SetParent(header chain.Header, roster *chain.Roster) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.next = blockContext{&roster.Protocol, header.Slot}
}

func newGenesisContext(genesis *chain.Genesis) blockContext {
	return blockContext{protocol: &chain.Protocol{Format: genesis.Format, Parameters: &genesis.Parameters}}
}
