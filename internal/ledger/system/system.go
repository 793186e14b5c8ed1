// Package system holds the ledger state that lies outside the account tree: role
// keys, payouts, freezes, account keys and the log of office transactions. Each part
// has a proof against HeaderExtension.SystemRoot, which the office verifies.
//
// A State is immutable. An Editor derives the next one and shares what it does not change.
package system

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// Supply holds the money totals. The balances of the accounts and the payouts sum to Opening + Issued - Redeemed.
type Supply struct{ Opening, Issued, Redeemed uint64 }

// AppendTo appends the encoding to buffer.
func (s Supply) AppendTo(buffer []byte) []byte {
	return appendUvarints(buffer, s.Opening, s.Issued, s.Redeemed)
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// State is the system state after one block. Format 1 maintains only Roles, Payouts and officeDigest.
type State struct {
	Roles   ledger.RoleTable
	Payouts map[ledger.PayoutID]*Payout
	Frozen  FrozenSet
	// OfficeLog holds Record digests in execution order, and AccountKeys the key of each account.
	OfficeLog, AccountKeys HashList
	Commitment             ledger.SystemCommitment
	// Root is the value of HeaderExtension.SystemRoot.
	Root chain.Hash

	// retiredKeys holds the replaced account keys, and a digest of each revoked role with its key.
	retiredKeys  HashList
	restoredKeys []restoredKey // from format 4
	rolesEpoch   uint32        // of the last adopted chain.Protocol.Roles
	// recentSlots holds Header.Slot of the last blocks, newest first.
	recentSlots [5]uint64
	slotPeaks   []slotPeak // from format 4, oldest first
	// upgradeSlot is the slot of the last block before format 4.
	upgradeSlot uint64
	// defaultExpirySlot, if not 0, applies to a proposal that has no expiry of its own.
	defaultExpirySlot uint64
	// officeDigest is a hash chain over the ID and height of every office transaction.
	officeDigest chain.Hash

	// Derived from the above.
	payoutsDigest, blinding chain.Hash
	payoutsByPayer          map[uint32]payerEntry // nil until it is needed
}

func sortPayoutIDs(payouts map[ledger.PayoutID]*Payout) []ledger.PayoutID {
	return slices.SortedFunc(maps.Keys(payouts), func(a, b ledger.PayoutID) int { return slices.Compare(a[:], b[:]) })
}

// appendPayoutDigests appends the ID and the digest of every payout.
func (s *State) appendPayoutDigests(buffer []byte) []byte {
	for _, id := range sortPayoutIDs(s.Payouts) {
		buffer = append(append(buffer, id[:]...), s.Payouts[id].digest[:]...)
	}
	return buffer
}

func (s *State) appendCounters(buffer []byte, format chain.Format) []byte {
	buffer = appendUvarints(appendUvarints(buffer, uint64(s.rolesEpoch), s.defaultExpirySlot), s.recentSlots[:]...)
	if format >= chain.Format4 {
		return wire.AppendList(wire.AppendList(appendUvarints(buffer, s.upgradeSlot), s.slotPeaks), s.restoredKeys)
	}
	return buffer
}

func hashMoney(blinding, payoutsDigest chain.Hash) chain.Hash {
	return chain.ComputeHash("money", slices.Concat(blinding[:], payoutsDigest[:]))
}

// computeRoot sets Root and the digests that are zero.
func (s *State) computeRoot(format chain.Format, supply Supply) {
	if format == chain.Format1 {
		s.Root = sha256.Sum256(s.appendPayoutDigests(append(supply.AppendTo([]byte("mxl-system")), s.officeDigest[:]...)))
		return
	}
	if s.payoutsDigest == (chain.Hash{}) {
		s.payoutsDigest = chain.ComputeHash("payouts", s.appendPayoutDigests(nil))
	}
	if s.Commitment.Frozen == (chain.Hash{}) {
		s.Commitment.Frozen = s.Frozen.ComputeDigest()
	}
	retiredRoot := s.retiredKeys.computeRoot()
	s.blinding = chain.ComputeHash("blinding", slices.Concat(s.appendCounters(supply.AppendTo(nil), format), s.officeDigest[:], retiredRoot[:]))
	s.Commitment.Roles, s.Commitment.Money = s.Roles.ComputeDigest(), hashMoney(s.blinding, s.payoutsDigest)
	s.Commitment.OfficeLog, s.Commitment.AccountKeys = s.OfficeLog.computeRoot(), s.AccountKeys.computeRoot()
	s.Root = s.Commitment.ComputeRoot()
}

// FindRetiredKeys returns those of keys that retiredKeys holds.
func (s *State) FindRetiredKeys(keys [][32]byte) map[[32]byte]bool {
	retired := map[[32]byte]bool{}
	if len(keys) == 0 || s.retiredKeys.count == 0 {
		return retired
	}
	requested := make(map[[32]byte]bool, len(keys))
	for _, key := range keys {
		requested[key] = true
	}
	for _, key := range s.retiredKeys.listItems() {
		if requested[key] {
			retired[key] = true
		}
	}
	return retired
}

// AppendTo appends the part of a snapshot that Restore cannot derive.
func (s *State) AppendTo(buffer []byte, format chain.Format) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(s.Payouts)))
	for _, id := range sortPayoutIDs(s.Payouts) {
		buffer = s.Payouts[id].appendTo(append(buffer, id[:]...), format)
	}
	if format == chain.Format1 {
		return buffer
	}
	buffer = codec.AppendAccountNumbers(s.Roles.Append(s.appendCounters(buffer, format)), s.Frozen)
	return joinHashes(binary.AppendUvarint(buffer, uint64(s.retiredKeys.count)), s.retiredKeys.listItems())
}

// NewState returns the state of a genesis with roles. Restore completes it.
func NewState(roles *chain.Roles) *State {
	return &State{Roles: ledger.NewRoleTable(roles), Payouts: map[ledger.PayoutID]*Payout{}}
}

// ReadFrom inverts AppendTo on a result of NewState. Restore completes the state.
func (s *State) ReadFrom(reader *wire.Reader, format chain.Format) {
	var previous []byte
	for range codec.ReadCount(reader, math.MaxInt, 15) {
		var id ledger.PayoutID
		reader.Fill(id[:])
		if slices.Compare(id[:], previous) <= 0 {
			reader.Fail("payout ID %x is not in ascending order", id)
		}
		s.Payouts[id], previous = readPayout(reader, format), id[:]
	}
	if format == chain.Format1 {
		return
	}
	s.rolesEpoch, s.defaultExpirySlot = uint32(reader.Bounded(math.MaxUint32)), reader.Uvarint()
	for index := range s.recentSlots {
		s.recentSlots[index] = reader.Uvarint()
	}
	if format >= chain.Format4 {
		s.upgradeSlot, s.slotPeaks, s.restoredKeys = reader.Uvarint(), readSlotPeaks(reader), readRestoredKeys(reader)
	}
	s.Roles, s.Frozen = ledger.ReadRoleTable(reader), codec.ReadAccountNumbers(reader, ledger.MaxAccounts)
	for range codec.ReadCount(reader, math.MaxInt, 32) {
		s.retiredKeys.appendItem(chain.ReadHash(reader))
	}
}

// Restore derives the rest of a new or decoded state.
func (s *State) Restore(format chain.Format, supply Supply, accounts []ledger.Account, log []Record) {
	for index := range log {
		s.extendOfficeDigest(&log[index])
	}
	if format != chain.Format1 {
		s.buildLists(accounts, log)
		s.indexPayers()
	}
	s.computeRoot(format, supply)
}

func (s *State) extendOfficeDigest(record *Record) {
	s.officeDigest = sha256.Sum256(record.AppendTo(s.officeDigest[:], chain.Format1))
}

func (s *State) buildLists(accounts []ledger.Account, log []Record) {
	for index := range accounts {
		s.AccountKeys.appendItem(accounts[index].Key)
	}
	for index := range log {
		s.OfficeLog.appendItem(log[index].ComputeDigest())
	}
}
