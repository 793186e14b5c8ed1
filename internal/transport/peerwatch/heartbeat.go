package peerwatch

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// heartbeat carries one NTP-style exchange, and what the sender has measured of itself. Times are wall clock
// readings in Unix nanoseconds.
type heartbeat struct {
	ready     bool // the sender is caught up and mixes
	request   bool // the recipient should answer at once
	isBlocked bool // see Config.IsBlocked
	// linkCondition is the result of the sender's linkTest, or Restarting.
	linkCondition Condition
	sentAt        int64
	echo          int64         // sentAt of the last heartbeat from the recipient, or 0
	held          time.Duration // from that heartbeat's arrival to sentAt
	// height is that of the sender's last block, which it saved blockAge before sentAt.
	height   uint64
	blockAge time.Duration
	localCauses
	// distance is the sender's round trip to the nearest third of the stake, or 0 if it has not measured that.
	distance time.Duration
}

func (h heartbeat) encode() []byte {
	message := wire.AppendBool(wire.AppendBool(wire.AppendBool(nil, h.ready), h.request), h.isBlocked)
	message = wire.AppendBool(append(message, byte(h.linkCondition)), h.hasInboundLoss)
	for _, field := range []time.Duration{h.busyTime, h.distance} {
		message = binary.BigEndian.AppendUint16(message, uint16(min(field.Milliseconds(), math.MaxUint16)))
	}
	for _, field := range []int64{h.sentAt, h.echo, int64(h.held), int64(h.blockAge)} {
		message = binary.BigEndian.AppendUint64(message, uint64(field))
	}
	return binary.AppendUvarint(message, h.height)
}

func readHeartbeat(reader *wire.Reader) heartbeat {
	h := heartbeat{
		ready: reader.Bool(), request: reader.Bool(), isBlocked: reader.Bool(), linkCondition: Condition(reader.Uint8()),
		localCauses: localCauses{
			hasInboundLoss: reader.Bool(), busyTime: time.Duration(reader.Uint16()) * time.Millisecond,
		},
		distance: time.Duration(reader.Uint16()) * time.Millisecond,
		sentAt:   int64(reader.Uint64()), echo: int64(reader.Uint64()), held: time.Duration(reader.Uint64()),
		blockAge: time.Duration(reader.Uint64()), height: reader.Uvarint(),
	}
	if h.linkCondition >= conditionCount || h.blockAge < 0 {
		reader.Fail("heartbeat has condition %d and block age %v", h.linkCondition, h.blockAge)
	}
	return h
}

func (h heartbeat) measureRoundTrip(requestedAt, arrivedAt int64) time.Duration {
	return time.Duration(arrivedAt-requestedAt) - h.held
}
