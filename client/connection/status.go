package connection

import (
	"errors"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
)

// commitAllowance is the usual time from the hand-off to the slot's frame.
const commitAllowance = 2000 * time.Millisecond

// Status describes a Connection. client.Health documents the fields that it shares.
type Status struct {
	Connected, Ready bool
	IsNetworkDown    bool
	IsTokenRefused   bool
	NeedsUpdate      bool
	IsOverloaded     bool
	Problem          string
	Entry            int
	UsesFallback     bool
	NetworkTime      time.Time
	ResumesAt        time.Time
	// FirstAnswerAt is the local time at which a validator first accepted this Connection, deferred it or told it its status. It is zero without a session.
	FirstAnswerAt time.Time
	Height        uint64
	RTT, Lead     time.Duration
	PathHealth    float64
	Usage         Usage
	// Forecast is nil unless the Connection is Ready and the chain advances.
	Forecast *Forecast
}

// Forecast gives expected times, from now.
type Forecast struct {
	// LastAnswer is the time until the answer to the last packet, and is not positive once that is due or
	// the next packet is being prepared. NextAnswer is the time until the answer to the next packet.
	LastAnswer, NextAnswer time.Duration
	// PacketInterval is the mean time between payload packets.
	PacketInterval time.Duration
}

// Usage counts traffic since Start. Byte counts include IP and UDP headers.
type Usage struct {
	BytesSent       uint64
	BytesReceived   uint64
	PacketsSent     uint64
	RepliesReceived uint64
	// LateFrames counts payload packets that the entry acknowledged after their slot boundary, or never.
	LateFrames uint64
	// LateRequests counts requests that took longer than Config.PrepareTime, so that their packet left as cover.
	LateRequests uint64
	// TimerWakeUps counts how often the client ran without a datagram having arrived.
	TimerWakeUps uint64
	// EntryChanges counts moves to a different entry.
	EntryChanges uint64
	// Drops counts datagrams, frames and answers that were malformed, unsolicited or failed verification.
	Drops uint64
}

// GetStatus returns the current state.
func (c *Connection) GetStatus() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, state := time.Now(), &c.entries
	status := Status{Height: c.lightClient.Header().Height, PathHealth: c.replies.computeHealth(), Usage: c.usage}
	status.NeedsUpdate = c.lightClient.NeedsUpdate()
	if current := state.current; current != nil {
		status.FirstAnswerAt = gridtimer.Earliest(c.firstSessionAt, c.firstResponseAt)
		status.Connected, status.Entry = c.socket != nil && state.mode != searchBackups, int(current.entry)
		status.NetworkTime, status.RTT = current.ToNetworkTime(now.Add(-c.sendDelay/2)), max(current.RTT()-c.sendDelay, 0)
		status.UsesFallback, status.IsOverloaded = current.endpoint.isFallback, status.Connected && current.share.IsPartial()
		if c.isSlotted() {
			status.Lead = c.getLead() + c.getCohortOffset()
		}
	}
	switch status.ResumesAt = c.getResumeTime(now); {
	case !status.ResumesAt.IsZero():
		status.Problem = "the network is outside its service hours"
	case !status.Connected && errors.Is(state.refusal, token.ErrExpired):
		status.IsTokenRefused, status.Problem = true, "the device token has expired; request a new one from a registrar"
	case !status.Connected && errors.Is(state.refusal, token.ErrInvalid):
		status.IsTokenRefused, status.Problem = true, "the device token is not valid on this network"
	case !status.Connected && now.Sub(state.deferredAt) < congestedSlots*c.genesis.Parameters.BlockInterval:
		status.IsOverloaded, status.Problem = true, "the entry is overloaded"
	case c.isNetworkDown():
		status.IsNetworkDown, status.Problem = true, "the network is down or out of reach"
	case !status.Connected:
		status.Problem = "no entry has accepted a connection"
	case c.lightClient.GetRequest().Urgent:
		status.Problem = "downloading the mix directory"
	default:
		status.Ready = true
		if !c.isStale(now, c.heightAdvancedAt) {
			status.Forecast = c.computeForecast(now)
		}
	}
	return status
}

func (c *Connection) computeForecast(now time.Time) *Forecast {
	parameters := c.getParameters()
	sendToAnswer := min(parameters.HandoffOffset+commitAllowance, parameters.AnswerDeadline) + c.entries.current.RTT()/2
	if c.isSlotted() {
		sendToAnswer += c.getLead() + c.getCohortOffset()
	} else {
		sendToAnswer += parameters.BlockInterval / 2
	}
	next := c.planPayload(now)
	forecast := &Forecast{
		NextAnswer:     max(c.getNextTurn(next).Sub(now), 0) + sendToAnswer,
		PacketInterval: time.Duration(float64(parameters.BlockInterval) / c.entries.current.share.GetFraction()),
	}
	if !next.isPreparing {
		forecast.LastAnswer = c.schedule.lastSendTime.Add(sendToAnswer).Sub(now)
	}
	return forecast
}

// FindHeader returns the verified proof at height, if it is recent, and the roster changes that lead to its signers.
// It finds none after a fork, and none that a gap separates from a higher held header.
func (c *Connection) FindHeader(height uint64) (proof chain.BlockProof, transitions []chain.Transition, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, known := range c.headers {
		if known.proof.Header.Height == height && c.fork == nil && c.reachesHeldHeaders(index) {
			return *known.proof, known.transitions, true
		}
	}
	return chain.BlockProof{}, nil, false
}

// GetLatestHeader returns the highest verified header and the roster changes since genesis.
func (c *Connection) GetLatestHeader() (chain.Header, []chain.Transition) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lightClient.Header(), c.lightClient.ListTransitions()
}

// CountSlotsWithoutBlock returns the age of the latest header by the entry's clock, without the skipped slots. It ignores
// one of the present slot that came only with a reply, because the next packet must not depend on that.
func (c *Connection) CountSlotsWithoutBlock() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries.current == nil {
		return 0
	}
	slot, header := c.genesis.GetSlot(c.entries.current.ToNetworkTime(time.Now())), c.lightClient.Header()
	if count := len(c.headers); header.Slot >= slot && header.Height > c.announcedHeight && count > 1 {
		header = c.headers[count-2].proof.Header
	}
	skippedCount := c.countSkippedSlots(c.entries.current.ToLocalTime(c.genesis.GetSlotStart(header.Slot)))
	return slot - min(slot, header.Slot+uint64(skippedCount))
}

// CountSkippedSlots returns the number of slots after since that the phone has skipped for an overloaded entry.
func (c *Connection) CountSkippedSlots(since time.Time) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.countSkippedSlots(since)
}

// GetParameters returns the parameters of the latest verified roster.
func (c *Connection) GetParameters() chain.Parameters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return *c.getParameters()
}

// GetWorkingSince returns the local time since which entries have answered the phone, or zero if they do not.
func (c *Connection) GetWorkingSince() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.workingSince
}

// GetAcknowledgedCount returns the number of onions that entries have acknowledged. The first acknowledgement of a
// session counts too, since a handshake is larger than an onion, but only once after each acknowledged onion.
func (c *Connection) GetAcknowledgedCount() uint32 { return c.acknowledgedCount.Load() }

// GetScheduledTime returns the sum of the scheduled gaps before the payload packets so far, including the one that the
// wallet is building and those for which it was not asked. Time without a session adds at most one gap.
func (c *Connection) GetScheduledTime() time.Duration { return time.Duration(c.scheduledTime.Load()) }
