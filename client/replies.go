package client

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

// healthWindow is the number of packets that Health.PathHealth covers.
const healthWindow = 32

// awaitedReply is a sent packet that has neither been answered nor timed out.
type awaitedReply struct {
	tag    uint32
	keys   []sphinx.ReplyKeys // one per path
	expiry time.Time
	// session carried the packet.
	session *session
	// requestNumber is the wallet's number of the packet, or 0 for cover.
	requestNumber uint64
}

func (a *awaitedReply) openReply(payload []byte) (body []byte, ok bool) {
	for i := 0; i < len(a.keys) && !ok; i++ {
		body, ok = a.keys[i].Open(payload)
	}
	return body, ok
}

// replyTracker matches replies to packets and measures their loss, for real and cover alike.
type replyTracker struct {
	awaited []awaitedReply
	// Bit i of losses is set if the i-th most recent packet got no reply.
	losses uint32
	// consecutiveLosses counts the losses since the last reply or change of entry.
	consecutiveLosses int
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

func (c *connection) handleReply(tag uint32, payload []byte) error {
	index := slices.IndexFunc(c.replies.awaited, func(awaited awaitedReply) bool { return awaited.tag == tag })
	if index < 0 {
		return nil // A dummy, or the reply to a packet from before a restart.
	}
	awaited := c.replies.awaited[index]
	body, ok := awaited.openReply(payload)
	if !ok {
		return errors.New("reply fails its integrity check")
	}
	c.replies.awaited = slices.Delete(c.replies.awaited, index, index+1)
	c.replies.recordOutcome(false)
	c.replies.consecutiveLosses = 0
	c.usage.RepliesReceived++
	if answer := message.DecodeReplyBody(body); answer != nil && awaited.requestNumber != 0 {
		go func() { c.countWalletError(c.wallet.handleAnswer(awaited.requestNumber, answer)) }()
	}
	return nil
}
