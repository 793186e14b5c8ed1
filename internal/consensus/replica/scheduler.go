package replica

import (
	"slices"
	"time"
)

// event is a set of changes that can give a task work or an earlier deadline.
type event uint32

const (
	messageReceived      event = 1 << iota // any, since each shows that its sender is reachable, and most its height
	messageQueued                          // to self, or buffered until this height
	roundEntered                           // also the first of a height
	scheduleChanged                        // the round has started, or its times have moved
	permissionChanged                      // guard.maySign, guard.isCaughtUp or the disk state
	approvalsChanged                       // of restarts
	suspectsChanged                        // also by a message from a suspect
	peerStateReceived                      // a peer's height, snapshot, disk state or witness
	progressClaimed                        // by a vote or a Status
	contributionReceived                   // a hand-off, capacity, report or action
	planChanged                            // by a heartbeat
	proposalProgressed                     // a heartbeat, a lane, the proposal or the verdict on it
	stepChanged                            // any output of the machine
	votesSent
	certificateAdded
	blockAdded
	downloadConsumed
	snapshotWritten
	linksChanged
	requestQueued // for a chunk or a repair
)

// eventSink collects what the parts report to the scheduler.
type eventSink struct {
	emitted event
	err     error
}

func (s *eventSink) emit(e event) { s.emitted |= e }

// recordError makes a non-nil err fatal and reports whether the replica has failed.
func (s *eventSink) recordError(err error) bool {
	if s.err == nil {
		s.err = err
	}
	return s.err != nil
}

// task runs after any of its triggers, at the deadline that it has requested from the clock, and in each Advance.
type task struct {
	run      func()
	triggers event
}

// scheduler runs tasks and keeps the deadline of each.
type scheduler struct {
	clock     *clock
	sink      *eventSink
	tasks     []task
	deadlines []time.Time
}

func newScheduler(clock *clock, sink *eventSink, tasks []task) scheduler {
	return scheduler{clock, sink, tasks, make([]time.Time, len(tasks))}
}

// runTasks runs the pending tasks in cyclic order until none is left, and returns the fatal error if there is one.
func (s *scheduler) runTasks(isAdvance bool) error {
	var pending uint32 // by task index
	for index, deadline := range s.deadlines {
		if isAdvance || !deadline.After(s.clock.now) {
			pending |= 1 << index
		}
	}
	s.clock.advancing = isAdvance
	for index := 0; s.sink.err == nil; index = (index + 1) % len(s.tasks) {
		if pending |= s.takeTriggeredTasks(); pending == 0 {
			break
		}
		if pending&(1<<index) != 0 {
			pending &^= 1 << index
			s.deadlines[index] = s.clock.collectDeadline(s.tasks[index].run)
		}
	}
	s.clock.endCall(slices.MinFunc(s.deadlines, time.Time.Compare))
	return s.sink.err
}

func (s *scheduler) takeTriggeredTasks() (triggered uint32) {
	for index := 0; index < len(s.tasks) && s.sink.emitted != 0; index++ {
		if s.tasks[index].triggers&s.sink.emitted != 0 {
			triggered |= 1 << index
		}
	}
	s.sink.emitted = 0
	return triggered
}
