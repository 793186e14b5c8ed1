package client

import (
	"errors"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/token"
)

const (
	// rowsPerPacket is the number of rows of the largest usual size that fit a packet.
	rowsPerPacket = 80
	// commitAllowance is the usual time from the hand-off to the slot's frame.
	commitAllowance = 2000 * time.Millisecond
)

// GetHealth returns the state of the connection and the queue.
func (c *Client) GetHealth() Health {
	c.wallet.mutex.Lock()
	queuedRowCount, failure := c.wallet.queuedRowCount, c.wallet.failure
	unsentRowCount := queuedRowCount
	for _, transaction := range c.wallet.transactions {
		unsentRowCount -= transaction.countRows()
	}
	c.wallet.unlock()
	health := c.connection.getHealth(queuedRowCount, unsentRowCount)
	if failure != nil {
		health.Ready, health.Estimate, health.Problem = false, 0, failure.Error()
	}
	return health
}

func (c *connection) getHealth(queuedRowCount, unsentRowCount int) Health {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, state := time.Now(), &c.entries
	health := Health{
		Height: c.lightClient.Header().Height, PathHealth: c.replies.computeHealth(),
		QueuedRows: queuedRowCount, Usage: c.usage,
	}
	if current := state.current; current != nil {
		health.Connected, health.Entry = c.socket != nil && state.mode != probeBackups, int(current.entry)
		health.NetworkTime, health.RTT = current.ToNetworkTime(now), current.RTT()
		health.UsesFallback = current.endpoint.isFallback
		if c.isSlotted() {
			health.Lead = c.getLead()
		}
	}
	switch {
	case !health.Connected && errors.Is(state.refusal, token.ErrExpired):
		health.Problem = "the device token has expired; request a new one from a registrar"
	case !health.Connected && errors.Is(state.refusal, token.ErrInvalid):
		health.Problem = "the device token is not valid on this network"
	case !health.Connected:
		health.Problem = "no entry has accepted a connection"
	case c.lightClient.GetRequest().Urgent:
		health.Problem = "downloading the mix directory"
	default:
		health.Ready = true
		if !c.isStale(now, c.heightAdvancedAt) {
			health.Estimate = c.estimateCompletion(now, queuedRowCount, unsentRowCount)
		}
	}
	return health
}

func (c *connection) estimateCompletion(now time.Time, queuedRowCount, unsentRowCount int) time.Duration {
	parameters := c.getParameters()
	sendToAnswer := parameters.HandoffOffset + min(commitAllowance, parameters.AnswerDeadline-parameters.HandoffOffset) + c.entries.current.RTT()/2
	if c.isSlotted() {
		sendToAnswer += c.getLead()
	} else {
		sendToAnswer += parameters.BlockInterval / 2
	}
	next := c.planPayload(now)
	if remaining := c.schedule.lastSendTime.Add(sendToAnswer).Sub(now); queuedRowCount > 0 && unsentRowCount == 0 && !next.isPreparing && remaining > 0 {
		return remaining
	}
	packetCount := float64(max((unsentRowCount+rowsPerPacket-1)/rowsPerPacket, 1)) / max(c.replies.computeHealth(), 0.25)
	return max(next.sendAt.Sub(now), 0) + time.Duration((packetCount-1)*float64(parameters.BlockInterval)) + sendToAnswer
}
