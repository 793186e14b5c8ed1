package peerwatch

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// Validator 0 is cut off once, from just before the heartbeats. Faulty validators could use its signature of any suspect.
func TestOwnOutageMakesNoPeerASuspect(t *testing.T) {
	const step = 50 * time.Millisecond
	for _, duration := range []time.Duration{0, 1200 * time.Millisecond, 2 * time.Second, 5 * time.Second} {
		t.Run(fmt.Sprint(duration), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := startNodes(t, make([]time.Duration, 7)...)
				time.Sleep(35420 * time.Millisecond)
				for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += step {
					nodes[0].down.Store(elapsed < duration)
					nodes[0].isDeaf.Store(elapsed < duration)
					time.Sleep(step)
					if count := nodes[0].listSuspects().Count(); count > 0 {
						t.Fatalf("%d suspects %v after the start of the outage, expected 0", count, elapsed)
					}
				}
			})
		})
	}
}
