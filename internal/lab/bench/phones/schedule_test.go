package phones

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// The end-to-end tests ignore the lag, which depends on the machine's load.
func TestWorkerLagsOnlyByItsLateStart(t *testing.T) {
	for _, expected := range []time.Duration{0, 700 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			w, events := &worker{outcomes: new(outcomeTable)}, []event{{kind: eventMeasure}, {at: 10 * time.Second, kind: eventMeasure}}
			if totals, err := w.runEvents(ctx, events, time.Now().Add(-expected)); err != nil || totals.MaxLag != expected {
				t.Errorf("MaxLag is %v and the error %v, expected %v and none", totals.MaxLag, err, expected)
			}
		})
	}
}
