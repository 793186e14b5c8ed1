package client

import (
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
)

func TestExpiredTokenIsReported(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		issuer, err := token.NewIssuer(phonenet.Authority, time.Now().Add(time.Minute))
		n.Require(err)
		phone := n.newPhone(0, lossless)
		credentials := &phone.config.Credentials
		blinded, err := credentials.BeginTokenRequest(n.network, issuer.Certificate())
		n.Require(err)
		signature, err := issuer.SignBlinded(blinded)
		n.Require(err)
		// The request survives a reopening between its two halves.
		n.Require(SaveCredentials(phone.config.Store, *credentials))
		*credentials, err = LoadCredentials(phone.config.Store)
		n.Require(err)
		n.Require(credentials.FinishTokenRequest(n.network, signature))
		phone.start()
		n.WaitUntil("the phone is ready", time.Second, func() bool { return phone.GetHealth().Ready })
		n.WaitUntil("the expiry is reported", 2*time.Minute, func() bool { return strings.Contains(phone.GetHealth().Problem, "expired") })
	})
}
