package state

import (
	"fmt"
	"sync"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// Summary describes the state after the block at Height.
type Summary struct {
	Height                  uint64
	AccountRoot, SystemRoot chain.Hash
	AccountCount            uint32
	Format                  chain.Format // of the block at Height; the genesis format at height 0
	Supply                  system.Supply
}

// State is the ledger after the last committed block, in memory.
//
// One goroutine, the writer, calls Execute, Replay, ReplayStored, Commit and WriteSnapshot.
// Every other method is safe from any goroutine and waits only while Commit
// copies an execution's changes, never for the execution.
type State struct {
	chainID chain.Hash

	// spareChanges holds the buffers of the last committed execution. Only the writer uses it.
	spareChanges *changeSet
	orders       orderTable
	snapshot     *snapshotJob // nil unless one is running
	// sentCount sums Sent.Count of all accounts, and snapshotWork is countWork at the last snapshot.
	sentCount, snapshotWork uint64

	// The writer reads the fields below without the mutex.
	mutex      sync.RWMutex
	summary    Summary
	next       blockContext
	accounts   []ledger.Account
	tree       ledger.AccountTree
	treeV1     merkle.Tree          // in place of tree while summary.Format is 1
	recent     []ledger.RecentEntry // by account and index
	upperTrees []upperTree          // oldest first
	sentLogs   []*sentLog           // of the latest blocks, oldest first
	// expandedKeys holds the keys of the first maxExpandedKeys accounts.
	expandedKeys []curve.VerifyKey
	// keyVersion counts the commits that added or replaced a key, or changed the roles.
	keyVersion            uint64
	roleKeys              map[[32]byte]*roleKey // immutable
	system                *system.State
	officeLog             []system.Record
	officeIndexes         map[chain.Hash]int     // into officeLog
	eventHeights          map[officeEvent]uint64 // the latest of each, after format 1
	lastBody, lastResults []byte                 // the block at summary.Height; nil after a snapshot
}

// NewState returns the state at height 0. The first block has height 1.
func NewState(genesis *chain.Genesis, allocation ledger.Allocation) (*State, error) {
	total, err := allocation.ComputeTotal()
	if err != nil {
		return nil, err
	}
	state := &State{accounts: growTable[ledger.Account](nil, len(allocation)), system: system.NewState(&genesis.Roles)}
	for number, opening := range allocation {
		state.accounts[number].Key, state.accounts[number].Balance = opening.Key, opening.Balance
	}
	state.summary.Supply.Opening, state.summary.Format = total, genesis.Format
	state.orders.hasEntries = genesis.Format >= chain.Format5
	if genesis.Format != chain.Format1 {
		state.tree.Seed = ledger.ConvertAccounts(state.accounts)
	}
	state.buildIndexes(genesis)
	if state.summary.AccountRoot != genesis.AccountRoot {
		return nil, fmt.Errorf("ledger: allocation root is %x, genesis expects %x",
			state.summary.AccountRoot[:], genesis.AccountRoot[:])
	}
	return state, nil
}

// buildIndexes derives everything that a snapshot does not store.
func (s *State) buildIndexes(genesis *chain.Genesis) {
	s.chainID, s.next = genesis.ID(), newGenesisContext(genesis)
	s.restoreSystem()
	s.buildTree()
	s.summary.AccountCount = uint32(len(s.accounts))
	s.expandKeys()
}

// Commit applies an execution. It panics if the execution was not computed from
// the current state, which is a bug in the caller.
func (s *State) Commit(execution *Execution) {
	changes := execution.changes
	if changes == nil || changes.parent != s.summary {
		panic(fmt.Sprintf("ledger: execution at height %d does not extend the state at height %d",
			execution.Height, s.summary.Height))
	}
	expanded := expandNewKeys(changes)
	s.FlushOrders()
	s.protectSnapshot(&changes.orders)
	s.orders.commit(&changes.orders)
	accounts := growTable(s.accounts, int(changes.summary.AccountCount))

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary = changes.summary
	s.accounts = accounts
	for index, number := range changes.numbers {
		if index+prefetch.Distance < len(changes.numbers) {
			prefetch.RequestValue(&s.accounts[changes.numbers[index+prefetch.Distance]])
		}
		account := &changes.getAccountAt(uint32(index)).Account
		s.sentCount += account.Sent.Count - s.accounts[number].Sent.Count
		s.accounts[number] = *account
	}
	s.commitTree(changes)
	if len(changes.newKeys) > 0 {
		s.commitKeys(changes, expanded)
		s.keyVersion++
	}
	s.commitSystem(changes)
	s.lastBody, s.lastResults = execution.Body, execution.Results
	execution.changes = nil
	// Buffers that an unusually large block grew are released after the next small one.
	if len(changes.numbers)/listPageSize >= len(changes.accounts.pages)/8 {
		s.spareChanges = changes
	}
}

// GetSummary returns the height, roots and totals.
func (s *State) GetSummary() Summary {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.summary
}

// GetAccount returns an account and whether it exists.
func (s *State) GetAccount(number uint32) (ledger.Account, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if number >= s.summary.AccountCount {
		return ledger.Account{}, false
	}
	return s.accounts[number], true
}

// GetStatement returns an account with its Merkle path, and whether it exists. Format 1 has no statements.
func (s *State) GetStatement(number uint32) (*ledger.Statement, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	statement := stateReader{state: s}.buildStatement(number)
	return statement, statement != nil
}

// FindAccounts maps each key that belongs to an account to the account's
// number. Every call scans all accounts, so pass many keys at once.
func (s *State) FindAccounts(keys [][32]byte) map[[32]byte]uint32 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.findAccounts(keys)
}

func (s *State) findAccounts(keys [][32]byte) map[[32]byte]uint32 {
	owners := map[[32]byte]uint32{}
	if len(keys) == 0 {
		return owners
	}
	missing := make(map[[32]byte]bool, len(keys))
	for _, key := range keys {
		missing[key] = true
	}
	for number := 0; number < len(s.accounts) && len(missing) > 0; number++ {
		if key := s.accounts[number].Key; missing[key] {
			owners[key] = uint32(number)
			delete(missing, key)
		}
	}
	return owners
}
