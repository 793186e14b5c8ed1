package state

import (
	"slices"
	"sort"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// View is the read-only state after an execution that need not be committed. It
// is safe for concurrent use. It answers nothing once the State has committed any
// block other than that execution.
type View struct {
	state           *State
	parent, summary Summary
	body, results   []byte
	// changes may be read only while state.summary equals parent, because later executions reuse its buffers.
	changes *changeSet
}

// NewView returns the view after execution, which must not be committed yet. Only the writer calls it.
func (s *State) NewView(execution *Execution) *View {
	changes := execution.changes
	return &View{state: s, parent: changes.parent, summary: changes.summary, body: execution.Body, results: execution.Results, changes: changes}
}

// AnswerBatch is State.AnswerBatch at the view's height. history need not hold that block.
func (v *View) AnswerBatch(requests []ledger.Request, history BlockSource, size int) [][]byte {
	return v.state.answerBatch(v, requests, history, size)
}

// stateReader reads the committed state, or the state after pending if that is not nil. It requires State.mutex.
type stateReader struct {
	state   *State
	pending *View
}

// openReader reports false if view is obsolete. A nil view selects the committed state.
func (s *State) openReader(view *View) (stateReader, bool) {
	if view == nil || view.summary == s.summary {
		return stateReader{state: s}, true
	}
	return stateReader{s, view}, view.parent == s.summary
}

func (r stateReader) getSummary() *Summary {
	if r.pending != nil {
		return &r.pending.summary
	}
	return &r.state.summary
}

// getAccount requires number to be below the summary's AccountCount.
func (r stateReader) getAccount(number uint32) *ledger.Account {
	if r.pending != nil {
		return r.pending.changes.findAccount(number, r.state.accounts)
	}
	return &r.state.accounts[number]
}

func (r stateReader) buildStatement(number uint32) *ledger.Statement {
	summary := r.getSummary()
	if number >= summary.AccountCount || summary.Format == chain.Format1 {
		return nil
	}
	return &ledger.Statement{
		Height: summary.Height, Number: number, AccountCount: summary.AccountCount, Account: *r.getAccount(number), Path: r.buildPath(number),
	}
}

func (r stateReader) buildPath(number uint32) merkle.SaltedPath {
	tree := &r.state.tree
	if r.pending != nil && r.pending.changes.tree.isRebuilt() {
		change := &r.pending.changes.tree
		return change.nodes.BuildPath(number, tree.Digests, change.update)
	}
	return tree.Nodes.BuildPath(number, tree.Digests, merkle.DigestUpdate{})
}

// buildSecondPart returns the unpadded second part that selector names for an account, or nil if that tree is no longer kept.
func (r stateReader) buildSecondPart(selector ledger.PartSelector, account uint32) []byte {
	height := selector.GetHeight(r.getSummary().Height)
	kept := r.state.upperTrees
	laterIndex := sort.Search(len(kept), func(index int) bool { return kept[index].height > height })
	if laterIndex > 0 && height <= r.state.summary.Height {
		if upperPath, hasAccount := kept[laterIndex-1].nodes.BuildPath(account); hasAccount {
			return ledger.AppendSecondPart(nil, height, upperPath)
		}
	}
	return nil
}

// listSentLogs returns the logs of the latest blocks, oldest first.
func (r stateReader) listSentLogs() []*sentLog {
	if r.pending != nil {
		return append(slices.Clip(r.state.sentLogs), r.pending.changes.sentLog)
	}
	return r.state.sentLogs
}

// findAccounts may map a key that the pending block has replaced, so the caller compares the account's key.
func (r stateReader) findAccounts(keys [][32]byte) map[[32]byte]uint32 {
	owners := r.state.findAccounts(keys)
	if r.pending != nil && len(keys) > 0 {
		for index, key := range r.pending.changes.newKeys {
			owners[key] = r.pending.changes.newKeyOwners[index]
		}
	}
	return owners
}

func (r stateReader) newHistoryReader() *historyReader {
	if v := r.pending; v != nil {
		return newHistoryReader(r.state.next.protocol, v.summary.Height, v.body, v.results)
	}
	return newHistoryReader(r.state.next.protocol, r.state.summary.Height, r.state.lastBody, r.state.lastResults)
}
