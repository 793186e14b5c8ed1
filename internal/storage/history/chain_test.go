package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func newMember(serial int, stake uint64) chain.Member {
	name := fmt.Sprint("v", serial)
	key := chain.Key(chain.ComputeHash("test member", []byte(name)))
	member := chain.Member{Name: name, Address: name + ".test:7400", Stake: stake, LinkKey: key, MixKey: key}
	copy(member.VoteKey[:], key[:])
	return member
}

// newRoster assigns the layers of members, which it copies.
func newRoster(t testing.TB, epoch uint32, members []chain.Member) *chain.Roster {
	t.Helper()
	members = append([]chain.Member(nil), members...)
	count := 0
	for index := range members {
		if members[index].Stake > 0 {
			members[index].Layer = uint8(count%chain.LayerCount + 1)
			count++
		}
	}
	parameters := chain.GetDefaultParameters("")
	roster, err := chain.NewRoster(epoch, members, chain.Protocol{Format: chain.CurrentFormat, Parameters: &parameters})
	requireNoError(t, err)
	return roster
}

func newRosterWithStakes(t testing.TB, stakes []uint64) *chain.Roster {
	var members []chain.Member
	for serial, stake := range stakes {
		members = append(members, newMember(serial, stake))
	}
	return newRoster(t, 0, members)
}

func listEqualStakes(count int) (stakes []uint64) {
	for range count {
		stakes = append(stakes, 10)
	}
	return stakes
}

// signHeader stands for a certificate. Validators hold different rounds, as they hold different signer sets.
func signHeader(header chain.Header, round, signingEpoch uint32) chain.Certificate {
	certificate := chain.Certificate{Round: round}
	fields := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(header.Append(nil), round), signingEpoch)
	digest := chain.ComputeHash("test certificate", fields)
	copy(certificate.Signature[:], digest[:])
	return certificate
}

func verifyTestProof(proof chain.BlockProof, signingEpoch uint32) error {
	if proof.Certificate != signHeader(proof.Header, proof.Certificate.Round, signingEpoch) {
		return errors.New("invalid certificate")
	}
	return nil
}

// testBlock is a block with an opaque body.
type testBlock struct {
	header       chain.Header
	signingEpoch uint32
	record       store.Record // without its proof
}

// newTestBlock returns a block that changes the roster if rosterEpoch exceeds signingEpoch.
func newTestBlock(parent chain.Header, body []byte, signingEpoch, rosterEpoch uint32) testBlock {
	height := parent.Height + 1
	var actions chain.Actions
	if rosterEpoch > signingEpoch {
		actions.Change = &chain.CertifiedChange{Change: chain.RosterChange{Epoch: signingEpoch}}
	}
	results := body[:len(body)/8]
	extension := chain.HeaderExtension{
		Parent:   parent.Hash(),
		BodyHash: chain.HashBody(body), ResultsHash: chain.HashResults(results), ActionsHash: actions.Hash(),
	}
	return testBlock{
		chain.Header{Height: height, RosterEpoch: rosterEpoch, ExtensionHash: extension.Hash()}, signingEpoch,
		store.Record{
			Height:    height,
			Extension: extension.Append(nil),
			Actions:   actions.Append(nil),
			Body:      body,
			Results:   results,
		},
	}
}

func (b testBlock) buildRecord(round uint32) store.Record {
	record := b.record
	record.Proof = chain.BlockProof{
		Header:      b.header,
		Certificate: signHeader(b.header, round, b.signingEpoch),
	}.Append(
		nil,
	)
	return record
}
