package egress

import (
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Remote hosts decide how much traffic ClassSync has. So it has no order of its own: the Source, SendDatagram and the
// streams of PaceListener share its bytes equally, and the datagrams of SendDatagram leave in turn by host.

// maxSyncDatagrams of SendDatagram wait at a time.
const maxSyncDatagrams = 4096

// syncLaneCount counts the Source, SendDatagram and the streams.
const syncLaneCount = 3

// sendSync gives the rest of a tick to ClassSync.
func (s *Scheduler) sendSync(now time.Time, source Source) {
	// Each lane sends once and returns the size, or 0. It becomes nil after that.
	lanes := [syncLaneCount]func() int{
		func() int { return s.sendFromSource(now, source, ClassSync) },
		func() int { return s.sendDirect(now, ClassSync) },
		s.grantStream,
	}
	for s.hasRoom() {
		next := -1
		for lane, send := range lanes {
			if send != nil && (next < 0 || s.syncLeadBytes[lane] < s.syncLeadBytes[next]) {
				next = lane
			}
		}
		if next < 0 {
			return
		}
		size, leadBytes := lanes[next](), s.syncLeadBytes[next]
		if size == 0 {
			lanes[next] = nil
			continue
		}
		for lane := range lanes {
			s.syncLeadBytes[lane] = max(s.syncLeadBytes[lane]-leadBytes, 0)
		}
		s.syncLeadBytes[next] = size
	}
}

// queueSync is called with the mutex held.
func (s *Scheduler) queueSync(datagram udp.Datagram, expiry time.Time) {
	_, isEvicted := s.syncQueue.Push(datagram.Address, directDatagram{datagram, expiry}, maxSyncDatagrams)
	if isEvicted {
		s.refusedCount++
	}
}
