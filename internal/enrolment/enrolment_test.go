package enrolment

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/crypto/token"
)

var (
	testKey       = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testSignature = bytes.Repeat([]byte{7}, token.SignatureSize)
	testRequest   = EncodeRequest(testKey, PeriodID{1}, testSignature)
	testGrant     = Grant{Account: 42, BlindSignature: testSignature}.Encode()
)

func TestCodesSurviveCaseAndLineWrapping(t *testing.T) {
	request, err := DecodeRequest(" " + strings.ToLower(testRequest[:70]) + "\r\n" + testRequest[70:] + "\n")
	if err != nil || !bytes.Equal(request.AccountKey[:], testKey[ed25519.SeedSize:]) || request.Period != (PeriodID{1}) || !bytes.Equal(request.Blinded, testSignature) {
		t.Errorf("request = %+v, %v", request, err)
	}
	if grant, err := DecodeGrant("104287 " + testGrant); err != nil || grant.Account != 42 || !bytes.Equal(grant.BlindSignature, testSignature) {
		t.Errorf("grant = %+v, %v", grant, err)
	}
}

func TestEveryCodeIsFoundInAMessage(t *testing.T) {
	formatMessage := func(code string) string {
		return "Hello,\nhere it is: " + code[:70] + "\n> " + code[70:] + " thanks\nAMINA"
	}
	_, invitationError := DecodeInvitation(formatMessage(EncodeInvitation(make([]byte, token.CertificateSize))))
	_, requestError := DecodeRequest(formatMessage(testRequest))
	_, grantError := DecodeGrant(formatMessage(testGrant))
	if invitationError != nil || requestError != nil || grantError != nil {
		t.Errorf("invitation: %v; request: %v; grant: %v", invitationError, requestError, grantError)
	}
}

func TestMistypedGrantNeverChangesTheAccount(t *testing.T) {
	for index := range len(testGrant) {
		for _, replacement := range "AQ7" {
			grant, err := DecodeGrant(testGrant[:index] + string(replacement) + testGrant[index+1:])
			if err == nil && (grant.Account != 42 || !bytes.Equal(grant.BlindSignature, testSignature)) {
				t.Fatalf("%c at index %d gave another grant", replacement, index)
			}
		}
	}
}

func TestRequestNeedsTheAccountKey(t *testing.T) {
	forged := textcode.Encode(requestPrefix, testKey[ed25519.SeedSize:], make([]byte, periodIDSize), testSignature, make([]byte, ed25519.SignatureSize))
	for code, expected := range map[string]string{forged: "not signed", testGrant: "no code that starts with"} {
		if _, err := DecodeRequest(code); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v; expected one with %q", err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, seed := range []string{testRequest, testGrant, EncodeInvitation(make([]byte, token.CertificateSize))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, code string) {
		certificate, invitationError := DecodeInvitation(code)
		request, requestError := DecodeRequest(code)
		grant, grantError := DecodeGrant(code)
		if invitationError == nil && len(certificate) != token.CertificateSize || requestError == nil && len(request.Blinded) != token.SignatureSize ||
			grantError == nil && len(grant.BlindSignature) != token.SignatureSize {
			t.Fatal("a decoded field has the wrong size")
		}
	})
}

func TestBadCodesInABatchAffectNoOther(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	blinded := make([]byte, token.SignatureSize)
	codes := slices.Repeat([]string{EncodeRequest(key, PeriodID{1}, blinded)}, 40)
	codes[3], codes[17] = "", EncodeRequest(slices.Concat(otherKey[:ed25519.SeedSize], key[ed25519.SeedSize:]), PeriodID{1}, blinded)
	requests, errs := DecodeRequests(codes)
	for index, request := range requests {
		if isBad := index == 3 || index == 17; isBad != (errs[index] != nil) || isBad == (request.AccountKey == [32]byte(key[ed25519.SeedSize:])) {
			t.Errorf("code %d has the key %x and the error %v", index, request.AccountKey, errs[index])
		}
	}
}
