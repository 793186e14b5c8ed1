package chain_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/assembly"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

func setAddress(name, address string) chain.Proposal {
	return chain.Proposal{Updates: []chain.MemberUpdate{{Name: name, Address: address}}}
}

func replaceRoles() chain.Proposal {
	var keys []chain.Key
	for seed := range byte(4) {
		keys = append(keys, chain.Key(ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize)).Public().(ed25519.PublicKey)))
	}
	return chain.Proposal{Roles: &chain.Roles{Approvers: keys[:2], Registrars: keys[2:3], TokenAuthority: keys[3]}}
}

func TestNewAddressSupersedesOnlyAProposalThatSetsIt(t *testing.T) {
	n := newGovernedNetwork(t, 8)
	first, removal, other := n.openProposal(0, setAddress("v1", "a.test:1")), n.openProposal(2, chain.Proposal{Remove: []string{"v1"}}), n.openProposal(3, setAddress("v2", "b.test:1"))
	n.changeRoster(setAddress("v1", "c.test:1"))
	n.requireState(first, chain.ProposalSuperseded)
	second := n.openProposal(0, setAddress("v1", "a.test:1"))
	n.Commit(t, n.signMove(1, 1, "d.test:1", nil))
	n.requireState(second, chain.ProposalSuperseded)
	n.requireState(removal, chain.ProposalOpen)
	n.requireState(other, chain.ProposalOpen)
}

func TestRoleChangeOfTheOfficeSupersedesAProposalOfRoles(t *testing.T) {
	for _, ignoresRoleChanges := range []bool{false, true} {
		n, proposal := newGovernedNetwork(t, 4), replaceRoles()
		proposal.IgnoresRoleChanges = ignoresRoleChanges
		number, unrelated := n.openProposal(0, proposal), n.openProposal(1, setStake("v1", 2))
		n.commitMotions(chain.MotionApprove, number, 0, 1, 2)
		parent := assembly.Parent{Genesis: n.Genesis, Header: n.Proof.Header, Directory: n.Directory}
		execution := &ledgerstate.Execution{Height: n.Proof.Header.Height + 1, ChangesRoles: true}
		if _, err := parent.Assemble(n.Scheme, execution, n.buildChange(number), 0, 0); (err == nil) != ignoresRoleChanges {
			t.Fatalf("with IgnoresRoleChanges %v, a block with both changes returned %v", ignoresRoleChanges, err)
		}
		block, err := parent.Assemble(n.Scheme, execution, chain.Actions{}, 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		n.Directory = block.Directory
		if n.requireState(unrelated, chain.ProposalOpen); ignoresRoleChanges {
			n.requireState(number, chain.ProposalOpen)
		} else {
			n.requireState(number, chain.ProposalSuperseded)
		}
	}
}

func TestFormat5KeepsItsRulesUntilTheUpgradeSupersedesItsProposals(t *testing.T) {
	n := newGovernedNetwork(t, 8)
	n.Genesis = &chain.Genesis{Format: chain.Format5, Time: n.Genesis.Time, Parameters: n.Genesis.Parameters, Members: n.Genesis.Members}
	n.Directory, n.Proof.Header = n.Genesis.Directory(), n.Genesis.Header()
	roles, address, stake := n.openProposal(0, replaceRoles()), n.openProposal(1, setAddress("v1", "a.test:1")), n.openProposal(2, setStake("v2", 2))
	n.changeRoster(setAddress("v1", "b.test:1"))
	height := n.Proof.Header.Height + 1
	next, err := n.Directory.ApplyAfterExecution(n.Scheme, n.Genesis, height, 0, chain.Actions{}, true)
	if err != nil || len(next.Governance.Proposals) != 3 {
		t.Fatalf("format 5 gives the error %v, or has not 3 open proposals", err)
	}
	restart := chain.RosterChange{Epoch: next.Roster.Epoch, RestartHeight: height + 1, Format: chain.Format6}
	if n.Directory, err = next.Apply(n.Scheme, n.Genesis, height+1, chain.RestartRound, chain.Actions{Change: &chain.CertifiedChange{Change: restart}}); err != nil {
		t.Fatal(err)
	}
	n.requireState(roles, chain.ProposalSuperseded)
	n.requireState(address, chain.ProposalSuperseded)
	n.requireState(stake, chain.ProposalOpen)
}
