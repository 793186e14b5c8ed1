package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	slotLength       = 10 * time.Second
	testPieceSize    = 4 << 10
	testRecentBlocks = 256
	testContentLimit = 1 << 20
	// The home link profile.
	linkDelay       = 50 * time.Millisecond
	uplinkBitRate   = 20_000_000
	downlinkBitRate = 100_000_000
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// behavior is how a validator answers.
type behavior uint8

const (
	answersTruthfully behavior = iota
	// claimsWithoutHolding confirms every column and supplies none.
	claimsWithoutHolding
	// corruptsResponses confirms every column and flips a bit in each other response.
	corruptsResponses
	// claimsOtherManifest claims a manifest with another row root, and supplies it.
	claimsOtherManifest
	neverAnswers
	behaviorCount
)

// testValidator is a Service with its disks.
type testValidator struct {
	id            chain.ValidatorID
	member        chain.Member
	data, shareFS *vfs.Memory
	keepsFullCopy bool
	// isPassive saves time in a large network: the validator answers requests and maintains nothing.
	isPassive      bool
	blocks         *store.BlockLog
	stop           func()
	backfillHeight chan uint64

	// The network's mutex guards the fields below.
	service                      *Service // nil while stopped
	behavior                     behavior
	uplinkFreeAt, downlinkFreeAt time.Time
	sentBytes, receivedBytes     int
}

// testNetwork runs Services in a synctest bubble, on emulated home links.
type testNetwork struct {
	t         testing.TB
	random    *rand.Rand
	startedAt time.Time
	chainID   chain.Hash
	chain     []testBlock // by height
	// onRemove is called before a validator deletes a segment.
	onRemove func(v *testValidator, start uint64)
	// adjustConfig, if set, is applied to each validator's configuration.
	adjustConfig func(*testValidator, *Config)
	memberCount  int
	// rebuildTime is the CPU time of a rebuilt piece.
	rebuildTime time.Duration

	mutex      sync.Mutex
	roster     *chain.Roster
	validators []*testValidator // by ID; nil if vacant
	lossRate   float64
	// requests holds the request of each call, for the validators that lie.
	requests  map[uint64]request
	onRequest func(from, to chain.ValidatorID, r request)
}

func newTestNetwork(t testing.TB, seed uint64, stakes []uint64) *testNetwork {
	n := &testNetwork{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), startedAt: time.Now(), chain: make([]testBlock, 1),
		roster: newRosterWithStakes(t, stakes), requests: make(map[uint64]request), memberCount: len(stakes),
		chainID: chain.ComputeHash("test chain", binary.BigEndian.AppendUint64(nil, seed)),
	}
	for id, member := range n.roster.Members {
		n.validators = append(n.validators, newTestValidator(chain.ValidatorID(id), member))
	}
	t.Cleanup(func() {
		for _, v := range n.listValidators() {
			n.stopValidator(v)
		}
		time.Sleep(time.Hour) // Messages in flight end.
	})
	return n
}

func getUnlimitedFreeBytes() uint64 { return math.MaxUint64 }

func newTestValidator(id chain.ValidatorID, member chain.Member) *testValidator {
	return &testValidator{id: id, member: member, data: vfs.NewMemory(), shareFS: vfs.NewMemory()}
}

func (n *testNetwork) getHeight() uint64 { return uint64(len(n.chain) - 1) }

func (n *testNetwork) listValidators() (validators []*testValidator) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, v := range n.validators {
		if v != nil {
			validators = append(validators, v)
		}
	}
	return validators
}

func (n *testNetwork) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *testNetwork) startAll() {
	for _, v := range n.listValidators() {
		n.startValidator(v)
	}
}

// removalObserver reports the first step of store.BlockLog.RemoveSegment.
type removalObserver struct {
	vfs.FS
	onRemove func(start uint64)
}

func (o removalObserver) Rename(oldName, newName string) error {
	var start uint64
	if _, err := fmt.Sscanf(oldName, "blocks-%d.log", &start); err == nil {
		o.onRemove(start)
	}
	return o.FS.Rename(oldName, newName)
}

func (n *testNetwork) startValidator(v *testValidator) {
	if v.stop != nil {
		return
	}
	var err error
	v.blocks, err = store.OpenBlockLog(removalObserver{v.data, func(start uint64) {
		if n.onRemove != nil {
			n.onRemove(v, start)
		}
	}})
	requireNoError(n.t, err)
	backfillHeight := make(chan uint64, 1)
	config := Config{
		FS: v.shareFS, Blocks: v.blocks, VerifyProof: verifyTestProof, GetReachable: n.getReachable,
		Send: func(to chain.ValidatorID, message []byte) { n.sendMessage(v, to, message) },
		RequestBackfill: func(height uint64) {
			select {
			case backfillHeight <- height:
			default:
			}
		},
		GetSlotOffset:       func() time.Duration { return time.Since(n.startedAt) % slotLength },
		UplinkBitsPerSecond: uplinkBitRate, RecentBlockCount: testRecentBlocks, KeepsFullCopy: v.keepsFullCopy,
		Logger: slog.New(slog.DiscardHandler), pieceSize: testPieceSize,
		ChainID: n.chainID, GetFreeBytes: getUnlimitedFreeBytes,
		GetContentLimit: func() int { return testContentLimit },
	}
	if n.adjustConfig != nil {
		n.adjustConfig(v, &config)
	}
	service, err := Open(config)
	if errors.Is(err, vfs.ErrCrashed) { // The injected power loss came during the start.
		v.shareFS.Crash(n.random)
		service, err = Open(config)
	}
	requireNoError(n.t, err)
	service.SetTip(n.getHeight(), n.roster, v.member.VoteKey)
	n.update(func() { v.service = service }) // Until then, sendMessage would drop the requests of the first survey.
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	if v.isPassive {
		group.Go(func() { service.servePeers(ctx) })
	} else {
		group.Go(func() { _ = service.Run(ctx) })
	}
	v.backfillHeight = backfillHeight
	v.stop = func() {
		cancel()
		group.Wait()
	}
}

// stopValidator cuts the power.
func (n *testNetwork) stopValidator(v *testValidator) {
	if v.stop == nil {
		return
	}
	n.update(func() { v.service = nil })
	v.data.HaltAfter(0)
	v.shareFS.HaltAfter(0)
	v.stop()
	v.stop = nil
	for _, disk := range [...]*vfs.Memory{v.data, v.shareFS} {
		disk.Crash(n.random)
		disk.ClearFaults()
	}
}

func (n *testNetwork) wipeValidator(v *testValidator) {
	n.stopValidator(v)
	n.update(func() { v.data, v.shareFS = vfs.NewMemory(), vfs.NewMemory() })
	n.startValidator(v)
}

func (n *testNetwork) getReachable() (reachable chain.Bitmap) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, v := range n.validators {
		if v != nil && v.service != nil {
			reachable.Set(v.id)
		}
	}
	return reachable
}

func (n *testNetwork) sendMessage(from *testValidator, to chain.ValidatorID, message []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if int(to) >= len(n.validators) || n.validators[to] == nil || n.validators[from.id] != from || from.service == nil {
		return
	}
	var computationTime time.Duration
	callID := binary.BigEndian.Uint64(message[1:])
	if kind := messageKind(message[0]); kind != kindResponse {
		r, _ := decodeRequest(kind, message[messageHeaderSize:])
		n.requests[callID] = r
		if n.onRequest != nil {
			n.onRequest(from.id, to, r)
		}
	} else {
		if n.requests[callID].kind == kindRebuild {
			computationTime = n.rebuildTime
		}
		message = falsifyResponse(from, n.requests[callID], message)
		delete(n.requests, callID)
	}
	if message == nil || rand.Float64() < n.lossRate {
		return
	}
	recipient, bitCount := n.validators[to], time.Duration(8*len(message))
	from.sentBytes += len(message)
	recipient.receivedBytes += len(message)
	from.uplinkFreeAt = time.Now().Add(max(0, time.Until(from.uplinkFreeAt)) + bitCount*time.Second/uplinkBitRate)
	time.AfterFunc(time.Until(from.uplinkFreeAt)+computationTime+linkDelay, func() {
		var delay time.Duration
		n.update(func() {
			delay = max(0, time.Until(recipient.downlinkFreeAt)) + bitCount*time.Second/downlinkBitRate
			recipient.downlinkFreeAt = time.Now().Add(delay)
		})
		time.Sleep(delay)
		var service *Service
		n.update(func() { service = recipient.service })
		if service != nil {
			service.HandleMessage(from.id, message)
		}
	})
}

// falsifyResponse returns what v sends in place of message, or nil.
func falsifyResponse(v *testValidator, r request, message []byte) []byte {
	header, body := bytes.Clone(message[:messageHeaderSize]), message[messageHeaderSize:]
	loadOtherManifest := func(start uint64) []byte {
		m, err := v.service.share.loadManifest(start)
		if err != nil {
			return nil
		}
		m.rowRoots[len(m.rowRoots)-1][0]++
		return m.encode()
	}
	switch {
	case v.behavior == answersTruthfully:
		return message
	case v.behavior == neverAnswers:
		return nil
	case r.kind == kindSurvey || r.kind == kindConfirm || r.kind == kindScrubbedSurvey:
		list := readHoldingList(wire.NewReader(body))
		for index := range list.holdings {
			claimed := &list.holdings[index]
			claimed.isWhole = true
			claimed.columns = listAllColumns()
			if v.behavior == claimsOtherManifest {
				claimed.manifestID = computeManifestID(
					loadOtherManifest(r.start + uint64(index)*store.HeightsPerSegment),
				)
			}
		}
		return append(header, list.encode()...)
	case v.behavior == claimsOtherManifest && r.kind == kindManifest:
		return append(header, loadOtherManifest(r.start)...)
	case v.behavior == claimsOtherManifest && r.kind == kindProofs:
		return message
	case v.behavior == corruptsResponses && len(body) > 0:
		message = bytes.Clone(message)
		message[len(message)-1-rand.IntN(min(len(body), 40))] ^= 1
		return message
	}
	return header
}

// extendChain commits count blocks. The first one changes the roster, unless next is nil.
func (n *testNetwork) extendChain(count int, next *chain.Roster) {
	first := n.getHeight() + 1
	for range count {
		signingEpoch := n.roster.Epoch
		if next != nil {
			n.update(func() { n.roster = next })
		}
		// Most blocks are small, and a few span many pieces.
		body := make([]byte, n.random.IntN(64))
		if n.random.IntN(400) == 0 {
			body = make([]byte, n.random.IntN(40*testPieceSize))
		}
		fillRandomly(n.random, body)
		block := newTestBlock(n.chain[n.getHeight()].header, body, signingEpoch, n.roster.Epoch)
		n.update(func() { n.chain = append(n.chain, block) })
	}
	for _, v := range n.listValidators() {
		if v.stop == nil {
			continue
		}
		var records []store.Record
		for _, block := range n.chain[first:] {
			records = append(records, block.buildRecord(uint32(v.id)))
		}
		// A halted disk fails these writes, and the validator later has a gap.
		// The second append makes the first one's index entries durable, without which every read scans the segment.
		if !v.isPassive && v.blocks.Append(records[1:]...) == nil && v.blocks.Append(records[0]) == nil {
			_, _ = store.WriteSnapshot(v.data, n.getHeight(), func(io.Writer) error { return nil })
		}
		v.service.SetTip(n.getHeight(), n.roster, v.member.VoteKey)
	}
}

func fillRandomly(random *rand.Rand, data []byte) {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], random.Uint64())
	_, _ = rand.NewChaCha8(seed).Read(data)
}

// backfillBlocks stands for package blocksync: it copies the needed blocks from the truthful peers' block logs.
func (n *testNetwork) backfillBlocks(v *testValidator, heights ...uint64) {
	select {
	case height := <-v.backfillHeight:
		if _, err := v.blocks.Read(height); errors.Is(err, store.ErrCorrupt) {
			heights = append(heights, height)
		}
	default:
	}
	n.copyBlocks(v, heights)
	for start := uint64(0); start <= n.getHeight(); start += store.HeightsPerSegment {
		last := min(getLastHeight(start), n.getHeight())
		missing, _ := v.blocks.FindMissing(getFirstHeight(start), last, store.HeightsPerSegment)
		// Package blocksync asks before each block.
		for batch := range slices.Chunk(missing, 256) {
			if v.service.NeedsBackfill(start) {
				n.copyBlocks(v, batch)
			}
		}
	}
}

func (n *testNetwork) copyBlocks(v *testValidator, heights []uint64) {
	var records []store.Record
	peers := n.listValidators()
	for _, height := range heights {
		for index, peer := range peers {
			if peer.stop == nil || peer.behavior != answersTruthfully {
				continue
			}
			if record, err := peer.blocks.Read(height); err == nil {
				records = append(records, record)
				peers[0], peers[index] = peer, peers[0]
				break
			}
		}
	}
	_ = v.blocks.Append(records...) // It fails on a halted disk.
}

// runSlots lets time pass, with a backfill and a snapshot on each validator.
func (n *testNetwork) runSlots(count int) {
	time.Sleep(time.Duration(count) * slotLength)
	for _, v := range n.listValidators() {
		if v.stop != nil && !v.isPassive {
			n.backfillBlocks(v)
		}
	}
}

// runUntil fails the test if findProblem still returns an error after maxSlots.
func (n *testNetwork) runUntil(maxSlots int, findProblem func() error) {
	n.t.Helper()
	for slot := 0; findProblem() != nil; slot += surveyIntervalSlots {
		if slot > maxSlots {
			n.t.Fatalf("after %d slots: %v", slot, findProblem())
		}
		n.runSlots(surveyIntervalSlots)
	}
}

// changeRoster sets the members with the given IDs, and starts the new ones. The zero member vacates an ID.
func (n *testNetwork) changeRoster(changes map[chain.ValidatorID]chain.Member) {
	members := append([]chain.Member(nil), n.roster.Members...)
	var added []*testValidator
	for id, member := range changes {
		for int(id) >= len(members) {
			members = append(members, chain.Member{})
			n.update(func() { n.validators = append(n.validators, nil) })
		}
		members[id] = member
		previous := n.validators[id]
		if previous != nil && previous.member.VoteKey == member.VoteKey {
			continue
		}
		var next *testValidator
		if member.Stake > 0 {
			next = newTestValidator(id, member)
			added = append(added, next)
		}
		if previous != nil {
			n.stopValidator(previous)
		}
		n.update(func() { n.validators[id] = next })
	}
	n.extendChain(1, newRoster(n.t, n.roster.Epoch+1, members))
	for _, v := range added {
		n.startValidator(v)
	}
}

func (n *testNetwork) createMember(stake uint64) chain.Member {
	n.memberCount++
	return newMember(n.memberCount, stake)
}

// copyShare copies the files of the first segment that the validator id needs from a share with all columns.
func (n *testNetwork) copyShare(source vfs.FS, id chain.ValidatorID, destination vfs.FS) {
	names := []string{formatFileName(0, manifestExtension), formatFileName(0, proofsExtension)}
	for column := range newPlan(n.roster).getColumns(id).all() {
		names = append(names, formatColumnName(0, column))
	}
	for _, name := range names {
		data, err := vfs.ReadFile(source, name)
		requireNoError(n.t, errors.Join(err, vfs.WriteFileAtomic(destination, name, data)))
	}
}
