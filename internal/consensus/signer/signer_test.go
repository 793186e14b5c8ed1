package signer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const testNonce = 7

var testChainID, testBlock = chain.Hash{1}, chain.Hash{2}

func requireNoError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func createKey(index int) chaintest.AdditiveSigner { return chaintest.AdditiveSigner(index + 1) }

// createRoster returns a roster of the keys with indexes, each of stake 1.
func createRoster(t testing.TB, epoch uint32, indexes ...int) *chain.Roster {
	var members []chain.Member
	for _, index := range indexes {
		member, key := chaintest.NewValidator(fmt.Sprint("v", index)).Member, createKey(index)
		member.VoteKey = key.PublicKey()
		member.Possession = key.Sign(member.VoteKey[:])
		members = append(members, member)
	}
	chain.AssignLayers(members)
	parameters := chain.GetDefaultParameters("")
	roster, err := chain.NewRoster(epoch, members, chain.Protocol{Format: chain.CurrentFormat, Parameters: &parameters})
	requireNoError(t, err)
	return roster
}

func createPrecommit(height uint64) chain.Vote {
	return chain.Vote{Type: chain.Precommit, Height: height, Block: testBlock}
}

func createCertificate(roster *chain.Roster, vote chain.Vote, signers chain.Bitmap) *protocol.Certificate {
	var signatures []chain.Signature
	for id := range signers.All() {
		signatures = append(signatures, chaintest.DecodeSigner(roster.Members[id].VoteKey).Sign(vote.SignBytes(testChainID)))
	}
	aggregate, _ := chaintest.AdditiveScheme{}.Aggregate(signatures)
	return &protocol.Certificate{Vote: vote, Signers: signers, Signature: aggregate}
}

func writeSigningFile(t testing.TB, fs vfs.FS, content []byte) {
	file, err := store.OpenStateFile(fs, FileName)
	requireNoError(t, err)
	requireNoError(t, errors.Join(file.Save(content), file.Close()))
}

func createConfig(fs vfs.FS, index int) Config {
	return Config{ChainID: testChainID, Key: createKey(index), Scheme: chaintest.AdditiveScheme{}, FS: fs, Nonce: testNonce}
}

func openSigner(t testing.TB, fs vfs.FS, index int) *Signer {
	s, err := Open(createConfig(fs, index))
	requireNoError(t, err)
	return s
}

// startSigner returns an unchecked signer at height 0 of a roster of four, in which it has ID 0.
func startSigner(t testing.TB, config Config) *Signer {
	requireNoError(t, Initialize(config.FS, testChainID, config.Key.PublicKey()))
	s, err := Open(config)
	requireNoError(t, err)
	s.SetTip(Tip{Roster: createRoster(t, 0, 0, 1, 2, 3)})
	s.BuildProbe()
	return s
}

func updateSigner(t testing.TB, s *Signer) {
	requireNoError(t, s.Update(time.Unix(1, 0), func(time.Time) bool { return true }))
}

// passCheck gives s a reply without witnesses from every peer.
func passCheck(t testing.TB, s *Signer) {
	probe, _ := s.BuildProbe()
	for _, member := range s.tip.Roster.Members {
		if member.VoteKey != s.state.key {
			requireNoError(t, s.HandleReply(member.VoteKey, &protocol.ProbeReply{Nonce: probe.Nonce, Disk: protocol.DiskTrusted}))
		}
	}
	updateSigner(t, s)
}

// saveLock precommits testBlock in round at the height after the tip.
func saveLock(t testing.TB, s *Signer, round tendermint.Round) {
	requireNoError(t, s.Save(Record{ProposedRound: tendermint.NoRound, State: tendermint.State{
		Round: round, Step: tendermint.StepPrecommit, PrevoteValue: testBlock, PrecommitValue: testBlock,
		LockedRound: round, LockedValue: testBlock, ValidRound: round, ValidValue: testBlock,
	}}))
}

func TestOnlyASavedVoteOfATrustedDiskIsSigned(t *testing.T) {
	s := startSigner(t, createConfig(vfs.NewMemory(), 0))
	if s.Save(newRecord(1, nil)) == nil {
		t.Fatal("an unchecked signer saved a record")
	}
	passCheck(t, s)
	if _, err := s.SignVote(chain.Prevote, chain.Bitmap{}); err == nil {
		t.Fatal("a vote was signed before its record was saved")
	}
	saveLock(t, s, 1)
	vote, err := s.SignVote(chain.Precommit, chain.Bitmap{})
	if err != nil || vote.Vote != (chain.Vote{Type: chain.Precommit, Height: 1, Round: 1, Block: testBlock}) {
		t.Fatalf("SignVote returned %+v, %v", vote, err)
	}
	unlocked := newRecord(1, nil)
	for _, unlocked.State.Round = range []tendermint.Round{0, 2} {
		if s.Save(unlocked) == nil {
			t.Fatalf("a record of round %d without the lock replaced the lock of round 1", unlocked.State.Round)
		}
	}
}

func TestReplyToAnEarlierProcessIsIgnored(t *testing.T) {
	s := startSigner(t, createConfig(vfs.NewMemory(), 0))
	for index := 1; index < 4; index++ {
		requireNoError(t, s.HandleReply(createKey(index).PublicKey(), &protocol.ProbeReply{Nonce: testNonce + 1, Disk: protocol.DiskTrusted}))
	}
	if updateSigner(t, s); s.GetDiskState() != protocol.DiskUnchecked {
		t.Fatalf("disk is %v, expected unchecked", s.GetDiskState())
	}
}

func TestRollbackWithinAHeightMakesTheDiskStale(t *testing.T) {
	for _, vote := range []chain.Vote{{Type: chain.Prevote, Height: 1, Round: 3}, createPrecommit(1)} {
		config := createConfig(vfs.NewMemory(), 0)
		s := startSigner(t, config)
		passCheck(t, s)
		requireNoError(t, s.Save(newRecord(1, nil)))
		witness := &protocol.Certificate{Vote: vote, Signature: createKey(0).Sign(vote.SignBytes(testChainID))}
		requireNoError(t, s.HandleReply(createKey(1).PublicKey(), &protocol.ProbeReply{Nonce: testNonce, Witness: witness}))
		updateSigner(t, s)
		if s.MaySign() || !openSigner(t, config.FS, 0).IsStale() {
			t.Fatalf("witness %+v did not make the disk durably stale", vote)
		}
	}
}

func TestRecordThatAnEarlierReleaseRepairedIsStale(t *testing.T) {
	certificate := &protocol.Certificate{Vote: chain.Vote{Type: chain.Prevote, Height: 5, Block: testBlock}}
	for name, c := range map[string]struct {
		modify  func(*Record)
		isStale bool
	}{
		"new height":               {func(*Record) {}, false},
		"proposal":                 {func(r *Record) { r.State.Round, r.ProposedRound = 1, 1 }, false},
		"lock":                     {func(r *Record) { r.State.LockedRound, r.LockCertificate = 0, certificate }, false},
		"round without a vote":     {func(r *Record) { r.State.Round = 1 }, true},
		"lock without certificate": {func(r *Record) { r.State.LockedRound = 0 }, true},
	} {
		fs, state := vfs.NewMemory(), fileState{chainID: testChainID, record: newRecord(5, nil)}
		c.modify(&state.record)
		writeSigningFile(t, fs, encodeWithoutKey(state))
		if isStale := openSigner(t, fs, 0).IsStale(); isStale != c.isStale {
			t.Errorf("%s: IsStale is %v, expected %v", name, isStale, c.isStale)
		}
	}
}

// A rogue key is the difference of a key that the peer holds and the validator's. Their aggregate verifies although
// the validator has signed nothing, so only the missing proof of possession exposes it.
func TestWitnessWithUnknownKeysNeedsTheirProofsOfPossession(t *testing.T) {
	own, other := chaintest.NewValidator("own"), chaintest.NewValidator("other")
	vote, scheme := createPrecommit(9), new(bls.Scheme)
	message := vote.SignBytes(testChainID)
	genuine, err := scheme.Aggregate([]chain.Signature{own.VoteKey.Sign(message), other.VoteKey.Sign(message)})
	requireNoError(t, err)
	var ownPoint, otherPoint gnark.G2Affine
	_, ownErr := ownPoint.SetBytes(own.Member.VoteKey[:])
	_, otherErr := otherPoint.SetBytes(other.Member.VoteKey[:])
	requireNoError(t, errors.Join(ownErr, otherErr))
	rogueKey := chain.VoteKey(otherPoint.Sub(&otherPoint, &ownPoint).Bytes())
	if !scheme.Verify([]chain.VoteKey{own.Member.VoteKey, rogueKey}, message, other.VoteKey.Sign(message)) {
		t.Fatal("the rogue key's aggregate does not verify")
	}
	for name, c := range map[string]struct {
		first, second chain.VoteKey
		signature     chain.Signature
		expected      error
	}{
		"genuine":         {own.Member.VoteKey, other.Member.VoteKey, genuine, nil},
		"rogue key":       {own.Member.VoteKey, rogueKey, other.VoteKey.Sign(message), ErrForgedWitness},
		"false signature": {own.Member.VoteKey, other.Member.VoteKey, other.VoteKey.Sign(message), ErrForgedWitness},
	} {
		s := startSigner(t, Config{ChainID: testChainID, Key: own.VoteKey, Scheme: scheme, FS: vfs.NewMemory(), Nonce: testNonce})
		err := s.HandleReply(createKey(1).PublicKey(), &protocol.ProbeReply{
			Nonce: testNonce, Witness: &protocol.Certificate{Vote: vote, Signers: chain.Bitmap{0b110000},
				Signature: c.signature},
			Keys: []protocol.SignerKey{{ID: 4, Key: c.first, Possession: own.Member.Possession}, {ID: 5, Key: c.second, Possession: other.Member.Possession}},
		})
		if !errors.Is(err, c.expected) || s.IsStale() != (c.expected == nil) {
			t.Errorf("%s: HandleReply returned %v, and the disk is %v", name, err, s.GetDiskState())
		}
	}
}

func TestCertificateOfOtherValidatorsIsNoWitness(t *testing.T) {
	s := startSigner(t, createConfig(vfs.NewMemory(), 0))
	witness := createCertificate(s.tip.Roster, createPrecommit(9), chain.Bitmap{0b1110})
	err := s.HandleReply(createKey(1).PublicKey(), &protocol.ProbeReply{Nonce: testNonce, Witness: witness})
	if !errors.Is(err, ErrForgedWitness) || s.IsStale() {
		t.Fatalf("HandleReply returned %v, and the disk is %v", err, s.GetDiskState())
	}
}

// encodeWithoutKey returns state in formatWithoutKey.
func encodeWithoutKey(state fileState) []byte {
	encoded := state.encode()
	encoded = encoded[:len(encoded)-1] // without hasJoined
	return slices.Concat([]byte{formatWithoutKey}, state.chainID[:], encoded[1+len(state.chainID)+len(state.key):])
}

func TestStateWithoutAKeyIsBoundToItsFirstUser(t *testing.T) {
	fs := vfs.NewMemory()
	writeSigningFile(t, fs, encodeWithoutKey(fileState{chainID: testChainID, record: newRecord(5, nil)}))
	s := openSigner(t, fs, 0)
	if s.IsStale() || s.GetRecord().Height != 5 {
		t.Fatalf("disk is %v with record %+v, expected an unchecked one of height 5", s.GetDiskState(), s.GetRecord())
	}
	requireNoError(t, errors.Join(s.writeState(), s.Close()))
	if _, err := Open(createConfig(fs, 1)); err == nil {
		t.Fatal("another key opened the state")
	}
}

// Validators that only join can certify a restart block, and a faulty one can then be part of the intact third.
func TestRestartBlockReleasesAStaleApproverOnlyWithAQuorumOfOperators(t *testing.T) {
	s, roster, next := openSigner(t, vfs.NewMemory(), 0), createRoster(t, 0, 0, 1, 2, 3), createRoster(t, 1, 0, 1, 2, 3)
	s.SetTip(Tip{Roster: roster})
	probe, _ := s.BuildProbe()
	for _, index := range []int{1, 2} {
		requireNoError(t, s.HandleReply(createKey(index).PublicKey(), &protocol.ProbeReply{Nonce: probe.Nonce, Horizon: 1, Disk: protocol.DiskTrusted}))
	}
	s.ApproveRestart(1)
	next.RestartHeight = 1
	s.SetTip(Tip{Height: 1, SigningRoster: roster, Roster: next})
	for _, index := range []int{1, 2} {
		if updateSigner(t, s); !s.IsStale() {
			t.Fatalf("the disk is released with %d approvals of 4", index)
		}
		s.RecordApproval(createKey(index).PublicKey(), 1)
	}
	if updateSigner(t, s); s.IsStale() {
		t.Error("the disk is stale after 3 approvals of 4")
	}
}

func FuzzFileState(f *testing.F) {
	certificate := &protocol.Certificate{Vote: createPrecommit(4), Signers: chain.Bitmap{7}}
	state := fileState{chainID: testChainID, key: createKey(0).PublicKey(), record: newRecord(5, certificate)}
	f.Add(state.encode())
	f.Add(encodeWithoutKey(state))
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := wire.Decode(data, readFileState)
		if err == nil && data[0] == fileFormat && !bytes.Equal(state.encode(), data) {
			t.Fatal("signing state has two encodings in one format")
		}
	})
}
