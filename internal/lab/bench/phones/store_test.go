package phones

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowStoreDelaysAPhonesOrdersInTurnAndNotTheSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitTime = 160 * time.Millisecond
		store, start := &slowStore{commitTime: commitTime}, time.Now()
		var orders orderQueue
		for index := range byte(3) {
			orders.add(func() error { return store.Commit(map[string][]byte{"key": {index}}) })
		}
		orders.add(func() error { return io.ErrClosedPipe })
		orders.add(func() error { return nil })
		addTime, err := time.Since(start), orders.wait()
		records, _ := store.Load()
		if addTime != 0 || time.Since(start) != 3*commitTime || records["key"][0] != 2 || !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("adding took %v and all %v, with records %v and error %v", addTime, time.Since(start), records, err)
		}
	})
}
