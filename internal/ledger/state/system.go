package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

type roleKey struct {
	roles ledger.RoleSet
	key   curve.VerifyKey
}

func expandRoleKeys(table ledger.RoleTable) map[[32]byte]*roleKey {
	keys := make(map[[32]byte]*roleKey, len(table))
	for _, entry := range table {
		var expanded [1]curve.VerifyKey
		curve.ExpandKeys(expanded[:], [][32]byte{entry.Key})
		keys[entry.Key] = &roleKey{entry.Roles, expanded[0]}
	}
	return keys
}

// restoreSystem completes a new or decoded system state.
func (s *State) restoreSystem() {
	s.system.Restore(s.summary.Format, s.summary.Supply, s.accounts, s.officeLog)
	s.summary.SystemRoot, s.roleKeys = s.system.Root, expandRoleKeys(s.system.Roles)
	s.officeIndexes = make(map[chain.Hash]int, len(s.officeLog))
	s.eventHeights = make(map[officeEvent]uint64)
	for index := range s.officeLog {
		s.indexRecord(index)
	}
}

// officeEvent is a confirmed freeze, unfreeze, reversal, or redemption with a reference.
type officeEvent struct {
	kind    ledger.Kind
	account uint32
	payout  ledger.PayoutID
	// isByApprover selects only the unfreezes of approvers.
	isByApprover bool
}

func (s *State) indexRecord(index int) {
	record := &s.officeLog[index]
	s.officeIndexes[record.ID] = index
	// A record of format 1 has no kind. Its freeze counts as an approver's, which no older unfreeze can lift.
	isEvent := record.Kind == ledger.KindFreeze || record.Kind == ledger.KindUnfreeze || record.Kind == ledger.KindReversePayout ||
		record.Kind == ledger.KindRedeem && record.Payout != ledger.PayoutID{}
	if isEvent && len(record.Outcomes) == 0 {
		s.eventHeights[officeEvent{record.Kind, record.Account, record.Payout, false}] = record.Height
		s.eventHeights[officeEvent{record.Kind, record.Account, record.Payout, record.IsByApprover}] = record.Height
	}
}

func (s *State) newSystemEditor() *system.Editor {
	editor := s.system.NewEditor(s.next.protocol, s.summary.Height+1, s.next.parentSlot)
	s.convertSystemV1(editor)
	return editor
}

// commitSystem requires the mutex.
func (s *State) commitSystem(changes *changeSet) {
	if !slices.Equal(changes.system.Roles, s.system.Roles) {
		s.roleKeys = expandRoleKeys(changes.system.Roles)
		s.keyVersion++
	}
	s.system = changes.system
	for _, record := range changes.officeLog {
		s.officeLog = append(s.officeLog, record)
		s.indexRecord(len(s.officeLog) - 1)
	}
}

// SystemView is the system state of one height. It is immutable.
type SystemView struct {
	Summary Summary
	*system.State
	// Records is the office log.
	Records []system.Record
}

// GetSystem returns the system state of the last committed block.
func (s *State) GetSystem() SystemView {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return SystemView{s.summary, s.system, slices.Clip(s.officeLog)}
}

// FindRecord returns the index in the office log of the transaction with id, and whether it has executed.
func (s *State) FindRecord(id chain.Hash) (index int, isExecuted bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index, isExecuted = s.officeIndexes[id]
	return index, isExecuted
}
