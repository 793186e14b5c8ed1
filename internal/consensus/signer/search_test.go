// These tests use one goroutine, and take minutes under the race detector.
//go:build !race

package signer

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// This file searches every interleaving of three production Signers and one Byzantine validator, all of equal stake.
// A height has one round, and a vote is a precommit for that height's block. In each step one honest validator
//
//   - votes at the height after its tip, if its Signer lets it;
//   - commits that height, if two honest validators have voted there (the Byzantine one always has);
//   - exchanges a probe and its reply with an honest peer;
//   - lets the grace period of its check expire; or
//   - restarts with its own disk, an empty one, or any that it once trusted. The Byzantine validator answers at once,
//     with the lowest height and horizon and no witness.
//
// The block at height 1 replaces the Byzantine validator's key, so later certificates have a signer that an old disk
// does not know. The property is that no validator votes at a height at which it has forgotten a vote. A branch ends
// when a validator trusts an old disk that no witness has disproved, since a second validator is then faulty.

var (
	searchHeights    = flag.Uint64("search.heights", 2, "highest height at which the exhaustive search votes")
	searchRelaunches = flag.Int("search.restarts", longtest.Choose(1, 2), "number of restarts in the exhaustive search")
)

const honestCount = 3

// diskImage is a data directory at one moment.
type diskImage struct {
	signing   string // empty for a wiped disk
	tipHeight uint64
	// voted has a bit for each height whose vote the directory accounts for.
	voted uint8
}

// process is one validator's Signer and what the search knows about it. Only its caches change once it is interned.
type process struct {
	*Signer
	index int
	// voted has a bit for each height at which the key has ever voted, and forgotten for those that the disk has lost.
	voted, forgotten uint8
	// isDisproved means that the process has been shown a forgotten vote, or has no signing state.
	isDisproved bool
	// backups holds every disk that was trusted, unless isFinal is set.
	backups []diskImage
	isFinal bool

	// outcomes caches the steps from this process, and answers the reply that it gives to each probe.
	outcomes []outcome
	answers  map[sentProbe]uint32
}

// outcome is the result of a step: the next process, or the end of the branch.
type outcome struct {
	input     step
	next      uint32 // 0 if the step is not possible or leaves the assumptions
	violation string
}

// step is an input of one process. Its kind selects the meaning of argument.
type step struct {
	process  uint32
	kind     stepKind
	argument uint32
}

type stepKind uint8

const (
	stepVote   stepKind = iota
	stepCommit          // the honest signers of the certificate
	stepReply           // an index of search.replies
	stepGraceExpiry
	stepRelaunch // an index of process.backups followed by the current disk and an empty one, and searchState.certifiers
	// stepDropBackups follows the last restart, and merges states that differ only in disks that are no longer used.
	stepDropBackups
)

type sentProbe struct {
	from  int
	probe protocol.Probe
}

type sentReply struct {
	from  int
	reply *protocol.ProbeReply
}

type searchState struct {
	processes [honestCount]uint32
	// certifiers holds four bits for each height: the honest signers of its certificate, once that has been committed.
	certifiers, relaunchCount uint16
}

func getCertifiers(certifiers uint32, height uint64) uint8 {
	return uint8(certifiers >> (4 * height) & 15)
}

type search struct {
	t       *testing.T
	rosters [2]*chain.Roster
	// processes holds each distinct process once, from index 1, so the Signer runs once for each process and input.
	processes []*process
	indexes   map[string]uint32
	// replies holds each distinct reply once. replyIndexes finds one by content.
	replies      []sentReply
	replyIndexes map[string]uint32
}

func (s *search) getRoster(height uint64) *chain.Roster { return s.rosters[min(height, 2)/2] }

func (s *search) buildTip(height uint64, certifiers uint8) Tip {
	tip := Tip{Height: height, Roster: s.getRoster(height + 1)}
	if height > 0 {
		tip.SigningRoster = s.getRoster(height)
		tip.Certificate = createCertificate(tip.SigningRoster, createPrecommit(height), chain.Bitmap{certifiers | 1<<honestCount})
	}
	return tip
}

// describe returns everything that the future of p depends on.
func (p *process) describe() string {
	var text strings.Builder
	fmt.Fprint(&text, p.index, p.voted, p.forgotten, p.isDisproved, p.backups, p.isFinal, string(p.state.encode()),
		p.tip.Height, p.GetDiskState())
	// A trusted Signer gets no more replies, and the branch has ended if a certificate could still make it stale.
	usesReplies := p.GetDiskState() != protocol.DiskTrusted
	if usesReplies {
		fmt.Fprint(&text, *p.probe)
	}
	for _, key := range slices.SortedFunc(maps.Keys(p.peers), func(a, b chain.VoteKey) int { return slices.Compare(a[:], b[:]) }) {
		number := chaintest.DecodeSigner(key)
		if peer := p.peers[key]; usesReplies && peer.reply != nil {
			fmt.Fprint(&text, "reply", number, peer.reply.Height, peer.reply.Horizon, peer.reply.Disk, peer.reply.HasReachedThird, peer.hasForged)
		}
		if certificate := p.peers[key].witness.certificate; certificate != nil && number <= honestCount {
			fmt.Fprint(&text, "witness", number, certificate.Vote.Height, certificate.Signers[0])
		}
	}
	return text.String()
}

func (p *process) clone() *process {
	copied, signer := *p, *p.Signer
	copied.outcomes, copied.answers = nil, nil
	copied.Signer, signer.peers = &signer, make(map[chain.VoteKey]*peer)
	for key, original := range p.peers {
		signer.peers[key] = new(peer)
		*signer.peers[key] = *original
	}
	return &copied
}

func (p *process) getDisk() diskImage {
	return diskImage{string(p.state.encode()), p.tip.Height, p.voted &^ p.forgotten}
}

// showWitness disproves the disk unless the rollback may be within one height.
func (p *process) showWitness(witness *protocol.Certificate) {
	height := witness.Vote.Height
	p.isDisproved = p.isDisproved || p.forgotten>>height&1 == 1
}

func (s *search) applyStep(input step) outcome {
	before := s.processes[input.process]
	for _, known := range before.outcomes {
		if known.input == input {
			return known
		}
	}
	var result outcome
	if p := before.clone(); s.changeProcess(p, input) {
		result = s.finishStep(p, input.kind == stepGraceExpiry)
	}
	result.input = input
	before.outcomes = append(before.outcomes, result)
	return result
}

func (s *search) changeProcess(p *process, input step) (isPossible bool) {
	next := p.tip.Height + 1
	switch input.kind {
	case stepVote:
		if !p.MaySign() || p.voted>>next&1 == 1 {
			return false
		}
		saveLock(s.t, p.Signer, 0)
		p.voted |= 1 << next
	case stepCommit:
		tip := s.buildTip(next, uint8(input.argument))
		if tip.Certificate.Signers.Has(chain.ValidatorID(p.index)) {
			p.showWitness(tip.Certificate)
		}
		p.SetTip(tip)
	case stepReply:
		sent := s.replies[input.argument]
		if witness := sent.reply.Witness; witness != nil {
			p.showWitness(witness)
		}
		// A rejected witness shows in its consequence.
		_ = p.HandleReply(p.tip.Roster.Members[sent.from].VoteKey, sent.reply)
	case stepRelaunch:
		var disk diskImage
		if index := int(input.argument >> 24); index < len(p.backups) {
			disk = p.backups[index]
		} else if index == len(p.backups) {
			disk = p.getDisk()
		}
		s.relaunch(p, disk, input.argument)
	case stepDropBackups:
		p.backups, p.isFinal = nil, true
	}
	return true
}

func (s *search) finishStep(p *process, hasGraceExpired bool) outcome {
	if err := p.Update(time.Unix(1, 0), func(time.Time) bool { return hasGraceExpired }); err != nil {
		s.t.Fatal(err)
	}
	if p.GetDiskState() == protocol.DiskTrusted && p.forgotten>>(max(p.tip.Height+1, p.state.record.Height)) != 0 {
		if p.isDisproved {
			return outcome{violation: fmt.Sprintf("validator %d may sign at a height in the forgotten set %b", p.index, p.forgotten)}
		}
		return outcome{}
	}
	if disk := p.getDisk(); !p.isFinal && p.GetDiskState() == protocol.DiskTrusted && !slices.Contains(p.backups, disk) {
		p.backups = append(slices.Clip(p.backups), disk)
	}
	description := p.describe()
	if s.indexes[description] == 0 {
		p.answers = make(map[sentProbe]uint32)
		s.indexes[description], s.processes = uint32(len(s.processes)), append(s.processes, p)
	}
	return outcome{next: s.indexes[description]}
}

// relaunch replaces the Signer of p by one that has opened disk and replayed its blocks.
func (s *search) relaunch(p *process, disk diskImage, certifiers uint32) {
	fs := vfs.NewMemory()
	if disk.signing != "" {
		writeSigningFile(s.t, fs, []byte(disk.signing))
	}
	p.Signer, p.forgotten = openSigner(s.t, fs, p.index), p.voted&^disk.voted
	p.isDisproved = p.IsStale()
	for height := range disk.tipHeight + 1 {
		p.SetTip(s.buildTip(height, getCertifiers(certifiers, height)))
	}
	p.BuildProbe()
	requireNoError(s.t, p.HandleReply(p.tip.Roster.Members[honestCount].VoteKey, &protocol.ProbeReply{Nonce: testNonce, Disk: protocol.DiskTrusted}))
}

func (s *search) findAnswer(prober, peer uint32) uint32 {
	from, answers := s.processes[prober], s.processes[peer].answers
	key := sentProbe{from.index, *from.probe}
	if answers[key] == 0 {
		to := s.processes[peer].clone()
		reply := to.AnswerProbe(from.state.key, from.probe)
		content := fmt.Sprint(to.index, string(protocol.Encode(reply)))
		if s.replyIndexes[content] == 0 {
			s.replyIndexes[content], s.replies = uint32(len(s.replies)), append(s.replies, sentReply{to.index, reply})
		}
		answers[key] = s.replyIndexes[content]
	}
	return answers[key]
}

// listSteps appends the steps that validator index can take in state.
func (s *search) listSteps(steps []step, state searchState, index int) []step {
	number := state.processes[index]
	p := s.processes[number]
	add := func(kind stepKind, argument uint32) { steps = append(steps, step{number, kind, argument}) }
	next := p.tip.Height + 1
	var voters uint8
	for other, otherNumber := range state.processes {
		voters |= s.processes[otherNumber].voted >> next & 1 << other
		if other != index && p.GetDiskState() != protocol.DiskTrusted {
			add(stepReply, s.findAnswer(number, otherNumber))
		}
	}
	if p.GetDiskState() != protocol.DiskTrusted {
		add(stepGraceExpiry, 0)
	}
	if next <= *searchHeights {
		add(stepVote, 0)
		for _, pair := range [...]uint8{0b011, 0b101, 0b110} {
			if fixed := getCertifiers(uint32(state.certifiers), next); voters&pair == pair && (fixed == 0 || fixed == pair) {
				add(stepCommit, uint32(pair))
			}
		}
	}
	// The validators are symmetric, so the nth restart can be of one of the first n.
	if int(state.relaunchCount) < *searchRelaunches && index <= int(state.relaunchCount) {
		for disk := range len(p.backups) + 2 {
			add(stepRelaunch, uint32(disk)<<24|uint32(state.certifiers))
		}
	}
	return steps
}

// startValidators returns the state in which every validator has passed its first check.
func (s *search) startValidators() (state searchState) {
	for index := range honestCount {
		fs := vfs.NewMemory()
		requireNoError(s.t, Initialize(fs, testChainID, createKey(index).PublicKey()))
		p := &process{Signer: openSigner(s.t, fs, index), index: index}
		p.SetTip(s.buildTip(0, 0))
		passCheck(s.t, p.Signer)
		state.processes[index] = s.finishStep(p, true).next
	}
	return state
}

func TestNoInterleavingLetsAValidatorVoteAtAForgottenHeight(t *testing.T) {
	s := &search{
		t: t, rosters: [2]*chain.Roster{createRoster(t, 0, 0, 1, 2, 3), createRoster(t, 1, 0, 1, 2, 4)},
		processes: []*process{nil}, indexes: make(map[string]uint32),
		replies: make([]sentReply, 1), replyIndexes: make(map[string]uint32),
	}
	pending := []searchState{s.startValidators()}
	visited := map[searchState]struct{}{pending[0]: {}}
	var steps []step
	var releaseCount int
	for len(pending) > 0 {
		state := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		for index := range honestCount {
			steps = s.listSteps(steps[:0], state, index)
			for _, input := range steps {
				result := s.applyStep(input)
				if result.violation != "" {
					t.Fatalf("%s after step %+v in state %+v", result.violation, input, state)
				}
				if result.next == 0 {
					continue
				}
				before, after, next := s.processes[input.process], s.processes[result.next], state
				switch next.processes[index] = result.next; input.kind {
				case stepCommit:
					next.certifiers |= uint16(input.argument) << (4 * after.tip.Height)
				case stepRelaunch:
					if next.relaunchCount++; int(next.relaunchCount) == *searchRelaunches {
						for other, number := range next.processes {
							next.processes[other] = s.applyStep(step{number, stepDropBackups, 0}).next
						}
					}
				}
				if _, isVisited := visited[next]; !isVisited {
					visited[next], pending = struct{}{}, append(pending, next)
					if before.IsStale() && !after.IsStale() && input.kind != stepRelaunch {
						releaseCount++
					}
				}
			}
		}
	}
	t.Logf("%d states, %d distinct processes, %d releases of a stale validator", len(visited), len(s.processes)-1, releaseCount)
	if releaseCount == 0 {
		t.Fatal("no stale validator was released, so the property held trivially")
	}
}
