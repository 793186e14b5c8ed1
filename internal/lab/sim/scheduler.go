package sim

import (
	"container/heap"
	"time"
)

// scheduler is the simulated clock. Events at equal times run in the order of scheduling.
type scheduler struct {
	now        time.Duration // since genesis
	queue      eventQueue
	eventCount uint64
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || (q[i].time == q[j].time && q[i].sequence < q[j].sequence)
}

func (q *eventQueue) Push(element any) { *q = append(*q, element.(*event)) }

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *scheduler) scheduleAfter(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.queue, &event{time: s.now + max(0, delay), sequence: s.eventCount, run: run})
}

func (s *scheduler) scheduleEvery(interval time.Duration, run func()) {
	s.scheduleAfter(interval, func() {
		run()
		s.scheduleEvery(interval, run)
	})
}

func (s *scheduler) runNextEvent() {
	next := heap.Pop(&s.queue).(*event)
	s.now = next.time
	next.run()
}

// mixIntegers is a fast non-cryptographic hash of values.
func mixIntegers(values ...uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	var state uint64
	for _, value := range values {
		state = (state ^ value + 1) * multiplier
		state = (state ^ state>>32) * multiplier
		state ^= state >> 29
	}
	return state
}
