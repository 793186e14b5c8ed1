package client

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
)

// Phones with equal keys and timing seeds search a network that they cannot reach. They differ only in the addresses
// that follow the signature in their grants, or that an earlier version has stored.
func TestGrantDoesNotAffectDestinations(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		deviceKey, issuer := generateSecret(), phonenet.GetIssuer()
		listDestinations := func(grantAddresses, storedField string) (destinations []netip.AddrPort) {
			phone := n.newPhone(0, lossless)
			credentials, store := &phone.config.Credentials, phone.config.Store
			credentials.DeviceKey, phone.config.timingSeed = deviceKey, [32]byte{1}
			blinded, err := credentials.BeginTokenRequest(n.network, issuer.Certificate())
			n.Require(err)
			signature, err := issuer.SignBlinded(blinded)
			n.Require(err)
			grant := textcode.Encode("GRANT1:", make([]byte, 4), signature, []byte(grantAddresses))
			n.Require(credentials.FinishEnrolment(n.network, grant))
			record := bytes.Replace(encodeRecord(*credentials), []byte("{"), []byte("{"+storedField), 1)
			n.Require(store.Commit(map[string][]byte{credentialsKey: record}))
			*credentials, err = LoadCredentials(store)
			n.Require(err)
			phone.start()
			n.Update(func() { phone.socket.IsOffline = true })
			time.Sleep(12 * slotLength)
			n.Require(phone.Close())
			n.Update(func() { destinations = phone.socket.Destinations })
			return destinations
		}
		expected := listDestinations("", "")
		if exit := netip.MustParseAddrPort(n.Chain.Genesis.Members[5].Address); !slices.Contains(expected, exit) {
			n.t.Fatalf("destinations %v include no lookup at the exit", expected)
		}
		for name, actual := range map[string][]netip.AddrPort{
			"members in the grant":      listDestinations("10.0.0.6:7400 10.0.0.2:7400", ""),
			"foreign host in the grant": listDestinations("192.0.2.1:50001", ""),
			"foreign host in the store": listDestinations("", `"validator_addresses":["192.0.2.1:50001"],`),
		} {
			if !slices.Equal(actual, expected) {
				n.t.Errorf("%s: destinations are %v, expected %v", name, actual, expected)
			}
		}
	})
}

func TestOnlyCertifiedRostersAreImported(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		n.Update(func() {
			moved := slices.Clone(n.Chain.Genesis.Members)
			for id := range moved {
				n.Unroutable = append(n.Unroutable, moved[id].Address)
				moved[id].Address = fmt.Sprintf("10.0.1.%d:7400", id+1)
			}
			n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Upsert: moved})
		})
		time.Sleep(2 * slotLength)
		var certified chain.Transition
		n.Update(func() { certified = n.Chain.Transitions[0] })
		phone, forged := n.newPhone(0, lossless), certified
		forged.Change.Upsert = slices.Clone(forged.Change.Upsert)
		forged.Change.Upsert[0].Address = "192.0.2.1:50001"
		importTransition := func(transition chain.Transition) error {
			return ImportRosters(n.network, phone.config.Store, enrolment.EncodeRosters([]chain.Transition{transition}))
		}
		n.Require(importTransition(certified))
		if err := importTransition(forged); !errors.Is(err, ErrInvalidCode) {
			n.t.Errorf("ImportRosters returned %v for a forged address, expected ErrInvalidCode", err)
		}
		phone.start().pay("first", newOutput(1, 5))
		phone.waitForStatus("first", StatusConfirmed, settleTimeout)
	})
}

// The token authority gives one person an invitation of their own. The entry sees each token's certificate.
func TestLimitTokenAuthorityCanMarkOnePhone(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		issuer, err := token.NewIssuer(phonenet.Authority, time.Now().Add(time.Hour))
		n.Require(err)
		credentials := NewCredentials()
		var violation error
		if _, err := credentials.BeginEnrolment(n.network, enrolment.EncodeInvitation(issuer.Certificate())); err == nil {
			violation = errors.New("the wallet accepts a certificate without a proof that it is the period's only one")
		}
		n.expectLimit(violation)
	})
}

// Each handshake shows the entry the public device key.
func TestKnownIssueRenewalKeepsTheDeviceKey(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		issuer, credentials := phonenet.GetIssuer(), n.newPhone(0, lossless).config.Credentials
		previousKey := credentials.DeviceKey
		blinded, err := credentials.BeginTokenRequest(n.network, issuer.Certificate())
		n.Require(err)
		signature, err := issuer.SignBlinded(blinded)
		n.Require(err)
		n.Require(credentials.FinishEnrolment(n.network, textcode.Encode("GRANT1:", make([]byte, 4), signature)))
		var violation error
		if credentials.DeviceKey == previousKey {
			violation = errors.New("the new token is for the previous device key")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
