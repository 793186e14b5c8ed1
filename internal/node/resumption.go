package node

import (
	"fmt"
	"time"
)

// describeResumption says what an unchecked disk waits for, and for how long.
func (s *Status) describeResumption() string {
	const advice = "start the others, or see `mixledger restart show`"
	r := s.Replica.Resumption
	if r == nil {
		return "abstaining until its disk is confirmed"
	}
	missing := fmt.Sprintf("%d of %d members have not answered", r.Missing.Count(), len(s.Members))
	switch {
	case r.RemainingWait > 0:
		seconds := (r.RemainingWait + time.Second - 1) / time.Second
		return fmt.Sprintf("abstaining for at most %d s more, and then resuming by itself; %s", seconds, missing)
	case r.AcceptsSupermajority:
		return fmt.Sprintf("abstaining until a minute after stake %d of %d has answered from original disks, which %d has; %s; %s",
			r.RequiredStake, s.TotalStake, r.AnsweredStake, missing, advice)
	}
	return fmt.Sprintf("abstaining until every member has answered or a third of the stake votes, since its disk could be an old copy; %s; %s",
		missing, advice)
}
