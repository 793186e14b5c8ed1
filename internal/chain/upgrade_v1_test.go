package chain

import (
	"testing"
	"time"
)

func TestConvertedParametersFitEveryBlockInterval(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 9 * time.Second, time.Hour} {
		converted := GetDefaultParameters("")
		converted.BlockInterval, converted.CollectorCount = interval, 5
		fitted := converted.FitToBlockInterval()
		if err := fitted.Validate(); err != nil || fitted.BlockInterval != interval || fitted.CollectorCount != 5 {
			t.Errorf("interval %v: parameters are %+v; error %v", interval, fitted, err)
		}
		if converted.Validate() == nil && *fitted != converted {
			t.Errorf("interval %v: valid parameters became %+v", interval, fitted)
		}
	}
}
