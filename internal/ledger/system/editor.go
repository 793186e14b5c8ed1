package system

import (
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Editor applies one block to a State, which it does not change.
type Editor struct {
	next     State
	protocol *chain.Protocol
	height   uint64
	// ownsPayouts and ownsFrozen report that the field of next is no longer the parent's.
	ownsPayouts, ownsFrozen bool
	editedPayouts           []*Payout
}

// NewEditor starts the block at height, which follows one in parentSlot, under protocol.
func (s *State) NewEditor(protocol *chain.Protocol, height, parentSlot uint64) *Editor {
	e := &Editor{next: *s, protocol: protocol, height: height}
	e.recordParent(parentSlot)
	return e
}

// AddRecord appends to the office log and returns what this format keeps of record.
func (e *Editor) AddRecord(record Record) Record {
	e.next.extendOfficeDigest(&record)
	if e.isFormat1() {
		return Record{ID: record.ID, Height: record.Height}
	}
	record.Slot = e.getSlot()
	e.next.OfficeLog.appendItem(record.ComputeDigest())
	return record
}

// SetAccountKey records the key of a new or an existing account.
func (e *Editor) SetAccountKey(account uint32, key [32]byte) {
	if !e.isFormat1() {
		e.next.AccountKeys.setItem(int(account), key)
	}
}

// RetireKey bars key from every account.
func (e *Editor) RetireKey(key [32]byte) {
	if !e.isFormat1() {
		e.next.retiredKeys.appendItem(key)
	}
}

// ChangeFreeze freezes or unfreezes account, which has accountKey, for a signer with signerRoles. A
// registrar can neither lift an approver's freeze nor freeze an account of the office. isFrozenLater reports a freeze
// above the transaction's KnownHeight.
func (e *Editor) ChangeFreeze(
	account uint32, accountKey chain.Key, freeze, isFrozenLater bool, signerRoles ledger.RoleSet,
) ledger.Outcome {
	role, current := ledger.RoleRegistrar, e.next.Frozen.FindRole(account)
	if signerRoles&ledger.RoleApprover != 0 {
		role = ledger.RoleApprover
	}
	switch {
	case e.isFormat1() || freeze && current == ledger.RoleApprover:
	case role == ledger.RoleRegistrar && (current == ledger.RoleApprover || freeze && e.next.Roles.FindRoles(accountKey) != 0):
		return ledger.OutcomeApproverNeeded
	case freeze:
		e.setFrozen(account, role)
	case isFrozenLater:
		return ledger.OutcomeFrozenLater
	default:
		e.setFrozen(account, 0)
	}
	return ledger.OutcomeConfirmed
}

func (e *Editor) setFrozen(account uint32, role ledger.RoleSet) {
	if !e.ownsFrozen {
		e.next.Frozen, e.next.Commitment.Frozen, e.ownsFrozen = slices.Clone(e.next.Frozen), chain.Hash{}, true
	}
	e.next.Frozen = e.next.Frozen.setRole(account, role)
}

// ChangeRoles applies all of changes or none. A key never regains a role that it lost in format 3. Otherwise a delayed
// proposal could undo a revocation, and the transactions that the revocation voided could execute.
func (e *Editor) ChangeRoles(changes []ledger.RoleChange) ledger.Outcome {
	roles, outcome := e.next.Roles.ApplyChanges(changes)
	if len(e.next.FindRetiredKeys(hashRoleDifference(roles, e.next.Roles))) > 0 {
		return ledger.OutcomeRetiredKey
	}
	e.replaceRoles(roles)
	return outcome
}

func (e *Editor) replaceRoles(roles ledger.RoleTable) {
	if e.protocol.Format >= chain.Format3 {
		for _, digest := range hashRoleDifference(e.next.Roles, roles) {
			e.next.retiredKeys.appendItem(digest)
		}
	}
	e.next.Roles = roles
}

// hashRoleDifference returns an item of State.retiredKeys for each role that a key has in table and lacks in excluded.
func hashRoleDifference(table, excluded ledger.RoleTable) (digests [][32]byte) {
	for _, entry := range table {
		difference := entry.Roles &^ excluded.FindRoles(entry.Key)
		for role := ledger.RoleSet(1); role < ledger.AllRoles; role <<= 1 {
			if difference&role != 0 {
				digests = append(digests, chain.ComputeHash("revoked role", append(entry.Key[:], byte(role))))
			}
		}
	}
	return digests
}

// GetPayout returns the payout with id as edited so far, or nil.
func (e *Editor) GetPayout(id ledger.PayoutID) *Payout { return e.next.Payouts[id] }

// editPayout returns the block's copy of a payout, which it creates if necessary.
func (e *Editor) editPayout(id ledger.PayoutID) *Payout {
	if !e.ownsPayouts {
		e.next.Payouts, e.next.payoutsDigest, e.ownsPayouts = maps.Clone(e.next.Payouts), chain.Hash{}, true
	}
	payout := e.next.Payouts[id]
	if payout == nil || payout.digest != (chain.Hash{}) {
		payout = payout.clone()
		e.next.Payouts[id], e.editedPayouts = payout, append(e.editedPayouts, payout)
	}
	return payout
}

// HasReplacedRoles reports whether protocol sets role keys that the next block adopts.
func (s *State) HasReplacedRoles(protocol *chain.Protocol) bool {
	return protocol.RolesEpoch > s.rolesEpoch
}

// HasLostRole reports whether key has had role in format 3 or later, and lacks it now.
func (s *State) HasLostRole(key chain.Key, role ledger.RoleSet) bool {
	return len(s.FindRetiredKeys(hashRoleDifference(ledger.RoleTable{{Key: key, Roles: role}}, s.Roles))) > 0
}

// Finish returns the state after the block. Role keys that a quorum of stake has
// set are adopted last, so that no transaction of the replaced keys outlasts them.
func (e *Editor) Finish(supply Supply) *State {
	next := &e.next
	if !e.isFormat1() && next.HasReplacedRoles(e.protocol) {
		roles := ledger.NewRoleTable(e.protocol.Roles)
		e.recordRestoredKeys(roles)
		e.replaceRoles(roles)
		next.rolesEpoch = e.protocol.RolesEpoch
	}
	for _, payout := range e.editedPayouts {
		payout.computeDigest()
	}
	next.computeRoot(e.protocol.Format, supply)
	return new(*next)
}
