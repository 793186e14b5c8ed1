package walletweb

import (
	"errors"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/wallet"
)

func TestKnownIssueOpeningHomeNamesTheAccountToAnExit(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		page := openPage(t, n.GetPhoneConfig(1))
		n.WaitUntil("the connection", func() bool { return page.session.Client.GetHealth().Ready })
		if page.session.Client.GetBalance().QueryPending {
			t.Fatal("a query is pending before Home is opened")
		}
		var violation error
		if page.openPath(""); page.session.Client.GetBalance().QueryPending {
			violation = errors.New("the wallet sends a signed query that the user did not request")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestKnownIssueRenewalReconnectsAtOnce(t *testing.T) {
	phone, _ := enrolPhone(t, wallet.ModeConnected)
	phone.openPath("office")
	phone.scanOfficeCode(encodeInvitation(getSecondIssuer()), "Show this at the office")
	listenCount := phone.listenCount.Load()
	phone.scanOfficeCode(phone.buildGrant(getSecondIssuer()), "The office has set up")
	var violation error
	if phone.listenCount.Load() != listenCount {
		violation = errors.New("the grant made the wallet open a new socket, although its old token is valid for 20 days")
	}
	knownissue.ExpectFailure(t, violation)
}
