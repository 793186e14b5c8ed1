package connection

import (
	"math/bits"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// healthWindow is the number of packets that Health.PathHealth covers.
const healthWindow = 32

// awaitedReply is a packet that was sent less than replyTimeoutSlots ago.
type awaitedReply struct {
	tag    uint8
	keys   onion.ReplyKeys
	sentAt time.Time
	slot   uint64 // of the onion's label
	// session carried the packet.
	session *session
	// requestNumber is the wallet's number of the packet, or 0 for cover.
	requestNumber                   uint64
	isProbe, isExitTest, isAnswered bool
	// guardKey is set for a query to the guard, and isRelayed once the exit's reply says that it has passed it on.
	guardKey  *onion.ReplyKey
	isRelayed bool
	// affectsExits is set for a payload packet, until schedule.exits has its reply.
	affectsExits bool
	trace        *packetTrace
}

// replyTracker matches replies to packets and measures their loss, for real and cover alike.
type replyTracker struct {
	awaited        []awaitedReply
	answeredProbes []answeredProbe
	// isLastProbeLost is set from the loss of a probe, through any entry, until one has its reply and its headers.
	isLastProbeLost bool
	lastTag         uint8
	// Bit i of losses is set if the i-th most recent packet got no reply.
	losses uint32
}

// allocateTag never returns 0, which marks a dummy.
func (t *replyTracker) allocateTag() uint8 {
	t.lastTag = max(t.lastTag+1, 1)
	return t.lastTag
}

func (t *replyTracker) recordOutcome(isLost bool) {
	t.losses <<= 1
	if isLost {
		t.losses |= 1
	}
}

func (c *Connection) getReplyTimeout() time.Duration {
	return replyTimeoutSlots * c.genesis.Parameters.BlockInterval
}

// recordUsableReplies gives schedule.exits the replies that could have proved an outcome. An entry that withholds or
// skips headers causes resends like one that withholds replies.
func (c *Connection) recordUsableReplies() {
	for index := range c.replies.awaited {
		awaited := &c.replies.awaited[index]
		if !awaited.affectsExits || !awaited.isAnswered || !awaited.session.gapAt.Before(awaited.sentAt) {
			continue
		}
		if hasHeader, _ := c.checkHeaders(awaited.slot, awaited.slot); hasHeader {
			isAlwaysCover := awaited.isProbe || awaited.isExitTest
			c.schedule.exits.RecordReply(isAlwaysCover)
			if awaited.requestNumber == 0 {
				c.schedule.guard.selector.RecordCoverReply()
			}
			if awaited.affectsExits = false; !isAlwaysCover {
				awaited.session.unansweredHeaderCount = 0
			}
		}
	}
}

func (c *Connection) expireReplies(now time.Time) {
	c.recordGuardFailures()
	c.recordUsableReplies()
	c.reportTraces(now.Add(-c.getReplyTimeout()))
	c.replies.awaited = slices.DeleteFunc(c.replies.awaited, func(awaited awaitedReply) bool {
		if now.Sub(awaited.sentAt) <= c.getReplyTimeout() {
			return false
		}
		if !awaited.isAnswered {
			c.replies.recordOutcome(true)
		}
		if awaited.isProbe {
			c.recordProbeOutcome(now, awaited)
		}
		return true
	})
	c.expireAnsweredProbes(now)
}

// computeHealth counts packets from before Open as answered, so that one early loss does not raise an alarm.
func (t *replyTracker) computeHealth() float64 {
	return 1 - float64(bits.OnesCount32(t.losses))/healthWindow
}

// reportAcknowledgement tells the wallet if frame, which an entry has acknowledged, held a request.
func (c *Connection) reportAcknowledgement(frame []byte) {
	uplink, _ := message.DecodeUplink(frame) // The phone has encoded it.
	for _, awaited := range c.replies.awaited {
		if awaited.tag == uplink.Tag && awaited.requestNumber != 0 {
			go c.wallet.HandleAcknowledgement(awaited.requestNumber)
		}
	}
}

// handleReply ignores a reply that does not open: a mix replaces a missing reply with such a dummy.
func (c *Connection) handleReply(tag uint8, reply []byte) {
	for index, awaited := range c.replies.awaited {
		if awaited.tag != tag || awaited.isAnswered {
			continue
		}
		awaited.trace.isForwarded = true
		answer, isAuthentic := message.OpenAnswer(&awaited.keys, reply)
		if !isAuthentic {
			continue
		}
		c.replies.awaited[index].isAnswered, awaited.trace.isAnswered = true, true
		c.replies.recordOutcome(false)
		c.usage.RepliesReceived++
		if awaited.guardKey != nil {
			c.replies.awaited[index].isRelayed, answer = answer != nil, message.OpenGuardAnswer(awaited.guardKey, answer)
		}
		if answer != nil && awaited.requestNumber != 0 {
			go c.deliverAnswer(awaited, answer)
		}
		return
	}
}

// deliverAnswer runs without c.mutex.
func (c *Connection) deliverAnswer(awaited awaitedReply, answer []byte) {
	if c.wallet.HandleAnswer(awaited.requestNumber, answer) != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.usage.Drops++
		awaited.trace.isUnproven = true
	}
}
