package orderbook

import (
	"slices"

	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// The ledger refuses a list after any unknown payment to one of its accounts, also the Book's own. So once that has
// happened, later orders to those accounts wait for the list's outcome. Otherwise they could starve it.

type refusedList struct {
	order      *Order
	recipients map[uint32]bool
	// firstPacket is the first one that the refusal may change.
	firstPacket uint64
}

// addRefused follows the refusal in the reply to packet.
func (b *Book) addRefused(order *Order, packet uint64) {
	if slices.ContainsFunc(b.refused, func(list refusedList) bool { return list.order == order }) {
		return
	}
	list := refusedList{order, map[uint32]bool{}, packet + outbox.ReplyLag}
	for _, row := range order.Rows {
		list.recipients[row.Recipient] = true
	}
	b.refused = append(b.refused, list)
}

// awaitsRefused reports whether packet may not hold order, because it shares an account with an earlier refused list
// that the phone is sending.
func (b *Book) awaitsRefused(order *Order, packet uint64) bool {
	return slices.ContainsFunc(b.refused, func(list refusedList) bool {
		earlier := list.order
		isWaiting := earlier.Number < order.Number && list.firstPacket <= packet && earlier.IsSentByPhone() &&
			earlier.LeavesAt <= b.OnlineCount && (earlier.HasRow(StatusQueued) || earlier.HasRow(StatusSent))
		return isWaiting && slices.ContainsFunc(order.Rows, func(row Row) bool { return list.recipients[row.Recipient] })
	})
}
