package chain_test

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func newFormatNetwork(t *testing.T, format chain.Format, memberCount int) *chaintest.Network {
	network := chaintest.NewNetwork(t, memberCount, chain.GetDefaultParameters(""))
	genesis := network.Genesis
	network.Genesis = &chain.Genesis{Format: format, Time: genesis.Time, Parameters: genesis.Parameters, Members: genesis.Members}
	network.Directory, network.Proof.Header = network.Genesis.Directory(), network.Genesis.Header()
	return network
}

func runInEachFormat(t *testing.T, test func(t *testing.T, format chain.Format)) {
	for format := chain.Format1; format <= chain.CurrentFormat; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { test(t, format) })
	}
}

// Validators 0 to 2 are the whole roster before the change, and a minority after it.
func TestMinorityOfAGrownRosterCertifiesNoHeader(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format chain.Format) {
		network := newFormatNetwork(t, format, 3)
		var change chain.RosterChange
		for index := 3; index < 10; index++ {
			change.Upsert = append(change.Upsert, network.GetValidator(fmt.Sprint("v", index)).Member)
		}
		network.Commit(t, chain.Actions{Change: network.Approve(t, change)})
		header := chain.Header{Height: 2}
		network.Directory.FillHeader(&header)
		unsaved := network.Certify(t, header, chaintest.NewBitmap(0, 1, 2))
		for name, transitions := range map[string][]chain.Transition{
			"no transition": nil, "the true transition": network.Transitions, "itself as the transition": {{Proof: unsaved, Change: change}},
		} {
			if network.Genesis.VerifyHeader(network.Scheme, unsaved, transitions) == nil {
				t.Errorf("3 of 10 precommits verify with %s, expected an error", name)
			}
		}
	})
}

// Validators 0 to 2 are a minority before the change, and the whole roster after it.
func TestMinorityCertifiesNoUnsavedProposalOfAChange(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format chain.Format) {
		network := newFormatNetwork(t, format, 6)
		change := chain.RosterChange{Remove: []string{"v3", "v4", "v5"}}
		var proposals []chain.BlockProof
		for height := range uint64(2) {
			header := chain.Header{Height: height + 1, Slot: 77}
			directory, err := network.Directory.Apply(network.Scheme, network.Genesis, header.Height, 0, chain.Actions{Change: network.Approve(t, change)})
			if err != nil {
				t.Fatal(err)
			}
			directory.FillHeader(&header)
			proposals = append(proposals, network.Certify(t, header, chaintest.NewBitmap(0, 1, 2)))
		}
		network.Commit(t, chain.Actions{})
		network.Commit(t, chain.Actions{Change: network.Approve(t, change)})
		for _, unsaved := range proposals {
			if network.Genesis.VerifyHeader(network.Scheme, unsaved, network.Transitions) == nil {
				t.Errorf("3 of 6 precommits at height %d verify, expected an error", unsaved.Header.Height)
			}
		}
	})
}

func TestEverySavedHeaderVerifiesWithAllTransitions(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format chain.Format) {
		network := newFormatNetwork(t, format, 4)
		var proofs []chain.BlockProof
		for index := range 7 {
			var actions chain.Actions
			if index%3 > 0 {
				member := network.GetValidator(fmt.Sprint("added", index)).Member
				actions.Change = network.Approve(t, chain.RosterChange{Epoch: network.Directory.Roster.Epoch, Upsert: []chain.Member{member}})
			}
			network.Commit(t, actions)
			proofs = append(proofs, network.Proof)
		}
		for _, proof := range proofs {
			if err := network.Genesis.VerifyHeader(network.Scheme, proof, network.Transitions); err != nil {
				t.Errorf("height %d: %v", proof.Header.Height, err)
			}
		}
	})
}

// Validator 0 signs the block that removes it or replaces its key. The other signers are a quorum of both rosters.
func TestHeaderThatRetiresOneOfItsSignersVerifies(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format chain.Format) {
		successor, rekeyed := chaintest.NewValidator("successor").Member, chaintest.NewValidator("rekeyed").Member
		rekeyed.Name = "v0"
		for name, change := range map[string]chain.RosterChange{
			"removal":     {Remove: []string{"v0"}},
			"replacement": {Remove: []string{"v0"}, Upsert: []chain.Member{successor}},
			"new key":     {Upsert: []chain.Member{rekeyed}},
		} {
			network := newFormatNetwork(t, format, 7)
			network.Commit(t, chain.Actions{Change: network.Approve(t, change)})
			if err := network.Genesis.VerifyHeader(network.Scheme, network.Proof, network.Transitions); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

// Validators 0 to 2 keep their IDs and a quorum of the stake, but have new keys after the change.
func TestRetiredKeysCertifyNoLaterHeader(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format chain.Format) {
		network := newFormatNetwork(t, format, 4)
		var change chain.RosterChange
		for index := range 3 {
			member := chaintest.NewValidator(fmt.Sprint("rekeyed", index)).Member
			member.Name = fmt.Sprint("v", index)
			change.Upsert = append(change.Upsert, member)
		}
		network.Commit(t, chain.Actions{Change: network.Approve(t, change)})
		header := chain.Header{Height: 2}
		network.Directory.FillHeader(&header)
		unsaved := network.Certify(t, header, chaintest.NewBitmap(0, 1, 2))
		transitions := []chain.Transition{{Proof: unsaved, Change: change}}
		if network.Genesis.VerifyHeader(network.Scheme, unsaved, transitions) == nil {
			t.Error("the precommits of retired keys verify, expected an error")
		}
	})
}

// A receipt of version 0.1.0 for the block of the change holds the same proof.
func TestLimitFormat1TransitionToAGrownRosterDoesNotVerify(t *testing.T) {
	network := newFormatNetwork(t, chain.Format1, 3)
	var change chain.RosterChange
	for index := 3; index < 10; index++ {
		change.Upsert = append(change.Upsert, network.GetValidator(fmt.Sprint("v", index)).Member)
	}
	network.Commit(t, chain.Actions{Change: network.Approve(t, change)})
	if network.Genesis.VerifyHeader(network.Scheme, network.Proof, network.Transitions) == nil {
		t.Error("the header verifies without a quorum of the new roster")
	}
}
