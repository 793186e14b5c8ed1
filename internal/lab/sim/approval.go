package sim

import "time"

// This file holds the simulator's only calls of the restart commands.

func (sim *simulation) approveRestart(n *node) {
	n.callReplica(func(now time.Time) error {
		if !sim.admitApproval(n) {
			return nil
		}
		sim.hasApprovals = true
		// A refusal is no failure, and a disk error ends the next call.
		approve := n.replica.ApproveRestart
		if n.rollback == nil && sim.healedAt != 0 {
			approve = n.replica.AttestAndApproveRestart
		}
		err := approve(now, n.getHeight()+1)
		sim.writeTrace("operator of %s approves height %d: %v", n.name, n.getHeight()+1, err)
		return n.replica.Advance(now)
	})
}

func (sim *simulation) approveEverywhere(members []*node) {
	for _, n := range members {
		sim.approveRestart(n)
	}
}
