// Package outbox decides which of a phone's transactions go into each payload packet.
//
// Invariant: the contents of packet k do not depend on the reply to packet k-1. An exit
// could otherwise recognise a slow or blocked phone by its duplicates. The package has no
// I/O or clock; packets are numbered from 1 in the order in which they are built.
//
// Invariant: every item is sent within a bounded number of packets, whatever becomes of the others. Groups take turns,
// and so do the unanswered items of a carried group.
//
// The package is a part of package client and no supported API: it may change in any release.
package outbox

import (
	"cmp"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// ReplyLag is the distance from a packet to the first one that its reply may affect.
const ReplyLag = 2

// Nobody can verify another account's item before it executes, so an invalid one must not fill every packet.
const (
	// After unansweredSendCount sends without progress, an item is unanswered. All unanswered items together get one
	// packet in unansweredPeriod, and the packets for which nothing else is due.
	unansweredSendCount = 4
	unansweredPeriod    = 4
	// After maxPromptSends without progress, an item is due only once in backoffPackets.
	maxPromptSends = 20
	backoffPackets = 10
)

// MaxOwnWait is the number of packets that other groups may take while OwnGroup is due.
const MaxOwnWait = 2

// Group names the items that may share a packet: those of one account. An exit that saw two accounts in
// a packet would know that one is carried, and a reply has room for one Merkle path.
type Group uint64

// OwnGroup is the phone's own account.
const OwnGroup Group = 0

// Item is a signed transaction, or a signed query that has a Group of its own.
type Item struct {
	Group Group
	// ID is unique within the group, and orders it.
	ID   uint64
	Data []byte
	// Packing selects a packet's form of a transaction, which is savedSize bytes shorter than Data.
	savedSize int
	Packing   ledger.Packing
	// HasViewKey is the signer's flag for the submission of a carried item.
	HasViewKey bool
	// SendCount counts the packets that held the item since its last progress. A caller that restarts may restore it.
	SendCount int
}

// NewTransactionItem returns the item of a well-formed transaction.
func NewTransactionItem(group Group, id uint64, signed ledger.Transaction, packing ledger.Packing) Item {
	contents, _ := signed.Decode()
	return Item{Group: group, ID: id, Data: signed, Packing: packing, savedSize: len(signed) - contents.ComputePackedSize(packing)}
}

func (i *Item) getSize() int { return len(i.Data) - i.savedSize }

type entry struct {
	Item
	// duePacket is the first packet in which the item is new or overdue.
	duePacket uint64
	// lastPacket carried the item, and expiryPacket is the first that must not. Zero means none.
	lastPacket, expiryPacket uint64
	// progress is the latest packet whose reply made progress, and appliedProgress the one that has reset SendCount.
	progress        Lagged[uint64]
	appliedProgress uint64
	// arrival orders the carried items that were added since the first packet. It is 0 for any other item.
	arrival uint64
}

// Outbox holds signed items. The zero value is empty.
type Outbox struct {
	// NextGroup breaks ties between groups of equal arrival: the first one from it on wins, in cyclic order. A caller that
	// restarts must restore it, or sessions of one packet would all serve the same group.
	NextGroup Group

	entries     []entry // by group and ID
	lastPacket  uint64
	lastGroup   Group
	lastArrival uint64
	// unansweredPacket is the first packet that unanswered items may take from others.
	unansweredPacket uint64
	// unsignedSince is the first packet that a Source's waiting rows could have used, or 0.
	unsignedSince uint64
	// unsignedArrival is entry.arrival for those rows.
	unsignedArrival uint64
}

// Source signs the phone's own payments at the last moment.
type Source struct {
	// HasUnsigned reports whether SignItems would return an item for an empty packet.
	HasUnsigned func() bool
	// IsPaused keeps the items of OwnGroup out of the packet.
	IsPaused bool
	// YieldsRepeats leaves a packet empty that would only repeat the items of OwnGroup.
	YieldsRepeats bool
	// IsBlockMissing limits new items to those that fit one packet beside all items of OwnGroup. Signed items cannot be
	// merged, so each further packet of them would cost a slot after a halt.
	IsBlockMissing bool
	// DelayedIDs keeps only those items of OwnGroup out of it.
	DelayedIDs []uint64
	// SignItems returns new items of OwnGroup with at most freeBytes in total. repeatBytes of those would hold the items
	// that were first sent in the previous packet.
	SignItems func(freeBytes, repeatBytes int) []Item
}

func (s Source) isDelayed(e *entry) bool {
	return e.Group == OwnGroup && (s.IsPaused || slices.Contains(s.DelayedIDs, e.ID))
}

func (o *Outbox) findEntry(group Group, id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(o.entries, id, func(e entry, id uint64) int {
		return cmp.Or(cmp.Compare(e.Group, group), cmp.Compare(e.ID, id))
	})
}

// Put adds an item, or replaces the one with its group and ID.
func (o *Outbox) Put(item Item) {
	added := entry{Item: item, duePacket: o.lastPacket + 1}
	if item.Group != OwnGroup {
		added.arrival = o.allocateArrival()
	}
	if index, found := o.findEntry(item.Group, item.ID); found {
		o.entries[index] = added
	} else {
		o.entries = slices.Insert(o.entries, index, added)
	}
}

// allocateArrival returns 0 before the first packet, so that NextGroup orders what a caller restores.
func (o *Outbox) allocateArrival() uint64 {
	if o.lastPacket > 0 {
		o.lastArrival++
	}
	return o.lastArrival
}

// NoteUnsigned records the arrival of rows that the Source will sign.
func (o *Outbox) NoteUnsigned() {
	if o.unsignedArrival == 0 {
		o.unsignedArrival = o.allocateArrival()
	}
}

// Resolve records that the reply to packet proved an item's outcome. packet is 0 if the cause is not a reply.
func (o *Outbox) Resolve(group Group, id, packet uint64) {
	if index, found := o.findEntry(group, id); found {
		e := &o.entries[index]
		e.expiryPacket = min(cmp.Or(e.expiryPacket, math.MaxUint64), packet+ReplyLag)
		if packet == 0 {
			e.expiryPacket = 1
		}
	}
}

// NoteProgress records that the reply to packet brought an item's outcome closer, which ends its backoff.
func (o *Outbox) NoteProgress(group Group, id, packet uint64) {
	if index, found := o.findEntry(group, id); found {
		o.entries[index].progress.Set(packet, packet)
	}
}

// GetOldestOwnID returns the lowest ID of OwnGroup as the packet that Fill is building may know it.
func (o *Outbox) GetOldestOwnID() (id uint64, found bool) {
	if len(o.entries) == 0 || o.entries[0].Group != OwnGroup {
		return 0, false
	}
	return o.entries[0].ID, true
}

// CountGroups returns the number of groups that had items at the last Fill, or have got some since.
func (o *Outbox) CountGroups() (count int) {
	for index, e := range o.entries {
		if index == 0 || e.Group != o.entries[index-1].Group {
			count++
		}
	}
	return count
}

// applyReplies applies the outcomes and the progress that packet may depend on.
func (o *Outbox) applyReplies(packet uint64) {
	o.entries = slices.DeleteFunc(o.entries, func(e entry) bool { return e.expiryPacket != 0 && e.expiryPacket <= packet })
	for index := range o.entries {
		e := &o.entries[index]
		if progress := e.progress.Get(packet); progress != e.appliedProgress {
			e.appliedProgress, e.SendCount, e.duePacket = progress, 0, min(e.duePacket, packet)
		}
	}
}

// listDue returns the due entries and one for any unsigned rows, by the time that they have been due and then by arrival.
func (o *Outbox) listDue(packet uint64, source Source) (due []*entry) {
	if !source.HasUnsigned() {
		o.unsignedSince, o.unsignedArrival = 0, 0
	} else {
		o.unsignedSince = cmp.Or(o.unsignedSince, packet)
		due = append(due, &entry{duePacket: o.unsignedSince, arrival: o.unsignedArrival})
	}
	for index := range o.entries {
		if e := &o.entries[index]; e.duePacket <= packet && !source.isDelayed(e) {
			due = append(due, e)
		}
	}
	slices.SortStableFunc(due, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.duePacket, b.duePacket), cmp.Compare(a.arrival, b.arrival),
			cmp.Compare(a.Group-o.NextGroup, b.Group-o.NextGroup))
	})
	return due
}

// selectGroup returns the group of due[0], unless MaxOwnWait or unansweredPeriod gives packet to another one. If
// nothing is due, it returns the group of the previous packet.
func (o *Outbox) selectGroup(packet uint64, due []*entry) Group {
	if len(due) == 0 {
		return o.lastGroup
	}
	index := slices.IndexFunc(due, func(e *entry) bool { return e.Group == OwnGroup && e.duePacket+MaxOwnWait <= packet })
	if index < 0 && packet < o.unansweredPacket {
		index = slices.IndexFunc(due, func(e *entry) bool { return !e.isUnanswered() })
	}
	selected := due[max(index, 0)]
	if selected.isUnanswered() {
		o.unansweredPacket = packet + unansweredPeriod
	}
	if index <= 0 {
		o.NextGroup = selected.Group + 1
	}
	return selected.Group
}

// listGroup returns the entries of group by ID, except that the unanswered ones are last, least recently sent first.
// A transaction that executes before one with a much lower sequence number makes that one void.
func (o *Outbox) listGroup(group Group) (entries []*entry) {
	for index := range o.entries {
		if e := &o.entries[index]; e.Group == group {
			entries = append(entries, e)
		}
	}
	slices.SortStableFunc(entries, func(a, b *entry) int {
		switch {
		case a.isUnanswered() && b.isUnanswered():
			return cmp.Or(cmp.Compare(a.lastPacket, b.lastPacket), cmp.Compare(a.SendCount, b.SendCount))
		case a.isUnanswered() || b.isUnanswered():
			return cmp.Compare(a.SendCount, b.SendCount)
		}
		return 0
	})
	return entries
}

// Fill returns the items of packet: those of one group, by ID, with at most getCapacity(group) bytes.
// In order of priority:
//
//  1. Items that were never sent, and overdue items that the previous packet left out.
//  2. New items from source, unless an item of rule 1 did not fit.
//  3. The items first sent in the previous packet, whether or not they are resolved by now.
//  4. The remaining items, oldest first.
func (o *Outbox) Fill(packet uint64, getCapacity func(Group) int, source Source) (items []Item) {
	o.applyReplies(packet)
	due := o.listDue(packet, source)
	group := o.selectGroup(packet, due)
	o.lastPacket, o.lastGroup = packet-1, group
	capacity := getCapacity(group)
	if group == OwnGroup && (source.IsPaused || source.YieldsRepeats && len(due) == 0) {
		capacity = 0
	}
	// takeEntries selects the matching entries until one does not fit, and reports whether all did.
	takeEntries := func(matches func(e *entry) bool) bool {
		for _, e := range o.listGroup(group) {
			if e.lastPacket == packet || source.isDelayed(e) || !matches(e) {
				continue
			}
			if e.getSize() > capacity {
				return false
			}
			capacity -= e.getSize()
			if e.lastPacket, e.duePacket, e.SendCount = packet, packet+ReplyLag, e.SendCount+1; e.isBackedOff() {
				e.duePacket = packet + backoffPackets
			}
		}
		return true
	}
	isDue := func(e *entry) bool { return e.duePacket <= packet }
	isRepeat := func(e *entry) bool { return e.SendCount == 1 }
	if takeEntries(isDue) && group == OwnGroup && o.unsignedSince != 0 {
		freeBytes, repeatBytes := capacity, 0
		for _, e := range o.listGroup(group) {
			switch {
			case e.lastPacket == packet || source.isDelayed(e):
			case source.IsBlockMissing:
				freeBytes -= e.getSize()
			case isRepeat(e):
				repeatBytes += e.getSize()
			}
		}
		for _, item := range source.SignItems(max(freeBytes, 0), repeatBytes) {
			o.Put(item)
		}
		takeEntries(isDue)
	}
	takeEntries(isRepeat)
	takeEntries(func(e *entry) bool { return !e.isBackedOff() })

	if o.lastPacket = packet; group == OwnGroup {
		o.unsignedSince, o.unsignedArrival = 0, 0
	}
	for index := range o.entries {
		if e := &o.entries[index]; e.lastPacket == packet {
			items = append(items, e.Item)
		} else if e.Group == group {
			e.duePacket = max(e.duePacket, packet+1) // Its group has had its turn.
		}
	}
	if len(o.entries) == 0 {
		o.entries = nil
	}
	return items
}

func (e *entry) isUnanswered() bool { return e.Group != OwnGroup && e.SendCount >= unansweredSendCount }

func (e *entry) isBackedOff() bool { return e.Group != OwnGroup && e.SendCount >= maxPromptSends }

// Lagged is a value that replies change and packets read. The zero value holds the zero T.
type Lagged[T any] struct {
	current T
	changes []laggedChange[T]
}

type laggedChange[T any] struct {
	firstPacket uint64
	value       T
}

// Set records a change by the reply to packet. packet is 0 if the cause is not a reply.
func (l *Lagged[T]) Set(value T, packet uint64) {
	if packet == 0 {
		*l = Lagged[T]{current: value}
		return
	}
	firstPacket := packet + ReplyLag
	if count := len(l.changes); count > 0 {
		// A reordered reply's value includes the effect of the replies that were applied before it.
		firstPacket = max(firstPacket, l.changes[count-1].firstPacket)
	}
	l.changes = append(l.changes, laggedChange[T]{firstPacket, value})
}

// Get returns the value for packet. Successive calls must not decrease packet.
func (l *Lagged[T]) Get(packet uint64) T {
	l.changes = slices.DeleteFunc(l.changes, func(change laggedChange[T]) bool {
		if change.firstPacket <= packet {
			l.current = change.value
		}
		return change.firstPacket <= packet
	})
	return l.current
}
