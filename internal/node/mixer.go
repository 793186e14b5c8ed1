package node

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/egress"
)

// This file connects the mix, to which requests are opaque, with the ledger.

func (n *Node) createMixer() *mix.Mixer {
	return mix.New(mix.Config{
		Genesis: n.genesis, Clock: n.clock, Scheme: &n.scheme, Signer: n.signer, UplinkBitsPerSecond: n.getUplinkRate(),
		SendAt: func(departure time.Time, to chain.ValidatorID, data []byte) {
			n.transport.mesh.SendAt(departure, uint16(to), data)
		},
		SendBundle: func(to chain.ValidatorID, data []byte) {
			n.transport.mesh.SendWithParity(uint16(to), egress.ClassReply, data)
		},
		SendsProbes:       true,
		IsRelayingToExits: func() bool { return n.transport.mesh.IsSending(egress.ClassExitShard) },
		GetPhoneBacklog:   func() int { return n.transport.scheduler.GetQueuedBytes(egress.ClassMix) },
		ListPhones:        n.transport.listPhones, Answer: n.answerFromCommitted, IsFetching: n.pages.isFetching,
		CountDelayedFrames: func() uint64 { return n.transport.phones.GetStatistics().DelayedFrames },
		ReadTransition:     n.ReadTransition, Links: watchedLinks{n.transport.mesh},
		OnSelfTestChange: n.signalVerdictChange,
		UsedSlots:        n.loadUsedSlots(), OnUsedSlotsChange: n.usedSlots.changed.notify,
	})
}

func decodeRequests(requests [][]byte) []ledger.Request {
	decoded := make([]ledger.Request, len(requests))
	for index, request := range requests {
		decoded[index], _ = ledger.DecodeRequest(request) // A malformed request gets no answer.
	}
	return decoded
}

// answerFromCommitted answers nothing while the validator is catching up.
func (n *Node) answerFromCommitted(requests [][]byte) [][]byte {
	if !n.serving.Load() {
		return make([][]byte, len(requests))
	}
	return n.ledgerState.Load().AnswerBatch(decodeRequests(requests), n.pages.getLocalBlocks(), message.AnswerSize)
}

// onExecute lets the mix answer before the votes.
func (n *Node) onExecute(executed replica.Executed) {
	n.mixer.SetExecution(executed.Header, func(requests [][]byte) [][]byte {
		return executed.View.AnswerBatch(decodeRequests(requests), n.pages.getLocalBlocks(), message.AnswerSize)
	})
}

// submitRequests gives the replica the transactions whose delay has ended, and the time at which the mix drains.
func (n *Node) submitRequests() {
	var transactions [][]byte
	requests := decodeRequests(n.mixer.TakeRequests(time.Now()))
	n.queuePageRequests(requests)
	for _, request := range requests {
		if len(request.Transactions) > 0 {
			transactions = append(transactions, request.Transactions)
		}
	}
	if len(transactions) > 0 {
		n.replica.Submit(n.getSteadyTime(), transactions)
	}
	n.replica.SetHandoffOffset(n.getSteadyTime(), n.mixer.GetDrainTime())
}
