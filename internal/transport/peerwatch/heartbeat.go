package peerwatch

import (
	"encoding/binary"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// heartbeat carries one NTP-style exchange. Times are steady times in Unix nanoseconds.
type heartbeat struct {
	ready   bool // the sender is caught up and mixes
	request bool // the recipient should answer at once
	sentAt  int64
	echo    int64         // sentAt of the last heartbeat from the recipient, or 0
	held    time.Duration // from that heartbeat's arrival to sentAt
}

func (h heartbeat) encode() []byte {
	message := wire.AppendBool(wire.AppendBool(nil, h.ready), h.request)
	for _, field := range []int64{h.sentAt, h.echo, int64(h.held)} {
		message = binary.BigEndian.AppendUint64(message, uint64(field))
	}
	return message
}

func readHeartbeat(reader *wire.Reader) heartbeat {
	return heartbeat{reader.Bool(), reader.Bool(), int64(reader.Uint64()), int64(reader.Uint64()), time.Duration(reader.Uint64())}
}

// measureOffset returns the sender's steady time minus the recipient's. It fails if the exchange was
// delayed, for example because a process was paused.
func (h heartbeat) measureOffset(arrivedAt int64) (offset time.Duration, ok bool) {
	roundTrip := time.Duration(arrivedAt-h.echo) - h.held
	if h.echo == 0 || roundTrip < 0 || roundTrip > maxRoundTrip {
		return 0, false
	}
	return time.Duration(h.sentAt-arrivedAt) + roundTrip/2, true
}
