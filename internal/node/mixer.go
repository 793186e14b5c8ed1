package node

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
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
		SendBundle: func(to chain.ValidatorID, hasParity bool, data []byte) {
			if hasParity {
				n.transport.mesh.SendWithParity(uint16(to), egress.ClassReply, data)
			} else {
				n.transport.mesh.Send(uint16(to), egress.ClassReply, true, data)
			}
		},
		SendsProbes:       true,
		DrawOnionLoss:     n.environment.DrawOnionLoss,
		IsRelayingToExits: func() bool { return n.transport.mesh.IsSending(egress.ClassExitShard) },
		IsRelayingToQuorum: func() bool {
			return slices.ContainsFunc([]egress.Class{egress.ClassBulk, egress.ClassExitShard, egress.ClassQuorumShard}, n.transport.mesh.IsSending)
		},
		GetPhoneBacklog: func() int { return n.transport.scheduler.GetQueuedBytes(egress.ClassMix) },
		ListPhones:      n.transport.listPhones, Answer: n.answerFromCommitted, Prepare: n.pages.prepareRequest, IsFetching: n.pages.isFetching,
		CountDelayedFrames: func() uint64 { return n.transport.phones.GetStatistics().DelayedFrames },
		ReadTransition:     n.ReadTransition, Links: watchedLinks{n.transport.mesh},
		GetDatagramCosts:     n.transport.getDatagramCosts,
		OnPartialShare:       func() { n.transport.phones.AllowSilence(chain.MaxSkippedSlots * n.genesis.Parameters.BlockInterval) },
		OnProbeVerdictChange: n.signalVerdictChange,
		UsedSlots:            n.loadUsedSlots(), OnUsedSlotsChange: n.usedSlots.changed.notify,
	})
}

// answerRequests passes the decoded requests to answerBatch, which is that of a State or of a View.
func (n *Node) answerRequests(encoded [][]byte, answerBatch func([]ledger.Request, ledgerstate.BlockSource, int) [][]byte) [][]byte {
	requests := n.ledgerState.Load().DecodeRequests(encoded)
	return ledger.SetUnpackFailures(answerBatch(requests, n.pages.getAnswerSource(), message.AnswerSize), requests, message.AnswerSize)
}

// answerFromCommitted answers nothing while the validator is catching up.
func (n *Node) answerFromCommitted(requests [][]byte) [][]byte {
	if !n.serving.Load() {
		return make([][]byte, len(requests))
	}
	return n.answerRequests(requests, n.ledgerState.Load().AnswerBatch)
}

// onExecute lets the mix answer before the votes.
func (n *Node) onExecute(executed replica.Executed) {
	n.mixer.SetExecution(executed.Header, func(requests [][]byte) [][]byte {
		return n.answerRequests(requests, executed.View.AnswerBatch)
	})
}

func (n *Node) onPrevoteQuorum(slot uint64) { n.mixer.SetPrevotedSlot(slot) }

// submitRequests gives the replica the transactions whose delay has ended, and the time at which the mix drains.
func (n *Node) submitRequests() {
	var transactions [][]byte
	for _, request := range n.ledgerState.Load().DecodeRequests(n.mixer.TakeRequests(time.Now())) {
		if len(request.Transactions) > 0 {
			transactions = append(transactions, request.Transactions)
		}
	}
	if len(transactions) > 0 {
		n.replica.Submit(n.getSteadyTime(), transactions)
	}
	n.replica.SetHandoffOffset(n.getSteadyTime(), n.mixer.GetDrainTime())
}
