// Package chaintest builds small networks with known keys and certified blocks, for tests.
package chaintest

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/mixnet/mixkey"
)

// Validator is a member with its secrets.
type Validator struct {
	Member  chain.Member
	VoteKey *bls.PrivateKey
	MixSeed mixkey.Seed

	voteScalar fr.Element
}

// derivedValidators caches NewValidator by name, since the keys take milliseconds to derive.
var derivedValidators sync.Map

// NewValidator returns the validator with stake 1 whose keys derive from name.
func NewValidator(name string) Validator {
	validator, found := derivedValidators.Load(name)
	if !found {
		validator = deriveValidator(name)
		derivedValidators.Store(name, validator)
	}
	return validator.(Validator)
}

func deriveValidator(name string) Validator {
	seed := chain.ComputeHash("test validator", []byte(name))
	voteKey, mixSeed := bls.DeriveKey(seed), mixkey.Seed{Secret: chain.Key(seed)}
	return Validator{chain.Member{
		Name: name, Address: name + ".test:7400", Stake: 1, VoteKey: voteKey.PublicKey(), Possession: voteKey.ProvePossession(),
		LinkKey: chain.Key(seed), MixKey: mixSeed.PublicKey(),
	}, voteKey, mixSeed, deriveScalar(seed)}
}

// Network is a chain of empty blocks that every member signs.
type Network struct {
	Genesis      *chain.Genesis
	Scheme       *bls.Scheme
	CachedScheme *CachedScheme
	Directory    *chain.Directory
	Proof        chain.BlockProof
	Transitions  []chain.Transition
	validators   map[string]Validator
}

// NewNetwork returns a network of count validators, named v0, v1 and so on, that starts now. Validator i is in layer i%3 + 1.
func NewNetwork(t testing.TB, count int, parameters chain.Parameters) *Network {
	t.Helper()
	network := &Network{
		Genesis: &chain.Genesis{Format: chain.GenesisFormat, Time: time.Now().Round(0).UTC(), Parameters: parameters},
		Scheme:  new(bls.Scheme), CachedScheme: new(CachedScheme), validators: make(map[string]Validator),
	}
	for index := range count {
		member := network.GetValidator(fmt.Sprint("v", index)).Member
		member.Layer = uint8(index%chain.LayerCount + 1)
		network.Genesis.Members = append(network.Genesis.Members, member)
	}
	if err := network.Genesis.Validate(); err != nil {
		t.Fatal(err)
	}
	network.Directory, network.Proof.Header = network.Genesis.Directory(), network.Genesis.Header()
	return network
}

// GetValidator returns NewValidator(name), which it caches.
func (n *Network) GetValidator(name string) Validator {
	if _, found := n.validators[name]; !found {
		n.validators[name] = NewValidator(name)
	}
	return n.validators[name]
}

// Certify returns the proof of header that signers sign.
func (n *Network) Certify(t testing.TB, header chain.Header, signers chain.Bitmap) chain.BlockProof {
	t.Helper()
	vote := chain.Vote{Type: chain.Precommit, Height: header.Height, Block: header.Hash()}
	return chain.BlockProof{Header: header, Certificate: chain.Certificate{
		Signers: signers, Signature: n.Sign(t, signers, vote.SignBytes(n.Genesis.ID())),
	}}
}

// Approve returns change with the signature of every member.
func (n *Network) Approve(t testing.TB, change chain.RosterChange) *chain.CertifiedChange {
	t.Helper()
	signers := n.Directory.Roster.Occupied()
	return &chain.CertifiedChange{Change: change, Signers: signers, Signature: n.Sign(t, signers, change.SignBytes(n.Genesis.ID()))}
}

// Commit appends a block with actions.
func (n *Network) Commit(t testing.TB, actions chain.Actions) {
	t.Helper()
	header := chain.Header{Height: n.Proof.Header.Height + 1, Slot: n.Genesis.GetSlot(time.Now())}
	next, err := n.Directory.Apply(n.Scheme, n.Genesis, header.Height, 0, actions)
	if err != nil {
		t.Fatal(err)
	}
	next.FillHeader(&header)
	n.Proof, n.Directory = n.Certify(t, header, n.Directory.Roster.Occupied()), next
	if actions.Change != nil {
		n.Transitions = append(n.Transitions, chain.Transition{Proof: n.Proof, Change: actions.Change.Change})
	}
}

// Announce returns member id's signed announcement of key for the pending table.
func (n *Network) Announce(t testing.TB, id chain.ValidatorID, key chain.Key) chain.MixKeyAnnouncement {
	t.Helper()
	announcement := chain.MixKeyAnnouncement{Validator: id, Epoch: n.Directory.Pending.Epoch, Key: key}
	announcement.Signature = n.Sign(t, NewBitmap(id), announcement.SignBytes(n.Genesis.ID(), n.Directory.Roster))
	return announcement
}

// ReportHops returns member id's signed report of hops for the next block.
func (n *Network) ReportHops(t testing.TB, id chain.ValidatorID, hops chain.Bitmap) chain.HopReport {
	t.Helper()
	message := chain.BuildHopReportSignBytes(n.Genesis.ID(), n.Proof.Header.Height+1, 0, hops)
	return chain.HopReport{Suspects: hops, Signers: NewBitmap(id), Signature: n.Sign(t, NewBitmap(id), message)}
}

// NewBitmap returns the set of ids.
func NewBitmap(ids ...chain.ValidatorID) (bitmap chain.Bitmap) {
	for _, id := range ids {
		bitmap.Set(id)
	}
	return bitmap
}

// SignMotion returns motion as member id signs it after the last block. It fills in the hash of an open proposal.
func (n *Network) SignMotion(t testing.TB, id chain.ValidatorID, motion chain.Motion) chain.Motion {
	t.Helper()
	open, _ := n.Directory.Governance.GetProposal(motion.Number)
	motion.Validator, motion.Height, motion.Hash = id, n.Proof.Header.Height, open.Hash
	motion.Signature = n.Sign(t, NewBitmap(id), motion.SignBytes(n.Genesis.ID()))
	return motion
}
