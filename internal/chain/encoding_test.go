package chain_test

import (
	"bytes"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func checkCanonical[T interface{ Append([]byte) []byte }](t *testing.T, data []byte, read func(*wire.Reader) T) (decoded bool) {
	value, err := wire.Decode(data, read)
	if err == nil && !bytes.Equal(value.Append(nil), data) {
		t.Fatalf("%T has a second encoding %x", value, data)
	}
	return err == nil
}

func checkDecoders(t *testing.T, data []byte) (decoded bool) {
	for _, result := range []bool{
		checkCanonical(t, data, chain.ReadActions), checkCanonical(t, data, new(chain.Genesis).ReadDirectory),
		checkCanonical(t, data, chain.ReadTransition), checkCanonical(t, data, chain.ReadHeaderExtension),
		checkCanonical(t, data, chain.ReadDirectoryRequest),
	} {
		decoded = decoded || result
	}
	return decoded
}

func listEncodings(t testing.TB) [][]byte {
	network := newNetwork(t, 4)
	actions := chain.Actions{
		MixKeys: []chain.MixKeyAnnouncement{network.Announce(t, 1, chain.Key{9})},
		Change:  network.Approve(t, chain.RosterChange{Remove: []string{"v3"}, Parameters: &network.Genesis.Parameters, Roles: &chain.Roles{}}),
	}
	actions.Motions = []chain.Motion{network.SignMotion(t, 0, chain.Motion{Kind: chain.MotionOpen, Proposal: &chain.Proposal{
		Add: []chain.Member{chaintest.NewValidator("new").Member}, Parameters: chain.ParameterValues{"cohort_count": []byte("2")},
		Updates: []chain.MemberUpdate{{Name: "v1", HasSlowUplink: new(true)}},
	}})}
	network.Commit(t, actions)
	actions.Motions = append(actions.Motions, network.SignMotion(t, 1, chain.Motion{Kind: chain.MotionApprove, Number: 1}))
	vote := chain.Vote{Type: chain.Prevote}
	actions.Reports, actions.Evidence = []chain.LivenessReport{{Suspects: chaintest.NewBitmap(9)}}, []chain.Evidence{{Votes: [2]chain.Vote{vote, vote}}}
	return [][]byte{
		actions.Append(nil), network.Directory.Append(nil), network.Transitions[0].Append(nil),
		chain.HeaderExtension{Round: 3}.Append(nil), chain.DirectoryRequest{Urgent: true}.Append(nil),
	}
}

func TestEncodingsDecode(t *testing.T) {
	for index, data := range listEncodings(t) {
		if !checkDecoders(t, data) {
			t.Errorf("encoding %d does not decode", index)
		}
	}
}

func TestBlockProofOf240ValidatorsFitsItsBudget(t *testing.T) {
	all := chaintest.NewBitmap(0, 239)
	proof := chain.BlockProof{Header: chain.Header{Height: 1 << 25, Slot: 1 << 25, Live: all}, Certificate: chain.Certificate{Signers: all}}
	if size := len(proof.Append(nil)); size != 290 {
		t.Fatalf("proof has %d bytes, expected 290", size)
	}
}

func FuzzDecoders(f *testing.F) {
	for _, data := range listEncodings(f) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkDecoders(t, data)
		if genesis, err := chain.DecodeGenesis(data); err == nil && genesis.Directory() == nil {
			t.Fatal("valid genesis has no directory")
		}
	})
}
