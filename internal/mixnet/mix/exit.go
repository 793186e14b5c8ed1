package mix

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

const maxDeliveries = 100_000

// delivery is a payload packet, real or cover, that waits for its slot to settle.
type delivery struct {
	answerSlot uint64
	ready      time.Time // local end of the exit's delay
	replyBlock sphinx.ReplyBlock
	request    *ledger.Request // nil for cover
}

// heldTransactions are the transactions of one packet, until the exit's delay ends.
type heldTransactions struct {
	ready time.Time
	data  []byte
}

// TakeTransactions removes and returns the transactions, grouped by packet, whose delay has ended at now.
func (m *Mixer) TakeTransactions(now time.Time) (transactions [][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.transactions = slices.DeleteFunc(m.transactions, func(held heldTransactions) bool {
		if held.ready.After(now) {
			return false
		}
		transactions = append(transactions, held.data)
		return true
	})
	return transactions
}

func (m *Mixer) deliver(ready time.Time, result *sphinx.Result) dropReason {
	kind, content := message.DecodeBody(result.Body)
	switch {
	case kind == message.BodyDrop:
		return ""
	case kind == message.BodyLoop:
		return m.sendReply(ready, &result.ReplyBlock, nil)
	case len(m.deliveries) >= maxDeliveries:
		return dropExitFull
	}
	genesis, networkReady := m.config.Genesis, m.config.Clock.ToNetwork(ready)
	item := delivery{GetAnswerSlot(genesis, uint64(result.Slot), networkReady), ready, result.ReplyBlock, nil}
	m.statistics.Delivered++
	if networkReady.Sub(genesis.GetSlotStart(item.answerSlot)) > genesis.Parameters.HandoffOffset {
		m.statistics.DeliveredLate++
	}
	var reason dropReason
	if kind == message.BodyRequest {
		item.request, reason = m.acceptRequest(ready, content)
	}
	// A packet is answered even if its request was dropped, so the drop is not visible on a link.
	m.deliveries = append(m.deliveries, item)
	return reason
}

func (m *Mixer) acceptRequest(ready time.Time, content []byte) (*ledger.Request, dropReason) {
	request, err := ledger.DecodeRequest(content)
	if err != nil {
		return nil, dropMalformed
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.transactions) >= maxDeliveries {
		return &request, dropExitFull
	}
	if len(request.Transactions) > 0 {
		m.transactions = append(m.transactions, heldTransactions{ready, request.Transactions})
	}
	return &request, ""
}

// answerDeliveries answers the packets of settled slots. Every reply's delay starts after all answers
// are computed, so a real packet is answered no later than cover.
func (m *Mixer) answerDeliveries() {
	var due []delivery
	var requests []ledger.Request
	m.deliveries = slices.DeleteFunc(m.deliveries, func(item delivery) bool {
		// The second condition releases packets that a backward step of network time has stranded.
		if item.answerSlot > m.settledSlot && item.answerSlot <= m.currentSlot+pastSlotCount {
			return false
		}
		due = append(due, item)
		if item.request != nil {
			requests = append(requests, *item.request)
		}
		return true
	})
	if len(due) == 0 {
		return
	}
	answers := m.config.Answer(requests)
	start := time.Now()
	for _, item := range due {
		var answer []byte
		if item.request != nil {
			answer, answers = answers[0], answers[1:]
		}
		ready := item.ready
		if ready.Before(start) {
			ready = start
		}
		if reason := m.sendReply(ready, &item.replyBlock, answer); reason != "" {
			m.countDrop(reason)
		}
	}
}

func (m *Mixer) sendReply(ready time.Time, replyBlock *sphinx.ReplyBlock, answer []byte) dropReason {
	packet, firstHop, delay := replyBlock.Seal(message.EncodeReplyBody(answer))
	if !m.isValidDelay(delay) {
		return dropRoute
	}
	return m.forward(ready.Add(delay), firstHop, packet)
}
