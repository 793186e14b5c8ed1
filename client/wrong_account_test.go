package client

import (
	"errors"
	"strings"
	"testing"
	"time"
)

// The credentials are those that FinishEnrolment stores for a grant of account 1 to the key of account 0.
func TestGrantWithAWrongAccountGivesAnError(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		openWithAccount := func(account uint32) *testPhone {
			phone := n.newPhone(0, lossless)
			credentials := &phone.config.Credentials
			credentials.Account, credentials.Restored, credentials.IsSeedGenerated = account, true, true
			return phone.start()
		}
		control, phone := openWithAccount(0), openWithAccount(1)
		time.Sleep(recoveryTimeout)
		order := Order{Key: "purchase", Outputs: []Output{newOutput(2, 5)}}
		_, err := control.SignCode(order, "")
		n.Require(err)
		if _, err := phone.SignCode(order, ""); !errors.Is(err, ErrWrongAccount) {
			n.t.Errorf("SignCode returns %v, expected ErrWrongAccount", err)
		}
		if problem := phone.GetHealth().Problem; !strings.Contains(problem, AccountFromIndex(0).String()) {
			n.t.Errorf("Health.Problem is %q, expected the account of the key", problem)
		}
	})
}
