package replica

import (
	"testing"
	"time"
)

func TestIdleTimeBeforeOffsetChangeIsNotLag(t *testing.T) {
	start := time.Unix(1000, 0)
	c := &clock{now: start, deadline: start.Add(time.Minute)}
	c.setOffset(time.Millisecond)
	c.setTime(start.Add(5 * time.Second))
	if slowdown := c.getSlowdown(); slowdown != 0 {
		t.Fatalf("slowdown is %v after an idle period, expected 0", slowdown)
	}
	c.setTime(start.Add(7 * time.Second))
	if slowdown := c.getSlowdown(); slowdown != 3*time.Second {
		t.Fatalf("slowdown is %v after a call that was 2 s late, expected 3s", slowdown)
	}
}
