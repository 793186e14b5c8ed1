package system

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// format1ProposalLifetime is how long after the change to format 2 a proposal without an expiry stays valid.
const format1ProposalLifetime = 90 * 24 * time.Hour

func (e *Editor) isFormat1() bool { return e.protocol.Format == chain.Format1 }

// getSlot returns the slot after the parent's, or 0 before format 3, which stored no slots.
func (e *Editor) getSlot() uint64 {
	if e.protocol.Format < chain.Format3 {
		return 0
	}
	return e.next.recentSlots[0] + 1
}

// ConvertFormat1 must come first in the first block of format 2. Format 1 does not
// record who froze an account, so every existing freeze counts as an approver's.
func (e *Editor) ConvertFormat1(accounts []ledger.Account, log []Record) {
	next := &e.next
	for index := range next.recentSlots {
		next.recentSlots[index] = next.recentSlots[0]
	}
	next.defaultExpirySlot = next.recentSlots[0] + uint64(format1ProposalLifetime/e.protocol.Parameters.BlockInterval)
	next.buildLists(accounts, log)
	next.payoutsByPayer = nil
	for number := range accounts {
		if accounts[number].Frozen {
			e.setFrozen(uint32(number), ledger.RoleApprover)
		}
	}
}
