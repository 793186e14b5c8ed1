// Package outbox decides which of a phone's transactions go into each payload packet.
//
// Invariant: the contents of packet k do not depend on the reply to packet k-1. An exit
// could otherwise recognise a slow or blocked phone by its duplicates. The package has no
// I/O or clock; packets are numbered from 1 in the order in which they are built.
package outbox

import (
	"cmp"
	"slices"
)

// ReplyLag is the distance from a packet to the first one that its reply may affect.
const ReplyLag = 2

// Item is a signed transaction.
type Item struct {
	Sequence uint64
	Data     []byte
}

type entry struct {
	Item
	// firstPacket and lastPacket carried the item, and the reply to resolvingPacket proved its outcome. Zero means none.
	firstPacket, lastPacket, resolvingPacket uint64
}

// Outbox holds signed transactions in order of sequence number. The zero value is empty.
type Outbox struct{ entries []entry }

// Put adds an item that was not signed inside Fill, or replaces the one with its sequence number.
func (o *Outbox) Put(item Item) {
	index, found := slices.BinarySearchFunc(o.entries, item.Sequence, func(e entry, sequence uint64) int {
		return cmp.Compare(e.Sequence, sequence)
	})
	if found {
		o.entries[index] = entry{Item: item}
	} else {
		o.entries = slices.Insert(o.entries, index, entry{Item: item})
	}
}

// Resolve records that the reply to packet proved the outcome of every sequence number below endSequence.
func (o *Outbox) Resolve(endSequence, packet uint64) {
	for i := range o.entries {
		if e := &o.entries[i]; e.Sequence < endSequence && (e.resolvingPacket == 0 || packet < e.resolvingPacket) {
			e.resolvingPacket = packet
		}
	}
}

// Fill returns the items of packet, at most capacity bytes in order of sequence number,
// and the first sequence number whose outcome the reply should prove. In order of priority:
//
//  1. Overdue items that the previous packet left out. Nothing can execute before them.
//  2. New items, which sign returns for the given free bytes. They must have higher
//     sequence numbers than all others. sign is not called if an overdue item did not fit.
//  3. The items first sent in the previous packet, whether or not they are resolved by now.
//  4. The remaining items, oldest first.
func (o *Outbox) Fill(packet uint64, capacity int, sign func(freeBytes int) []Item) (items []Item, firstSequence uint64) {
	o.entries = slices.DeleteFunc(o.entries, func(e entry) bool {
		return e.resolvingPacket != 0 && e.resolvingPacket+ReplyLag <= packet
	})
	// take selects the matching entries until one does not fit, and reports whether all did.
	take := func(matches func(e *entry) bool) bool {
		for i := range o.entries {
			e := &o.entries[i]
			if e.lastPacket == packet || !matches(e) {
				continue
			}
			if len(e.Data) > capacity {
				return false
			}
			capacity -= len(e.Data)
			e.firstPacket, e.lastPacket = cmp.Or(e.firstPacket, packet), packet
		}
		return true
	}
	isOverdue := func(e *entry) bool { return e.lastPacket == 0 || e.lastPacket+1 < packet }
	if take(isOverdue) {
		for _, item := range sign(capacity) {
			o.entries = append(o.entries, entry{Item: item})
		}
		take(isOverdue)
	}
	take(func(e *entry) bool { return e.firstPacket+1 == packet })
	take(func(*entry) bool { return true })

	for _, e := range o.entries {
		if e.lastPacket == packet {
			items = append(items, e.Item)
		}
	}
	if len(items) == 0 {
		o.entries = slices.Clip(o.entries)
		return nil, 0
	}
	return items, o.entries[0].Sequence
}
