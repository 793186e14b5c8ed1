// This test uses one goroutine, and takes minutes under the race detector.
//go:build !race

package signer

import (
	"flag"
	"fmt"
	"math/bits"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// This file searches every interleaving of four production Signers of equal stake, whose operators have all approved a
// restart at height 1. In each step one validator
//
//   - signs one of searchVotes, if its Signer lets it and its record holds no lock on another block;
//   - commits the restart block, if a quorum has precommitted it;
//   - exchanges a probe and its reply with a peer; or
//   - starts again with an empty disk, or with a copy from before its first vote.
//
// A lock is permanent here; package tendermint tests the rule that releases one. The properties are that no two blocks
// get a quorum, and that no validator is trusted below a vote that it has forgotten. A branch ends when an old copy
// passes its check, since that validator is then faulty.

var (
	searchDiskLosses = flag.Int("search.losses", longtest.Choose(1, 2), "number of lost disks in the exhaustive search of restarts")
	searchBackups    = flag.Int("search.backups", 0, "how many of the first lost disks may be replaced by an old copy")
)

const (
	restartVoteIndex = 1
	laterVoteIndex   = 3
	validatorCount   = 4
)

// searchVotes holds an ordinary block, the restart block, the first block again, and the height after the restart.
var searchVotes = [...]chain.Vote{
	{Type: chain.Precommit, Height: 1, Block: chain.Hash{1}},
	{Type: chain.Precommit, Height: 1, Round: chain.RestartRound + 1, Block: chain.Hash{2}},
	{Type: chain.Precommit, Height: 1, Round: chain.RestartRound + 2, Block: chain.Hash{1}},
	{Type: chain.Precommit, Height: 2, Block: chain.Hash{3}},
}

// restartStep is an input of one process. The kinds are those of search_test.go.
type restartStep struct {
	kind stepKind
	// argument is an index of searchVotes, of replies, or 1 for an old copy. signers belongs to a vote or commit.
	argument uint32
	signers  uint8
}

type restartSearch struct {
	t       *testing.T
	rosters [2]*chain.Roster
	// processes holds each distinct process once, from index 1. Their voted and forgotten index searchVotes.
	processes []*process
	indexes   map[string]uint32
	// successors holds the result of each step of each process, which is 0 if the step ends the branch.
	successors []map[restartStep]uint32
	// replies holds each distinct reply once, and answers the index of each process's reply to each validator.
	replies      []sentReply
	replyIndexes map[string]uint32
	answers      map[[2]uint32]uint32
}

type restartState struct {
	processes [validatorCount]uint32
	// certifiers holds the signers of the restart block's certificate, once that has been committed.
	certifiers, lossCount uint8
}

func (s *restartSearch) startProcess(p *process, hasSigningState bool) {
	fs := vfs.NewMemory()
	if hasSigningState {
		requireNoError(s.t, Initialize(fs, testChainID, createKey(p.index).PublicKey()))
	}
	p.Signer, p.forgotten, p.isDisproved = openSigner(s.t, fs, p.index), p.voted, !hasSigningState
	p.SetTip(Tip{Roster: s.rosters[0]})
	p.BuildProbe()
}

func (s *restartSearch) signVote(p *process, step restartStep) (isSigned bool) {
	vote, record := searchVotes[step.argument], p.GetRecord()
	round, supporters := tendermint.Round(vote.Round), chain.Bitmap{step.signers}
	isLocked := record.Height == vote.Height && record.State.LockedValue != vote.Block &&
		record.State.LockedRound != tendermint.NoRound
	if vote.Height != p.tip.Height+1 || record.Includes(vote) || isLocked || !p.MaySignIn(round) ||
		!p.IsSupportSufficient(supporters) {
		return false
	}
	requireNoError(s.t, p.Save(Record{ProposedRound: tendermint.NoRound, State: tendermint.State{
		Round: round, Step: tendermint.StepPrecommit, PrecommitValue: vote.Block, LockedRound: round, LockedValue: vote.Block,
	}}))
	_, err := p.SignVote(chain.Precommit, supporters)
	requireNoError(s.t, err)
	p.voted |= 1 << step.argument
	return true
}

// applyStep returns the process after step, or 0.
func (s *restartSearch) applyStep(number uint32, step restartStep) uint32 {
	p := s.processes[number].clone()
	switch step.kind {
	case stepVote:
		if !s.signVote(p, step) {
			return 0
		}
	case stepCommit:
		certificate := createCertificate(s.rosters[0], searchVotes[restartVoteIndex], chain.Bitmap{step.signers})
		p.SetTip(Tip{Height: 1, Certificate: certificate, SigningRoster: s.rosters[0], Roster: s.rosters[1]})
	case stepReply:
		sent := s.replies[step.argument]
		p.RecordApproval(createKey(sent.from).PublicKey(), 1)
		requireNoError(s.t, p.HandleReply(createKey(sent.from).PublicKey(), sent.reply))
	default:
		s.startProcess(p, step.argument == 1)
	}
	return s.internProcess(p)
}

func (s *restartSearch) internProcess(p *process) uint32 {
	requireNoError(s.t, p.Update(time.Unix(1, 0), func(time.Time) bool { return true }))
	p.ApproveRestart(1)
	p.isSynchronized = p.isSynchronized || p.IsStale()
	if p.isSynchronized {
		p.AttestDisk() // This permits every vote that an approval without it does.
	}
	p.isDisproved = p.isDisproved || p.IsStale()
	disk := p.GetDiskState()
	if p.isSynchronized && p.forgotten != 0 && !p.isDisproved {
		return 0
	}
	if disk == protocol.DiskTrusted && p.forgotten>>(laterVoteIndex*p.tip.Height) != 0 {
		s.t.Fatalf("validator %d is trusted at height %d, but has forgotten the votes %04b", p.index, p.tip.Height,
			p.forgotten)
	}
	var text strings.Builder
	fmt.Fprint(&text, p.index, p.voted, p.forgotten, p.isDisproved, string(p.state.encode()), p.tip.Height, disk,
		p.isSynchronized)
	for _, member := range p.tip.Roster.Members {
		if peer := p.peers[member.VoteKey]; peer != nil && peer.reply != nil && disk != protocol.DiskTrusted {
			fmt.Fprint(&text, member.Name, *peer.reply, peer.intactReply)
		}
	}
	if p.tip.Certificate != nil {
		fmt.Fprint(&text, p.tip.Certificate.Signers[0])
	}
	if s.indexes[text.String()] == 0 {
		s.indexes[text.String()] = uint32(len(s.processes))
		s.processes, s.successors = append(s.processes, p), append(s.successors, make(map[restartStep]uint32))
	}
	return s.indexes[text.String()]
}

// findAnswer returns an index of replies. A validator's probes are all equal, since its disks start without a vote.
func (s *restartSearch) findAnswer(prober *process, peer uint32) uint32 {
	key := [2]uint32{uint32(prober.index), peer}
	if s.answers[key] == 0 {
		to := s.processes[peer].clone()
		reply := to.AnswerProbe(prober.state.key, prober.probe)
		content := fmt.Sprint(to.index, string(protocol.Encode(reply)))
		if s.replyIndexes[content] == 0 {
			s.replyIndexes[content], s.replies = uint32(len(s.replies)), append(s.replies, sentReply{to.index, reply})
		}
		s.answers[key] = s.replyIndexes[content]
	}
	return s.answers[key]
}

// listSigners returns the validators that have ever signed each of searchVotes.
func (s *restartSearch) listSigners(state restartState) (signers [len(searchVotes)]uint8) {
	for index, number := range state.processes {
		for voteIndex := range signers {
			signers[voteIndex] |= s.processes[number].voted >> voteIndex & 1 << index
		}
	}
	return signers
}

func isQuorum(signers uint8) bool { return 3*bits.OnesCount8(signers) > 2*validatorCount }

func (s *restartSearch) listSteps(steps []restartStep, state restartState, index int) []restartStep {
	p, signers := s.processes[state.processes[index]], s.listSigners(state)
	for voteIndex := range searchVotes {
		// A vote above the restart matters only if it can still be forgotten.
		if voteIndex != laterVoteIndex || int(state.lossCount) < *searchDiskLosses && index < *searchDiskLosses {
			steps = append(steps, restartStep{stepVote, uint32(voteIndex), signers[voteIndex]})
		}
	}
	if p.tip.Height == 0 && state.certifiers != 0 {
		steps = append(steps, restartStep{kind: stepCommit, signers: state.certifiers})
	} else if p.tip.Height == 0 && isQuorum(signers[restartVoteIndex]) {
		steps = append(steps, restartStep{kind: stepCommit, signers: signers[restartVoteIndex]})
	}
	for other, number := range state.processes {
		// Replies of stale peers are left out. They only delay or end a check, and a stale validator skips its check here.
		if other != index && p.GetDiskState() != protocol.DiskTrusted && !s.processes[number].IsStale() {
			steps = append(steps, restartStep{kind: stepReply, argument: s.findAnswer(p, number)})
		}
	}
	// The validators are symmetric, so the nth loss can be of one of the first n.
	if int(state.lossCount) < *searchDiskLosses && index <= int(state.lossCount) {
		steps = append(steps, restartStep{kind: stepRelaunch})
		if int(state.lossCount) < *searchBackups {
			steps = append(steps, restartStep{kind: stepRelaunch, argument: 1})
		}
	}
	return steps
}

func TestNoInterleavingOfARestartCertifiesTwoBlocks(t *testing.T) {
	s := &restartSearch{
		t: t, rosters: [2]*chain.Roster{createRoster(t, 0, 0, 1, 2, 3), createRoster(t, 1, 0, 1, 2, 3)},
		processes: []*process{nil}, indexes: make(map[string]uint32), successors: []map[restartStep]uint32{nil},
		replies: make([]sentReply, 1), replyIndexes: make(map[string]uint32), answers: make(map[[2]uint32]uint32),
	}
	s.rosters[1].RestartHeight = 1
	var first restartState
	for index := range validatorCount {
		p := &process{index: index}
		s.startProcess(p, true)
		passCheck(t, p.Signer)
		first.processes[index] = s.internProcess(p)
	}
	pending, visited := []restartState{first}, map[restartState]struct{}{first: {}}
	var steps []restartStep
	var recoveryCount int
	for len(pending) > 0 {
		state := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		signers := s.listSigners(state)
		if isQuorum(signers[restartVoteIndex]) && (isQuorum(signers[0]) || isQuorum(signers[2])) {
			t.Fatalf("two blocks have a quorum: the signers of searchVotes are %04b", signers)
		}
		a, b := s.processes[state.processes[0]], s.processes[state.processes[1]]
		if a.isDisproved && b.isDisproved && a.MaySign() && b.MaySign() {
			recoveryCount++
		}
		for index, number := range state.processes {
			steps = s.listSteps(steps[:0], state, index)
			for _, step := range steps {
				successor, isKnown := s.successors[number][step]
				if !isKnown {
					successor = s.applyStep(number, step)
					s.successors[number][step] = successor
				}
				next := state
				next.processes[index] = successor
				switch step.kind {
				case stepCommit:
					next.certifiers = step.signers
				case stepRelaunch:
					next.lossCount++
				}
				if _, isVisited := visited[next]; successor != 0 && !isVisited {
					visited[next], pending = struct{}{}, append(pending, next)
				}
			}
		}
	}
	t.Logf("%d states, %d distinct processes, %d states with two recovered disks", len(visited), len(s.processes)-1,
		recoveryCount)
	if recoveryCount == 0 && *searchDiskLosses > 1 {
		t.Fatal("half of the stake never recovered, so the properties held trivially")
	}
}
