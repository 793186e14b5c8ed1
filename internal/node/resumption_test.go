package node

import (
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/consensus/signer"
)

func TestUncheckedValidatorSaysWhatItWaitsFor(t *testing.T) {
	for expected, resumption := range map[string]signer.Resumption{
		"for at most 42 s more, and then resuming by itself; 3 of 20 members have not answered": {
			AcceptsSupermajority: true, AnsweredStake: 17, RemainingWait: 41200 * time.Millisecond,
		},
		"until a minute after stake 17 of 20 has answered from original disks, which 15 has; 3 of 20": {AcceptsSupermajority: true, AnsweredStake: 15},
		"until every member has answered": {},
	} {
		resumption.Missing, resumption.RequiredStake = chain.Bitmap{0b111}, 17
		status := Status{Name: "a", TotalStake: 20, Format: chain.CurrentFormat}
		status.Replica = replica.Status{CaughtUp: true, Abstaining: true, Disk: "unchecked", Resumption: &resumption}
		for range 20 {
			status.Members = append(status.Members, MemberStatus{Stake: 1, Layer: 1, State: MemberAbstaining})
		}
		if status.assessHealth(); !strings.Contains(status.Problem, expected) {
			t.Errorf("problem is %q, expected it to contain %q", status.Problem, expected)
		}
	}
}
