package replica

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// requireIdleTasks finds a missing trigger: after message, a task that has not run must have nothing to do and no earlier
// deadline. Every test network checks this after every message.
func (node *testNode) requireIdleTasks(message []byte) {
	n := node.network
	if _, isTest := n.t.(*testing.T); !isTest || node.Replica == nil {
		return
	}
	s, sentCount := &node.scheduler, n.sentCount
	defer s.clock.endCall(node.NextDeadline())
	for index, task := range s.tasks {
		if task.triggers&messageReceived != 0 {
			continue
		}
		deadline := s.clock.collectDeadline(task.run)
		if s.sink.emitted != 0 || n.sentCount != sentCount || deadline.Before(s.deadlines[index]) {
			n.t.Fatalf("validator %d: after a message of kind %d, task %d emits %b, sends %d messages and moves its deadline by %v",
				node.id, message[0], index, s.sink.emitted, n.sentCount-sentCount, deadline.Sub(s.deadlines[index]))
		}
	}
}

func TestTaskRunsOnlyForItsTriggerItsDeadlineOrAdvance(t *testing.T) {
	start, failure := time.Unix(1000, 0), errors.New("disk failed")
	c, sink := &clock{now: start}, new(eventSink)
	var order []string
	s := newScheduler(c, sink, []task{
		{func() { order = append(order, "commit") }, blockAdded},
		{func() { order = append(order, "stream"); sink.emit(blockAdded) }, proposalProgressed},
		{func() { order = append(order, "timeout"); c.hasReached(start.Add(time.Second)) }, stepChanged},
	})
	for _, step := range []struct {
		name              string
		elapsed, deadline time.Duration
		emitted           event
		isAdvance         bool
		expected          []string
	}{
		{"advance", 0, time.Second, 0, true, []string{"commit", "stream", "timeout", "commit"}},
		{"unrelated event", 0, time.Second, requestQueued, false, nil},
		{"trigger", 0, time.Second, proposalProgressed, false, []string{"stream", "commit"}},
		{"deadline", time.Second, maxSleep, 0, false, []string{"timeout"}},
	} {
		order = nil
		c.setTime(start.Add(step.elapsed))
		sink.emit(step.emitted)
		if err := s.runTasks(step.isAdvance); err != nil || !slices.Equal(order, step.expected) || c.deadline.Sub(start) != step.deadline {
			t.Fatalf("%s: ran %v with deadline %v and error %v, expected %v with %v", step.name, order, c.deadline.Sub(start), err, step.expected, step.deadline)
		}
	}
	order = nil
	if sink.recordError(failure); !errors.Is(s.runTasks(true), failure) || order != nil {
		t.Fatalf("after a fatal error the scheduler ran %v, expected no task and that error", order)
	}
}
