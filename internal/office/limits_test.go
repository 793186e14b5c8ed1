package office

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestLimitPeriodFileOfARevokedRegistrarStaysValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		issuer, err := token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().Add(time.Hour))
		revocation := NewRolesAction(ledger.RoleRegistrar, []chain.Key{apitest.DerivePublicKey("registrar")}, nil)
		requireNoError(t, errors.Join(err, submitAction(t, connectOffice(network, "payer"), revocation)))
		_, err = network.State.GetSystem().Roles.FindTokenAuthority(issuer.Certificate())
		requireNoError(t, err)
	})
}
