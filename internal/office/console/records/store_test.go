package records

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
)

func TestWaitingUpdatesDoNotBlockAView(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, err := Open(t.TempDir(), passphrase)
		requireNoError(t, err)
		defer store.Close()
		var group sync.WaitGroup
		defer group.Wait()
		released := make(chan struct{})
		defer close(released)
		for range 2 * maxConnections {
			group.Go(func() {
				if err := store.Update(context.WithoutCancel(t.Context()), func(*Tx) error { <-released; return nil }); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		requireNoError(t, store.View(t.Context(), func(tx *Tx) error { _, err := tx.CountHouseholds(); return err }))
	})
}
