package client

import (
	"errors"
	"time"

	"github.com/bilvana/mixledger/client/connection"
	"github.com/bilvana/mixledger/client/outbox"
)

// rowsPerPacket is the number of rows of the largest usual size that fit a packet.
const rowsPerPacket = 40

// maxOnePartAccounts is about the number of accounts up to which one answer holds a statement.
const maxOnePartAccounts = 511

// maxUnansweredRequests is the number of consecutive requests without an answer that set Health.IsUnanswered.
const maxUnansweredRequests = 18

// GetHealth returns the state of the connection and the queue.
func (c *Client) GetHealth() Health {
	c.wallet.mutex.Lock()
	queuedRowCount, failure := c.wallet.history.countOpenRows(), c.wallet.checkActive()
	unsentRowCount := queuedRowCount
	for _, transaction := range c.wallet.book.Transactions {
		unsentRowCount = max(unsentRowCount-transaction.CountRows(), 0)
	}
	// The wallet's own rows can follow this many packets of other accounts.
	carriedCount := min(c.wallet.carrier.countOpen(), outbox.MaxOwnWait)
	needsHistory, isReplaced, isTakingOver := c.wallet.book.NeedsHistory(), c.wallet.book.IsReplaced, c.wallet.book.IsTakingOver()
	isReading := c.wallet.paidLog.isReading() && c.wallet.paidLog.Reading.IsActive
	accountCount := c.wallet.balance.Proven.AccountCount
	isUnanswered := c.wallet.packets.unansweredCount >= maxUnansweredRequests
	c.wallet.unlock()
	status := c.connection.GetStatus()
	health := Health{
		Connected: status.Connected, Ready: status.Ready, Problem: status.Problem, Entry: status.Entry,
		UsesFallback: status.UsesFallback, NetworkTime: status.NetworkTime, Height: status.Height, RTT: status.RTT,
		Lead: status.Lead, PathHealth: status.PathHealth, QueuedRows: queuedRowCount, Usage: Usage(status.Usage),
		IsReplaced: isReplaced, IsTakingOver: isTakingOver, IsReadingHistory: isReading && failure == nil,
		IsNetworkDown: status.IsNetworkDown, IsOverloaded: status.IsOverloaded, NeedsUpdate: status.NeedsUpdate, ResumesAt: status.ResumesAt,
	}
	health.IsUnanswered, health.IsTokenRefused = isUnanswered && status.Ready && failure == nil, status.IsTokenRefused
	if failure != nil {
		health.Ready, health.Problem, health.IsForked = false, failure.Error(), errors.Is(failure, ErrFork)
		health.HasStorageFailure = errors.Is(failure, ErrStorage)
	} else if status.Forecast != nil && !health.IsUnanswered {
		health.Estimate = estimateCompletion(status, queuedRowCount, unsentRowCount)
		if queuedRowCount > 0 {
			health.Estimate += time.Duration(carriedCount) * status.Forecast.PacketInterval
		}
		if needsHistory {
			health.Estimate += outbox.ReplyLag * status.Forecast.PacketInterval
			if accountCount == 0 || accountCount > maxOnePartAccounts {
				health.Estimate += status.Forecast.PacketInterval
			}
		}
	}
	return health
}

func estimateCompletion(status connection.Status, queuedRowCount, unsentRowCount int) time.Duration {
	forecast := status.Forecast
	if queuedRowCount > 0 && unsentRowCount == 0 && forecast.LastAnswer > 0 {
		return forecast.LastAnswer
	}
	packetCount := float64(max((unsentRowCount+rowsPerPacket-1)/rowsPerPacket, 1)) / max(status.PathHealth, 0.25)
	return forecast.NextAnswer + time.Duration((packetCount-1)*float64(forecast.PacketInterval))
}
