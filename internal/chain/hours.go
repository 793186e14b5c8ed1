package chain

import (
	"fmt"
	"strings"
	"time"
)

const (
	day         = 24 * time.Hour
	clockLayout = "15:04"
	// MinServiceSlots is the least length of both the open and the closed part of a day. Phones need most of it to leave
	// and return in turns.
	MinServiceSlots = 150
)

// ServiceHours is the part of each day in which phones send. Its text is "05:00-20:30", in UTC, and may span midnight. The
// zero value, whose text is empty, is always open.
type ServiceHours struct {
	opens, closes time.Duration // since midnight
}

// Closure is one interval outside the ServiceHours.
type Closure struct {
	Start, End time.Time
}

func (h ServiceHours) getClosedDuration() time.Duration { return (h.opens - h.closes + day) % day }

// FindClosure returns the Closure that contains instant, if there is one.
func (h ServiceHours) FindClosure(instant time.Time) (closure Closure, isClosed bool) {
	if h == (ServiceHours{}) {
		return Closure{}, false
	}
	start := instant.UTC().Add(-h.closes).Truncate(day).Add(h.closes)
	if end := start.Add(h.getClosedDuration()); instant.Before(end) {
		return Closure{start, end}, true
	}
	return Closure{}, false
}

// GetOpenDuration returns the part of each day that is open.
func (h ServiceHours) GetOpenDuration() time.Duration { return day - h.getClosedDuration() }

// AddOpenTime returns the instant at which the service has been open for duration since start.
func (h ServiceHours) AddOpenTime(start time.Time, duration time.Duration) time.Time {
	if h == (ServiceHours{}) {
		return start.Add(duration)
	}
	opening := start.UTC().Add(-h.opens).Truncate(day).Add(h.opens)
	openTime := min(start.Sub(opening), h.GetOpenDuration()) + duration
	return opening.Add(openTime/h.GetOpenDuration()*day + openTime%h.GetOpenDuration())
}

// fitsSlots reports whether h is always open, or is open and closed for MinServiceSlots each.
func (h ServiceHours) fitsSlots(blockInterval time.Duration) bool {
	return h == ServiceHours{} || min(h.getClosedDuration(), h.GetOpenDuration())/MinServiceSlots >= blockInterval
}

// MarshalText implements encoding.TextMarshaler.
func (h ServiceHours) MarshalText() ([]byte, error) {
	if h == (ServiceHours{}) {
		return nil, nil
	}
	return []byte(time.Time{}.Add(h.opens).Format(clockLayout) + "-" + time.Time{}.Add(h.closes).Format(clockLayout)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *ServiceHours) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		*h = ServiceHours{}
		return nil
	}
	first, second, _ := strings.Cut(string(text), "-")
	opens, opensErr := time.Parse(clockLayout, first)
	closes, closesErr := time.Parse(clockLayout, second)
	if opensErr != nil || closesErr != nil || opens.Equal(closes) {
		return fmt.Errorf(`service_hours is %q, expected two different times in UTC, as in "05:00-20:30", or ""`, text)
	}
	midnight := opens.Truncate(day)
	*h = ServiceHours{opens.Sub(midnight), closes.Sub(midnight)}
	return nil
}
