package inprocess

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/node"
)

const steppedValidatorCount = 4

// relaunchWithSteppedClocks returns the error of every validator's wall clock, in nanoseconds.
func (n *Network) relaunchWithSteppedClocks() *atomic.Int64 {
	clockError := new(atomic.Int64)
	for index := range steppedValidatorCount {
		n.relaunchWithEnvironment(index, func(environment *node.Environment) {
			environment.ReadWallClock = func() time.Time { return time.Now().Add(time.Duration(clockError.Load())) }
		})
	}
	return clockError
}

func TestPaymentsResumeOnceTheUsedSlotsHavePassedAgain(t *testing.T) {
	const stepBack = 3 * time.Minute
	Run(t, steppedValidatorCount, func(t *testing.T, n *Network) {
		clockError, phone := n.relaunchWithSteppedClocks(), n.OpenPhone(0)
		time.Sleep(stepBack + time.Minute)
		clockError.Store(int64(-stepBack))
		startedAt := time.Now()
		time.Sleep(time.Minute)
		for index := range steppedValidatorCount {
			if problem := n.GetStatus(index).Problem; !strings.Contains(problem, "network time has stepped back") {
				t.Errorf("validator %d reports %q", index, problem)
			}
		}
		n.ConfirmPayment(phone, "during the used slots", 1, 2)
		if elapsed := time.Since(startedAt); elapsed > stepBack+time.Minute {
			t.Fatalf("payments resumed %v after a step back of %v", elapsed, stepBack)
		}
	})
}

func TestNetworkFollowsStepsOfAllWallClocksAndConfirmsPayments(t *testing.T) {
	wrongOffsets := []time.Duration{-3 * time.Minute, 25 * time.Second, -25 * time.Second, 72 * time.Hour}
	for _, wrongOffset := range longtest.Choose(wrongOffsets[:2], wrongOffsets) {
		t.Run(wrongOffset.String(), func(t *testing.T) {
			t.Parallel()
			Run(t, steppedValidatorCount, func(t *testing.T, n *Network) {
				time.Sleep(3 * time.Minute)
				clockError, phone := n.relaunchWithSteppedClocks(), n.OpenPhone(0)
				n.ConfirmPayment(phone, "before", 1, 1)
				height := n.GetStatus(0).Height
				clockError.Store(int64(wrongOffset))
				time.Sleep(time.Minute)
				clockError.Store(0)
				time.Sleep(time.Minute)
				for index := range steppedValidatorCount {
					if status := n.GetStatus(index); status.ClockOffset.Abs() > 10*time.Millisecond || status.Height < height+9 {
						t.Fatalf("validator %d is off by %v, and has saved %d blocks in 12 slots", index, status.ClockOffset,
							status.Height-height)
					}
				}
				for index := range 3 {
					startedAt := time.Now()
					n.ConfirmPayment(phone, fmt.Sprint("after ", index), 1, uint64(2+index))
					if elapsed := time.Since(startedAt); elapsed > time.Minute {
						t.Fatalf("payment %d took %v", index, elapsed)
					}
				}
			})
		})
	}
}
