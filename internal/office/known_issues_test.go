package office

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// The steps are those of the command "registrar enrol".
func TestKnownIssueHouseholdInTwoRequestFilesGetsTwoAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		office := connectOffice(network, "registrar")
		issuer, err := token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().Add(time.Hour))
		requireNoError(t, err)
		for index := range byte(2) {
			request, err := token.NewRequest(network.Genesis.Roles.TokenAuthority, issuer.Certificate(), [32]byte{1, index}, [32]byte{2, index})
			requireNoError(t, err)
			code := enrolment.EncodeRequest(apitest.DeriveKey(fmt.Sprint("phone ", index)), enrolment.ComputePeriodID(issuer.Certificate()), request.Blinded())
			requests, err := ParseRequests([]byte("reference,request\nHH-17,"+code), "", issuer)
			requireNoError(t, err)
			requests.RefuseRepeatedReferences()
			requireNoError(t, office.GrantRequests(t.Context(), issuer, requests.Applicants, true))
		}
		var violation error
		if count := network.State.GetSummary().AccountCount - 2; count > 1 {
			violation = fmt.Errorf("the household has %d accounts, expected 1", count)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
