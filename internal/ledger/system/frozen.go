package system

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// FrozenSet lists 2 * account for each frozen account, plus 1 if an approver froze it, in ascending order.
type FrozenSet []uint32

func (f FrozenSet) searchAccount(account uint32) (int, bool) {
	index, _ := slices.BinarySearch(f, 2*account)
	return index, index < len(f) && f[index]/2 == account
}

// FindRole returns the role that froze account, or 0.
func (f FrozenSet) FindRole(account uint32) ledger.RoleSet {
	switch index, found := f.searchAccount(account); {
	case !found:
		return 0
	case f[index]%2 == 1:
		return ledger.RoleApprover
	}
	return ledger.RoleRegistrar
}

// setRole overwrites f. A role of 0 removes account.
func (f FrozenSet) setRole(account uint32, role ledger.RoleSet) FrozenSet {
	index, found := f.searchAccount(account)
	switch {
	case found:
		return slices.Delete(f, index, index+1).setRole(account, role)
	case role == 0:
		return f
	case role == ledger.RoleApprover:
		return slices.Insert(f, index, 2*account+1)
	}
	return slices.Insert(f, index, 2*account)
}

// ComputeDigest returns the value of ledger.SystemCommitment.Frozen.
func (f FrozenSet) ComputeDigest() chain.Hash {
	return chain.ComputeHash("frozen", codec.AppendAccountNumbers(nil, f))
}
