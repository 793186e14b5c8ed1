//go:build !linux

package gridtimer

import "time"

var gridOrigin = time.Now()

func newAlarm() alarm { return newRuntimeAlarm() }
