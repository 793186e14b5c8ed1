package system

import "testing"

func TestRowFunderIsUnknownIfTheFirstApprovalPrecedesFormat4(t *testing.T) {
	for _, approvalHeight := range []uint64{0, 7} {
		payout := Payout{Funding: Funding{Source: 3, ApprovalNumber: 1}, format4Fields: format4Fields{approvalHeight: approvalHeight, revisionHeight: 9}}
		if account, isKnown := payout.FindRowFunder(2); account != 3 || isKnown != (approvalHeight != 0) {
			t.Errorf("approvalHeight %d gave account %d and isKnown %t", approvalHeight, account, isKnown)
		}
	}
}
