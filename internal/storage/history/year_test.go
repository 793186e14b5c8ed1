package history

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var (
	measuresYear    = flag.Bool("year", false, "run TestMeasureYear, which takes minutes and 8 GB of disk")
	bytesPerPayment = flag.Int("payment-bytes", 59, "size of a payment in the block log, for TestMeasureYear")
)

const (
	blocksPerYear = 365 * 8640
	// A week has 360 blocks of 3,000 payments a second, and the others have 300.
	blocksPerWeek, peakBlocksPerWeek = 7 * 8640, 360
	normalPayments, peakPayments     = 3_000, 30_000
)

// sumAllocatedBytes rounds each file up to 4 KiB, as ext4 does.
func sumAllocatedBytes(t *testing.T, pattern string) (size int64) {
	paths, err := filepath.Glob(pattern)
	requireNoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		requireNoError(t, err)
		size += divideRoundingUp(info.Size(), 4096) * 4096
	}
	return size
}

func measureVerification(t *testing.T) time.Duration {
	const count = 200
	network, random := chaintest.NewNetwork(t, 240, chain.GetDefaultParameters("")), rand.New(rand.NewPCG(1, 1))
	var total time.Duration
	for height := range uint64(count) {
		var signers chain.Bitmap
		for _, id := range random.Perm(240)[:170] {
			signers.Set(chain.ValidatorID(id))
		}
		proof := network.Certify(t, chain.Header{Height: height + 1}, signers)
		start := time.Now()
		requireNoError(t, proof.Verify(network.Scheme, network.Genesis.ID(), network.Directory.Roster))
		total += time.Since(start)
	}
	return total / count
}

// TestMeasureYear codes two segments of random blocks with the production piece size, one at the normal load and one
// with the weekly peak, for 240 validators. It then repairs a wiped one on emulated home links in simulated time, in
// which certificates and rebuilt rows cost what they cost on this machine. A year is the weighted sum of the two.
func TestMeasureYear(t *testing.T) {
	if !*measuresYear {
		t.Skip("needs -year")
	}
	verificationTime := measureVerification(t)
	peakSegments := float64(blocksPerYear) / blocksPerWeek
	weights := [...]float64{float64(blocksPerYear)/store.HeightsPerSegment - peakSegments, peakSegments}
	var year segmentCosts
	var weekBytes float64
	for index, peakCount := range [...]int{0, peakBlocksPerWeek} {
		costs := measureSegment(t, peakCount, verificationTime)
		t.Logf("segment with %d peak blocks: %+v", peakCount, costs)
		year.addScaled(costs, weights[index])
		weekBytes += costs.logBytes * weights[index] * (blocksPerWeek + store.HeightsPerSegment) / blocksPerYear
	}
	t.Logf("certificate: %v; start with a year's files: %v", verificationTime, measureStart(t))
	t.Logf("year: whole %.0f GB; share %.1f GB + recent %.1f GB = %.1f GB", year.logBytes/1e9, year.shareBytes/1e9,
		weekBytes/1e9, (year.shareBytes+weekBytes)/1e9)
	t.Logf("repair: %.1f h, %.1f GB downloaded, %.1f GB uploaded by the mean peer; conversion: %.1f h of CPU",
		year.repairSeconds/3600, year.downloadedBytes/1e9, year.peerUploadBytes/1e9, year.conversionSeconds/3600)
}

type segmentCosts struct {
	logBytes, shareBytes, downloadedBytes, peerUploadBytes float64
	conversionSeconds, repairSeconds                       float64
	// pageSeconds is the mean time of the four dependent reads that a phone's page needs.
	pageSeconds float64
}

func (c *segmentCosts) addScaled(other segmentCosts, weight float64) {
	c.logBytes += weight * other.logBytes
	c.shareBytes += weight * other.shareBytes
	c.downloadedBytes += weight * other.downloadedBytes
	c.peerUploadBytes += weight * other.peerUploadBytes
	c.conversionSeconds += weight * other.conversionSeconds
	c.repairSeconds += weight * other.repairSeconds
}

// codeSyntheticSegment writes a block log and all columns of its first segment to directory.
func codeSyntheticSegment(t *testing.T, directory string, peakCount int) time.Duration {
	fs, err := vfs.NewOS(directory)
	requireNoError(t, err)
	blocks, err := store.OpenBlockLog(fs)
	requireNoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	var parent chain.Header
	for height := range uint64(store.HeightsPerSegment - 1) {
		paymentCount := normalPayments
		if height < uint64(peakCount) {
			paymentCount = peakPayments
		}
		body := make([]byte, paymentCount**bytesPerPayment*8/9) // The results add an eighth.
		fillRandomly(random, body)
		block := newTestBlock(parent, body, 0, 0)
		for id := range chain.ValidatorID(240) {
			block.header.Live.Set(id)
		}
		requireNoError(t, blocks.Append(block.buildRecord(0)))
		parent = block.header
	}
	s, err := Open(
		Config{
			FS:            fs,
			VerifyProof:   verifyTestProof,
			Blocks:        blocks,
			GetFreeBytes:  getUnlimitedFreeBytes,
			GetSlotOffset: func() time.Duration { return slotLength * idleStartPercent / 100 },
		},
	)
	requireNoError(t, err)
	s.SetTip(store.HeightsPerSegment, newRosterWithStakes(t, listEqualStakes(240)), chain.VoteKey{})
	start := time.Now()
	requireNoError(t, s.convertSegment(t.Context(), 0, s.tip.Load().getColumns(0), s.readLoggedBlock, nil))
	conversionTime := time.Since(start)
	requireNoError(t, s.convertSegment(t.Context(), 0, listAllColumns(), s.readLoggedBlock, nil))
	return conversionTime
}

func measureSegment(t *testing.T, peakCount int, verificationTime time.Duration) (costs segmentCosts) {
	source, target := t.TempDir(), t.TempDir()
	conversionTime := codeSyntheticSegment(t, source, peakCount)
	costs.logBytes = float64(sumAllocatedBytes(t, filepath.Join(source, "blocks-*")))
	costs.conversionSeconds = conversionTime.Seconds()
	rowTime := time.Duration(float64(conversionTime) * defaultPieceSize * dataColumnCount / costs.logBytes)
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 1, listZipfStakes(240, 0.2))
		n.chain = make([]testBlock, store.HeightsPerSegment+testRecentBlocks+1)
		n.chainID = chain.Hash{}    // as in codeSyntheticSegment
		n.rebuildTime = 2 * rowTime // decoding and encoding
		wiped := n.validators[100]
		coded, err := vfs.OpenOS(source)
		requireNoError(t, err)
		n.adjustConfig = func(v *testValidator, config *Config) {
			directory := target
			if v != wiped {
				directory = t.TempDir()
			}
			config.FS, err = vfs.OpenOS(directory)
			requireNoError(t, err)
			if v != wiped {
				n.copyShare(coded, v.id, config.FS)
			}
			config.pieceSize = defaultPieceSize
			config.VerifyProof = func(proof chain.BlockProof, signingEpoch uint32) error {
				time.Sleep(verificationTime)
				return verifyTestProof(proof, signingEpoch)
			}
		}
		for _, v := range n.validators {
			v.isPassive = true
		}
		n.startAll()
		costs.pageSeconds = measurePage(n, peakCount).Seconds()
		costs.repairSeconds = measureRepairs(n, wiped, target, &costs).Seconds()
	})
	costs.shareBytes = float64(sumAllocatedBytes(t, filepath.Join(target, "*")))
	return costs
}

// measurePage reads blocks of the peak if there are any.
func measurePage(n *testNetwork, peakCount int) time.Duration {
	const pageCount = 20
	start := time.Now()
	for _, exit := range n.validators[:pageCount] {
		for range ledger.AccumulatorInterval {
			height := 1 + n.random.IntN(cmp.Or(peakCount, store.HeightsPerSegment-1))
			_, err := exit.service.ReadRecordPrivately(n.t.Context(), uint64(height))
			requireNoError(n.t, err)
		}
	}
	return time.Since(start) / pageCount
}

// measureStart returns what a year of history adds to a validator's start: listing the share, and passing the old
// segments in the search for missing blocks.
func measureStart(t *testing.T) time.Duration {
	directory := t.TempDir()
	for start := uint64(0); start < blocksPerYear; start += store.HeightsPerSegment {
		for _, extension := range [...]string{manifestExtension, proofsExtension, "column-000"} {
			requireNoError(t, os.WriteFile(filepath.Join(directory, formatFileName(start, extension)), nil, 0o600))
		}
	}
	fs, err := vfs.OpenOS(directory)
	requireNoError(t, err)
	roster, startedAt := newRosterWithStakes(t, listEqualStakes(240)), time.Now()
	s, err := Open(Config{FS: fs, GetFreeBytes: func() uint64 { return 1 << 40 }})
	requireNoError(t, err)
	s.SetTip(blocksPerYear, roster, roster.Members[0].VoteKey)
	for start := uint64(0); start < blocksPerYear; start += store.HeightsPerSegment {
		s.NeedsBackfill(start)
	}
	return time.Since(startedAt)
}

// measureRepairs repairs the segment repeatedly without a break, as consecutive segments are, and returns the mean time.
func measureRepairs(n *testNetwork, wiped *testValidator, directory string, costs *segmentCosts) time.Duration {
	const repairCount = 6
	config := wiped.service.config
	n.update(func() {
		for _, v := range n.validators {
			v.sentBytes, v.receivedBytes = 0, 0
		}
	})
	var start time.Time
	var claimed claims
	for repair := range repairCount {
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		for _, path := range paths {
			requireNoError(n.t, os.Remove(path))
		}
		s, err := Open(config)
		requireNoError(n.t, err)
		s.SetTip(n.getHeight(), n.roster, wiped.member.VoteKey)
		n.update(func() { wiped.service = s })
		t, ctx := s.tip.Load(), context.Background()
		if repair == 0 {
			claimed = s.collectClaims(ctx, t, request{kind: kindSurvey}, nil)[0]
			requireNoError(n.t, s.newIdlePause(ctx)())
			start = time.Now()
		}
		requireNoError(n.t, s.repairShare(ctx, t, 0, t.getColumns(t.self), claimed))
	}
	requireNoError(n.t, sleep(context.Background(), (slotLength-time.Since(start)%slotLength)%slotLength))
	n.update(func() {
		costs.downloadedBytes = float64(wiped.receivedBytes) / repairCount
		for _, v := range n.validators {
			costs.peerUploadBytes += float64(v.sentBytes) / repairCount / float64(len(n.validators))
		}
	})
	return time.Since(start) / repairCount
}
