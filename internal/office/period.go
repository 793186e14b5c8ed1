package office

import (
	"bytes"
	"errors"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
)

// periodMagic starts a period file that holds a role proof before the issuer.
const periodMagic = "mixledger period 2\n"

// Period is the registrars' secret for one token period.
type Period struct {
	*token.Issuer
	// RoleProof is an encoded ledger.RoleProof of the period's token authority. It is empty for the one in genesis.
	RoleProof []byte
}

// Encode returns the contents of a period file.
func (p Period) Encode() []byte {
	if len(p.RoleProof) == 0 {
		return p.Issuer.Encode()
	}
	return append(wire.AppendSized([]byte(periodMagic), p.RoleProof), p.Issuer.Encode()...)
}

// EncodeInvitation returns the code that is the same for every phone of the period.
func (p Period) EncodeInvitation() string {
	return enrolment.EncodeInvitation(append(p.Certificate(), p.RoleProof...))
}

// DecodeRequest finds a phone's request in code, and refuses one that answers another period's invitation.
func (p Period) DecodeRequest(code string) (enrolment.Request, error) {
	requests, errs := p.DecodeRequests([]string{code})
	return requests[0], errs[0]
}

// DecodeRequests is DecodeRequest for each of codes, on all cores.
func (p Period) DecodeRequests(codes []string) ([]enrolment.Request, []error) {
	return decodeRequests(codes, enrolment.ComputePeriodID(p.Certificate()))
}

// DecodePeriod inverts Period.Encode. A phone verifies RoleProof.
func DecodePeriod(data []byte) (period Period, err error) {
	rest, hasProof := bytes.CutPrefix(data, []byte(periodMagic))
	reader := wire.NewReader(rest)
	if hasProof {
		period.RoleProof = reader.Sized(len(rest))
	}
	period.Issuer, err = token.DecodeIssuer(reader.Rest())
	return period, errors.Join(reader.Finish(), err)
}
