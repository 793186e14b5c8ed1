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

// awaitedReply is a sent packet that has neither been answered nor timed out.
type awaitedReply struct {
	tag    uint8
	keys   onion.ReplyKeys
	expiry time.Time
	// session carried the packet.
	session *session
	// requestNumber is the wallet's number of the packet, or 0 for cover.
	requestNumber uint64
}

// replyTracker matches replies to packets and measures their loss, for real and cover alike.
type replyTracker struct {
	awaited []awaitedReply
	lastTag uint8
	// Bit i of losses is set if the i-th most recent packet got no reply.
	losses uint32
	// consecutiveLosses counts the losses since the last reply or change of entry.
	consecutiveLosses int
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

func (t *replyTracker) expireReplies(now time.Time, current *session) {
	t.awaited = slices.DeleteFunc(t.awaited, func(awaited awaitedReply) bool {
		isExpired := now.After(awaited.expiry)
		if isExpired {
			if t.recordOutcome(true); awaited.session == current {
				t.consecutiveLosses++
			}
		}
		return isExpired
	})
}

// computeHealth counts packets from before Open as answered, so that one early loss does not raise an alarm.
func (t *replyTracker) computeHealth() float64 {
	return 1 - float64(bits.OnesCount32(t.losses))/healthWindow
}

// handleReply ignores a reply that does not open: a mix replaces a missing reply with such a dummy.
func (c *Connection) handleReply(tag uint8, reply []byte) {
	for index, awaited := range c.replies.awaited {
		if awaited.tag != tag {
			continue
		}
		answer, isAuthentic := message.OpenAnswer(&awaited.keys, reply)
		if !isAuthentic {
			continue
		}
		c.replies.awaited = slices.Delete(c.replies.awaited, index, index+1)
		c.replies.recordOutcome(false)
		c.replies.consecutiveLosses = 0
		c.usage.RepliesReceived++
		if answer != nil && awaited.requestNumber != 0 {
			go func() { c.countWalletError(c.wallet.HandleAnswer(awaited.requestNumber, answer)) }()
		}
		return
	}
}
