package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
)

// officeClass orders transactions by kind and ID, and executes each ID once.
type officeClass struct{}

func (officeClass) isAdmissible(s *State, item *candidate) bool {
	return s.next.protocol.Format >= chain.Format6 || !item.transaction.HasReference()
}

func (officeClass) isStale(s *State, item *candidate) bool {
	_, executed := s.officeIndexes[item.id]
	return executed
}

// appendSignatures requires different keys, each with a role that may sign the kind.
func (officeClass) appendSignatures(items []curve.SignedMessage, keys signerKeys, item *candidate, message []byte) ([]curve.SignedMessage, bool) {
	_, approvals := item.transaction.SplitSignatures()
	extended := items
	var previous *roleKey
	for approval := range slices.Chunk(approvals, ledger.ApprovalSize) {
		signer := keys.roles[[32]byte(approval)]
		if signer == nil || signer == previous || signer.roles&item.kind.GetSignerRoles() == 0 {
			return items, false
		}
		extended = append(extended, curve.SignedMessage{Key: &signer.key, Message: message, Signature: (*[64]byte)(approval[32:])})
		previous = signer
	}
	return extended, true
}

func (officeClass) resolveConflicts(s *State, items []*candidate) []*candidate {
	if s.next.protocol.Format >= chain.Format4 && s.system.HasReplacedRoles(s.next.protocol) {
		return nil // They were checked against the replaced keys, and wait for the next block.
	}
	items = slices.DeleteFunc(items, func(item *candidate) bool { return s.isStale(item) })
	slices.SortFunc(items, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), bytes.Compare(a.id[:], b.id[:]), bytes.Compare(a.transaction, b.transaction))
	})
	return slices.CompactFunc(items, func(a, b *candidate) bool { return a.id == b.id })
}

// getOfficeCost ranks small transactions first, so that bulk enrolments and
// approvals cannot delay a freeze. A change of roles precedes them, so that a
// stolen key cannot delay its own revocation.
func getOfficeCost(item *candidate) int {
	if item.kind == ledger.KindChangeRoles {
		return 0
	}
	return len(item.transaction)
}

func (officeClass) limitSize(items []*candidate, _ uint64, maxBytes int) []*candidate {
	ranks := make([]rank, len(items))
	for index, item := range items {
		ranks[index] = rank{cost: getOfficeCost(item), size: len(item.transaction), index: index}
	}
	return keepBestRanked(items, ranks, maxBytes)
}

func (officeClass) executeTransactions(run *executor, items []*candidate) []*candidate {
	office := newOfficeExecutor(run, items)
	for _, item := range items {
		office.executeTransaction(item)
		// The seed of an empty allocation is public. The signatures keep the view keys of the first accounts secret.
		run.tree.seed = run.tree.seed.Advance(item.transaction)
	}
	if run.summary.Format != chain.Format1 {
		for index, number := range run.newKeyOwners {
			run.editAccount(number).ViewKey = run.tree.seed.DeriveViewKey(number, run.newKeys[index])
		}
	}
	return items
}
