package chain_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

// governedNetwork has hour-long blocks, so that weeks pass quickly.
type governedNetwork struct {
	*chaintest.Network
	t *testing.T
}

const blocksPerDay = 24

func newGovernedNetwork(t *testing.T, count int) governedNetwork {
	parameters := chain.GetDefaultParameters("")
	parameters.BlockInterval = time.Hour
	return governedNetwork{chaintest.NewNetwork(t, count, parameters), t}
}

func (n governedNetwork) tryBlock(actions chain.Actions) (*chain.Directory, error) {
	return n.Directory.Apply(n.Scheme, n.Genesis, n.Proof.Header.Height+1, 0, actions)
}

func (n governedNetwork) requireRefusal(expected string, actions chain.Actions) {
	n.t.Helper()
	if _, err := n.tryBlock(actions); err == nil || !strings.Contains(err.Error(), expected) {
		n.t.Fatalf("the block returned %v, expected %q", err, expected)
	}
}

// skipBlocks appends empty blocks without certificates, and checks that the directory survives a snapshot.
func (n governedNetwork) skipBlocks(count int) {
	n.t.Helper()
	for range count {
		next, err := n.tryBlock(chain.Actions{})
		if err != nil {
			n.t.Fatal(err)
		}
		n.Directory = next
		n.Proof.Header.Height++
	}
	restored, err := wire.Decode(n.Directory.Append(nil), n.Genesis.ReadDirectory)
	if err != nil || restored.Hash() != n.Directory.Hash() {
		n.t.Fatalf("the restored directory differs; error %v", err)
	}
	n.Directory = restored
}

func (n governedNetwork) signMotions(motion chain.Motion, ids ...chain.ValidatorID) (actions chain.Actions) {
	for _, id := range ids {
		actions.Motions = append(actions.Motions, n.SignMotion(n.t, id, motion))
	}
	return actions
}

func (n governedNetwork) signOpening(author chain.ValidatorID, proposal chain.Proposal) chain.Actions {
	return n.signMotions(chain.Motion{Kind: chain.MotionOpen, Proposal: &proposal}, author)
}

func (n governedNetwork) openProposal(author chain.ValidatorID, proposal chain.Proposal) uint32 {
	n.t.Helper()
	n.Commit(n.t, n.signOpening(author, proposal))
	return n.Directory.Governance.ProposalCount
}

func (n governedNetwork) commitMotions(kind chain.MotionKind, number uint32, ids ...chain.ValidatorID) {
	n.t.Helper()
	n.Commit(n.t, n.signMotions(chain.Motion{Kind: kind, Number: number}, ids...))
	n.skipBlocks(0)
}

// buildChange returns the action that carries out proposal number, whatever its approvals.
func (n governedNetwork) buildChange(number uint32) chain.Actions {
	n.t.Helper()
	open, err := n.Directory.Governance.GetProposal(number)
	if err != nil {
		n.t.Fatal(err)
	}
	change, _ := open.Proposal.BuildChange(n.Directory.Roster)
	return chain.Actions{Change: &chain.CertifiedChange{Change: change}}
}

func (n governedNetwork) changeRoster(proposal chain.Proposal) {
	n.t.Helper()
	members := slices.Collect(n.Directory.Roster.Occupied().All())
	number := n.openProposal(members[len(members)-1], proposal)
	n.commitMotions(chain.MotionApprove, number, members...)
	n.Commit(n.t, n.buildChange(number))
	n.requireState(number, chain.ProposalApplied)
}

func (n governedNetwork) requireState(number uint32, expected chain.ProposalState) {
	n.t.Helper()
	_, err := n.Directory.Governance.GetProposal(number)
	if closed, _ := n.Directory.Governance.GetOutcome(number); closed.State != expected || (err == nil) != (expected == chain.ProposalOpen) {
		n.t.Fatalf("proposal %d is %s with the error %v, expected %s", number, closed.State, err, expected)
	}
}

func (n governedNetwork) signMove(signer, moved chain.ValidatorID, address string, modify func(*chain.RosterChange)) chain.Actions {
	move := chain.CertifiedChange{Change: n.Directory.Roster.BuildMove(moved, address), Signers: chaintest.NewBitmap(signer)}
	if modify != nil {
		modify(&move.Change)
	}
	move.Signature = n.Sign(n.t, move.Signers, move.Change.SignBytes(n.Genesis.ID()))
	return chain.Actions{Change: &move}
}

// reportSuspects commits a report of all other members.
func (n governedNetwork) reportSuspects(ids ...chain.ValidatorID) {
	suspects := chaintest.NewBitmap(ids...)
	report := signReport(n.t, n.Network, 0, suspects, n.Directory.Roster.Occupied().Subtract(suspects))
	n.Commit(n.t, chain.Actions{Reports: []chain.LivenessReport{report}})
}

func setParameter(key string, value int) chain.Proposal {
	return chain.Proposal{Parameters: chain.ParameterValues{key: fmt.Append(nil, value)}}
}

func setStake(name string, stake uint64) chain.Proposal {
	return chain.Proposal{Updates: []chain.MemberUpdate{{Name: name, Stake: stake}}}
}

const notApproved = "no approved proposal"

func TestProposalAppliesOnceAtAQuorumAndOnlyAsApproved(t *testing.T) {
	n := newGovernedNetwork(t, 6)
	number := n.openProposal(0, setStake("v1", 2))
	n.commitMotions(chain.MotionApprove, number, 0, 1, 2, 3)
	n.requireRefusal(notApproved, n.buildChange(number))
	n.commitMotions(chain.MotionApprove, number, 5)
	other := n.buildChange(number)
	other.Change.Change.Upsert[0].Stake++
	n.requireRefusal(notApproved, other)

	actions := n.buildChange(number)
	n.Commit(t, actions)
	n.requireState(number, chain.ProposalApplied)
	actions.Change.Change.Epoch++
	n.requireRefusal(notApproved, actions)
	// A phone follows it with the same transition as for a signed change.
	if err := n.Genesis.VerifyHeader(n.Scheme, n.Proof, n.Transitions); err != nil || n.Directory.Roster.Members[1].Stake != 2 {
		t.Fatalf("stake is %d, expected 2; error %v", n.Directory.Roster.Members[1].Stake, err)
	}
}

func TestWithdrawnApprovalNeitherCountsNorReturns(t *testing.T) {
	n := newGovernedNetwork(t, 4)
	number := n.openProposal(0, setStake("v1", 2))
	approvals := n.signMotions(chain.Motion{Kind: chain.MotionApprove, Number: number}, 0, 1, 2)
	withheld := n.signMotions(chain.Motion{Kind: chain.MotionApprove, Number: number}, 3)
	n.Commit(t, approvals)
	withdrawals := n.signMotions(chain.Motion{Kind: chain.MotionWithdraw, Number: number}, 2, 3)
	n.requireRefusal(notApproved, chain.Actions{Motions: withdrawals.Motions, Change: n.buildChange(number).Change})
	n.Commit(t, withdrawals)
	n.requireRefusal(notApproved, n.buildChange(number))
	n.requireRefusal("is not valid after", chain.Actions{Motions: approvals.Motions[2:]})
	n.requireRefusal("is not valid after", withheld)
}

func TestInvalidMotionsAreRefused(t *testing.T) {
	n := newGovernedNetwork(t, 7)
	number := n.openProposal(0, setStake("v1", 2))
	approval, cancellation := chain.Motion{Kind: chain.MotionApprove, Number: number}, chain.Motion{Kind: chain.MotionCancel, Number: number}
	forged, otherContent := n.signMotions(approval, 1), n.signMotions(approval, 1)
	forged.Motions[0].Validator = 2
	otherContent.Motions[0].Hash[0]++
	otherContent.Motions[0].Signature = n.Sign(t, chaintest.NewBitmap(1), otherContent.Motions[0].SignBytes(n.Genesis.ID()))
	for expected, actions := range map[string]chain.Actions{
		"invalid signature":    forged,
		"has the hash":         otherContent,
		"is its second":        n.signMotions(approval, 1, 1),
		"no proposal 9":        n.signMotions(chain.Motion{Kind: chain.MotionApprove, Number: 9}, 1),
		"only its author":      n.signMotions(cancellation, 1),
		"open as proposal 1":   n.signOpening(0, setStake("v1", 2)),
		"changes nothing":      n.signOpening(1, setStake("v1", 1)),
		"or is misspelled":     n.signOpening(1, setParameter("Snapshot_Blocks", 5)),
		"two different":        n.signOpening(1, chain.Proposal{Roles: &chain.Roles{}}),
		`"v9" is not a member`: n.signOpening(1, chain.Proposal{Remove: []string{"v9"}}),
	} {
		n.requireRefusal(expected, actions)
	}
	delayed := n.signMotions(approval, 6)
	n.commitMotions(chain.MotionApprove, number, 0, 1, 2, 3)
	n.requireRefusal("a third of the stake have approved", n.signMotions(cancellation, 0))
	n.skipBlocks(chain.MotionLifetime - 1)
	n.requireRefusal("is not valid after", delayed)

	n.commitMotions(chain.MotionWithdraw, number, 3)
	n.Commit(t, chain.Actions{Motions: append(n.signMotions(cancellation, 0).Motions, n.signMotions(approval, 6).Motions...)})
	n.requireState(number, chain.ProposalCancelled)
}

func TestApprovalsSurviveUnrelatedChangesAndUndoNone(t *testing.T) {
	n := newGovernedNetwork(t, 7)
	proposal := setParameter("snapshot_blocks", 5)
	proposal.Updates = setStake("v1", 2).Updates
	number := n.openProposal(0, proposal)
	n.commitMotions(chain.MotionApprove, number, 0, 1, 2, 3)

	n.changeRoster(setParameter("collector_count", 9))
	n.Commit(t, n.signMove(1, 1, "moved.test:1", nil))
	n.changeRoster(chain.Proposal{Remove: []string{"v3"}, Add: []chain.Member{n.GetValidator("successor").Member}})
	n.commitMotions(chain.MotionApprove, number, 4)
	n.requireRefusal(notApproved, n.buildChange(number)) // The successor has not inherited the approval of v3.
	n.commitMotions(chain.MotionApprove, number, 3)
	n.Commit(t, n.buildChange(number))
	roster := n.Directory.Roster
	if member, p := roster.Members[1], roster.Parameters; member.Stake != 2 || member.Address != "moved.test:1" || p.SnapshotBlocks != 5 || p.CollectorCount != 9 {
		t.Fatalf("member is %+v and the parameters are %+v, expected all four changes", member, p)
	}
}

func TestConflictingChangeSupersedesAProposal(t *testing.T) {
	rekeyed, renamed := chaintest.NewValidator("rekeyed").Member, chaintest.NewValidator("new").Member
	rekeyed.Name, renamed.Name, renamed.Address = "v1", "renamed", "renamed.test:1"
	for name, test := range map[string]struct{ open, applied chain.Proposal }{
		"same parameter": {setParameter("snapshot_blocks", 5), setParameter("snapshot_blocks", 6)},
		"same stake":     {setStake("v1", 2), setStake("v1", 3)},
		"other keys":     {chain.Proposal{Remove: []string{"v1"}}, chain.Proposal{Add: []chain.Member{rekeyed}}},
		"same keys":      {chain.Proposal{Add: []chain.Member{chaintest.NewValidator("new").Member}}, chain.Proposal{Add: []chain.Member{renamed}}},
		"a third":        {setStake("v1", 3), chain.Proposal{Remove: []string{"v2", "v3"}}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newGovernedNetwork(t, 8)
			number := n.openProposal(0, test.open)
			n.changeRoster(test.applied)
			n.requireState(number, chain.ProposalSuperseded)
		})
	}
}

// countingScheme counts the proofs of possession that it verifies.
type countingScheme struct {
	chain.Scheme
	possessionCount int
}

func (s *countingScheme) VerifyPossession(key chain.VoteKey, proof chain.Signature) bool {
	s.possessionCount++
	return s.Scheme.VerifyPossession(key, proof)
}

func TestPossessionIsVerifiedOnlyAfterAQuorumHasApproved(t *testing.T) {
	n, rogue := newGovernedNetwork(t, 4), chaintest.NewValidator("rogue").Member
	rogue.Possession = n.Genesis.Members[0].Possession
	scheme, opening := &countingScheme{Scheme: n.Scheme}, n.signOpening(0, chain.Proposal{Add: []chain.Member{rogue}})
	openingErr := n.Directory.CheckMotion(scheme, n.Genesis.ID(), opening.Motions[0])
	n.Commit(t, opening)
	if _, err := n.Directory.CheckChange(scheme, n.Genesis.ID(), *n.buildChange(1).Change); openingErr != nil || err == nil || scheme.possessionCount > 0 {
		t.Fatalf("%d proofs were verified, expected 0; errors %v and %v", scheme.possessionCount, openingErr, err)
	}
	n.commitMotions(chain.MotionApprove, 1, 0, 1, 2)
	n.requireRefusal("possession", n.buildChange(1))
}

func TestProposalExpires(t *testing.T) {
	n := newGovernedNetwork(t, 4)
	number := n.openProposal(0, setStake("v1", 2))
	n.commitMotions(chain.MotionApprove, number, 0, 1, 2)
	n.skipBlocks(14*blocksPerDay - 2)
	actions := n.buildChange(number)
	if _, err := n.tryBlock(actions); err != nil {
		t.Fatal(err)
	}
	n.skipBlocks(1)
	n.requireState(number, chain.ProposalExpired)
	n.requireRefusal(notApproved, actions)
}

func TestOneMemberCanMakeTheOthersStoreLittle(t *testing.T) {
	n := newGovernedNetwork(t, 4)
	for index := range chain.MaxMemberProposals {
		n.openProposal(0, setParameter("snapshot_blocks", 1+index))
	}
	n.requireRefusal("cancel one", n.signOpening(0, setStake("v1", 2)))
	n.commitMotions(chain.MotionApprove, 1, 1)

	var large chain.Proposal
	for index := range 43 {
		large.Add = append(large.Add, chaintest.NewValidator(fmt.Sprint("added", index)).Member)
	}
	number := n.openProposal(1, large)
	n.requireRefusal("cancel one", n.signOpening(1, chain.Proposal{Add: large.Add, Remove: []string{"v0"}}))
	for range 2 { // The third opening is the last within 35 kB.
		n.commitMotions(chain.MotionCancel, number, 1)
		number = n.openProposal(1, large)
	}
	n.commitMotions(chain.MotionCancel, number, 1)
	n.requireRefusal("has used its budget", n.signOpening(1, large))
	n.skipBlocks(2000)
	n.openProposal(1, large)
}

func TestMemberWithoutBudgetCanStillWithdraw(t *testing.T) {
	n := newGovernedNetwork(t, 4)
	number := n.openProposal(0, setStake("v1", 2))
	n.commitMotions(chain.MotionApprove, number, 1)
	n.Directory.Governance.Members[1].MotionBudget = 1 << 40
	n.commitMotions(chain.MotionWithdraw, number, 1)
	n.requireRefusal("has used its budget", n.signMotions(chain.Motion{Kind: chain.MotionWithdraw, Number: number}, 1))
}

func TestMemberChangesOnlyItsOwnAddressAndRarely(t *testing.T) {
	const noQuorum = "not more than two-thirds"
	n := newGovernedNetwork(t, 6)
	n.requireRefusal(noQuorum, n.signMove(0, 1, "other.test:1", nil))
	n.requireRefusal("the same address", n.signMove(0, 0, n.Genesis.Members[1].Address, nil))
	for _, modify := range []func(*chain.RosterChange){
		func(change *chain.RosterChange) { change.Upsert[0].Stake++ },
		func(change *chain.RosterChange) { change.Upsert[0].LinkKey[0]++ },
		func(change *chain.RosterChange) { change.Remove = []string{"v5"} },
		func(change *chain.RosterChange) { change.Parameters = &n.Genesis.Parameters },
	} {
		n.requireRefusal(noQuorum, n.signMove(0, 0, "other.test:1", modify))
	}
	forged := n.signMove(1, 0, "other.test:1", nil)
	forged.Change.Signers = chaintest.NewBitmap(0)
	n.requireRefusal("invalid signature", forged)

	removal, first := n.openProposal(1, chain.Proposal{Remove: []string{"v0"}}), n.signMove(0, 0, "first.test:1", nil)
	n.Commit(t, first)
	n.Commit(t, n.signMove(0, 0, "second.test:1", nil))
	n.requireState(removal, chain.ProposalOpen)
	n.requireRefusal("current epoch", first)
	n.requireRefusal("alone again in", n.signMove(0, 0, "third.test:1", nil))
	n.Commit(t, n.signMove(1, 1, "v1.test:1", nil))
	n.Commit(t, n.signMove(2, 2, "v2.test:1", nil))
	n.requireRefusal(chain.ErrMovesCongested.Error(), n.signMove(3, 3, "v3.test:1", nil))
	n.skipBlocks(30 * blocksPerDay)
	n.Commit(t, n.signMove(0, 0, "third.test:1", nil))
	if err := n.Genesis.VerifyHeader(n.Scheme, n.Proof, n.Transitions); err != nil {
		t.Fatal(err)
	}
}

func TestNetworkProposesButNeverAppliesTheRemovalOfSilentMembers(t *testing.T) {
	n := newGovernedNetwork(t, 13)
	n.reportSuspects(9, 10, 11, 12)
	n.skipBlocks(4 * blocksPerDay)
	// Member 9 is no live mix, but runs.
	n.Commit(t, chain.Actions{MixKeys: []chain.MixKeyAnnouncement{n.Announce(t, 9, chain.Key{9})}})
	n.skipBlocks(3 * blocksPerDay)
	requireRemoval := func(number uint32, expected ...string) {
		t.Helper()
		proposals := n.Directory.Governance.Proposals
		if len(proposals) != 1 || proposals[0].Number != number || proposals[0].Author != "" || !slices.Equal(proposals[0].Proposal.Remove, expected) {
			t.Fatalf("the proposals are %+v, expected only number %d, which removes %v", proposals, number, expected)
		}
	}
	n.skipBlocks(blocksPerDay)
	requireRemoval(1, "v10", "v11", "v12")
	n.skipBlocks(2 * blocksPerDay)
	requireRemoval(1, "v10", "v11", "v12")
	n.requireRefusal(notApproved, n.buildChange(1))

	n.commitMotions(chain.MotionApprove, 1, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	n.reportSuspects(11, 12)
	n.requireState(1, chain.ProposalObsolete)
	n.skipBlocks(blocksPerDay)
	requireRemoval(2, "v11", "v12")
	n.commitMotions(chain.MotionApprove, 2, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	n.Commit(t, n.buildChange(2))
	if n.skipBlocks(9 * blocksPerDay); n.Directory.Roster.Occupied().Count() != 11 || len(n.Directory.Governance.Proposals) > 0 {
		t.Fatalf("%d members and the proposals %+v remain", n.Directory.Roster.Occupied().Count(), n.Directory.Governance.Proposals)
	}
}

func TestUpgradeNeedsFourFifthsOfTheStake(t *testing.T) {
	n := newGovernedNetwork(t, 10)
	number := n.openProposal(0, chain.Proposal{Upgrade: &chain.Upgrade{Version: "9", Format: chain.CurrentFormat + 1, Binaries: []chain.Hash{{1}}}})
	n.commitMotions(chain.MotionApprove, number, 0, 1, 2, 3, 4, 5, 6, 7)
	n.requireRefusal(notApproved, n.buildChange(number))
	n.commitMotions(chain.MotionApprove, number, 8)
	if n.Commit(t, n.buildChange(number)); n.Directory.Roster.Upgrade == nil {
		t.Fatal("the roster has no upgrade")
	}
}

// BenchmarkGovernance measures an empty block and a full one at 240 validators, with and without the most that 80 faulty ones can store.
func BenchmarkGovernance(b *testing.B) {
	for _, faultyCount := range []chain.ValidatorID{0, 80} {
		n := chaintest.NewNetwork(b, 240, chain.GetDefaultParameters(""))
		var added []chain.Member
		for index := range 20 {
			added = append(added, chaintest.NewValidator(fmt.Sprint("added", index)).Member)
		}
		commitMotion := func(id chain.ValidatorID, proposal chain.Proposal) {
			motion := n.SignMotion(b, id, chain.Motion{Kind: chain.MotionOpen, Proposal: &proposal})
			n.Proof.Header.Height++
			var err error
			if n.Directory, err = n.Directory.Apply(n.Scheme, n.Genesis, n.Proof.Header.Height, 0, chain.Actions{Motions: []chain.Motion{motion}}); err != nil {
				b.Fatal(err)
			}
		}
		commitMotion(239, setStake("v0", 2))
		for id := range faultyCount {
			for index := range chain.MaxMemberProposals {
				commitMotion(id, chain.Proposal{Add: added, Remove: []string{fmt.Sprint("v", index)}})
			}
		}
		var approvals chain.Actions
		for id := range chain.ValidatorID(chain.MaxMotions) {
			approvals.Motions = append(approvals.Motions, n.SignMotion(b, 100+id, chain.Motion{Kind: chain.MotionApprove, Number: 1}))
		}
		change := chain.Actions{Change: n.Approve(b, chain.RosterChange{Remove: []string{"v200"}})}
		for name, actions := range map[string]chain.Actions{"empty": {}, "approvals": approvals, "change": change} {
			b.Run(fmt.Sprintf("faulty=%d/%s", faultyCount, name), func(b *testing.B) {
				for b.Loop() {
					next, err := n.Directory.Apply(n.Scheme, n.Genesis, n.Proof.Header.Height+1, 0, actions)
					if err != nil {
						b.Fatal(err)
					}
					next.Hash()
				}
				b.ReportMetric(float64(len(n.Directory.Governance.Append(nil))), "stored-B")
				b.ReportMetric(float64(len(actions.Append(nil))), "block-B")
			})
		}
	}
}

// The encoding lacks its last byte, which only a decoder of the proposal's contents notices.
func TestProposalsOfAFalseDirectoryAreNotDecoded(t *testing.T) {
	n := newGovernedNetwork(t, 4)
	forged := *n.Directory
	forged.Governance.Proposals = []chain.OpenProposal{{Author: "forger", Proposal: &chain.Proposal{Remove: []string{"victim"}}}}
	for expected, certified := range map[string]*chain.Directory{"does not match the certified header": n.Directory, "malformed": &forged} {
		extension := chain.HeaderExtension{DirectoryHash: certified.Hash()}
		encoded := forged.Append(extension.Append(nil))
		_, _, err := n.Genesis.ReadCertifiedDirectory(wire.NewReader(encoded[:len(encoded)-1]), chain.Header{ExtensionHash: extension.Hash()})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}
