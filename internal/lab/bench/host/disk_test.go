package host

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
)

func TestCertificatesAreCheckedAgainstTheRosterOfTheirHeight(t *testing.T) {
	inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
		admin := n.GetAdmin(0)
		roster, err := admin.GetRoster(t.Context())
		n.RequireNoError(err)
		n.ChangeRoster(chain.Proposal{Updates: []chain.MemberUpdate{{Name: "validator-000", Stake: 10 * roster.TotalStake()}}}, 0, 1, 2, 3)
		time.Sleep(time.Minute)
		n.StopValidators(0, 1, 2, 3)

		reader := newDiskReader(n.Cluster)
		commits, err := reader.readCommits(n.Validators[1])
		n.RequireNoError(err)
		for _, commit := range commits {
			if 3*commit.SignedStake <= 2*commit.TotalStake {
				t.Errorf("%+v has no quorum", commit)
			}
		}
		first, last := commits[0].TotalStake, commits[len(commits)-1].TotalStake
		if first != roster.TotalStake() || last <= first {
			t.Errorf("total stake goes from %d to %d, expected a rise from %d", first, last, roster.TotalStake())
		}
		_, err = reader.readLedger(n.Validators[1], time.Now())
		n.RequireNoError(err)
	})
}
