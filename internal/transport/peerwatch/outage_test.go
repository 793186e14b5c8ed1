package peerwatch

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain/chaintest"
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

// A report that omits an excluded member counts towards its return.
func TestOwnOutageKeepsOnlyTheExcludedSuspects(t *testing.T) {
	const step = 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		nodes, dead := startNodes(t, make([]time.Duration, 7)...), chaintest.NewBitmap(5)
		time.Sleep(10 * time.Second)
		nodes[5].down.Store(true)
		nodes[0].SetExcluded(dead)
		time.Sleep(25420 * time.Millisecond)
		hadFaultyLink := false
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += step {
			isCutOff := elapsed%(25*time.Second) < 2*time.Second
			nodes[0].down.Store(isCutOff)
			nodes[0].isDeaf.Store(isCutOff)
			time.Sleep(step)
			verdict := nodes[0].GetVerdict()
			hadFaultyLink = hadFaultyLink || verdict.HasFaultyLink
			if suspects := verdict.GetSuspects(); suspects != dead {
				t.Fatalf("%d suspects %v after the first outage, expected only the dead member", suspects.Count(), elapsed)
			}
		}
		if !hadFaultyLink {
			t.Error("the outages did not fail the link test")
		}
	})
}

// After two outages every validator says that it stalls, so over half of the stake is degraded.
func TestOutagesOfAllLinksKeepTheSuspicionOfAnExcludedDeafMember(t *testing.T) {
	const deafID, outageDuration, outagePeriod = 5, 1500 * time.Millisecond, 25 * time.Second
	synctest.Test(t, func(t *testing.T) {
		nodes, deaf := startNodes(t, make([]time.Duration, 7)...), chaintest.NewBitmap(deafID)
		time.Sleep(10 * time.Second)
		nodes[deafID].isDeaf.Store(true)
		nodes[0].SetExcluded(deaf)
		if time.Sleep(30 * time.Second); nodes[0].listSuspects() != deaf {
			t.Fatalf("%d suspects before the outages, expected only the deaf member", nodes[0].listSuspects().Count())
		}
		setOutage := func(isDown bool) {
			for _, node := range nodes {
				node.down.Store(isDown)
			}
		}
		for range 2 {
			setOutage(true)
			time.Sleep(outageDuration)
			setOutage(false)
			time.Sleep(outagePeriod - outageDuration)
		}
		if verdict := nodes[0].GetVerdict(); verdict.GetSuspects() != deaf {
			t.Errorf("the excluded member has the condition %q, but is not suspected", verdict.Conditions[deafID])
		}
	})
}
