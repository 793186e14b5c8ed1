package netem

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowReaderGetsUrgentDatagramsFirstAndABoundedBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, urgentKind, otherKind = 40, 0x01, 0x82
		var kinds []byte
		queues := &priorityQueues{receive: func(batch []Datagram) {
			for _, datagram := range batch {
				kinds = append(kinds, datagram.Data[0])
				time.Sleep(time.Millisecond)
			}
		}}
		queues.backlogLimit.Store(limit)
		queues.deliver(slices.Repeat([]Datagram{{Data: []byte{otherKind}}}, 100))
		queues.deliver([]Datagram{{Data: []byte{urgentKind}}})
		for queues.readBacklog() {
			continue
		}
		if index := slices.Index(kinds, urgentKind); index != readBatchSize || len(kinds) != readBatchSize+1+limit {
			t.Errorf("the urgent datagram has index %d of %d, expected %d of %d", index, len(kinds), readBatchSize, readBatchSize+1+limit)
		}
	})
}
