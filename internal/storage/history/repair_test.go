package history

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// saveOversizedShare gives v all columns of segment 0, with the real proofs and a first block of blockSize zeros.
func saveOversizedShare(t *testing.T, v *testValidator, blockSize int64) {
	s := v.service
	requireNoError(t, s.convertSegment(t.Context(), 0, columnSet{}, s.readLoggedBlock, nil))
	m, err := s.share.loadManifest(0)
	requireNoError(t, err)
	for index := range m.offsets[1:] {
		m.offsets[index+1] = blockSize
	}
	m.rowRoots = make([]chain.Hash, blockSize/m.getRowSize())
	zeros := make([]byte, m.getRowSize())
	requireNoError(t, s.share.saveColumns(0, listAllColumns(), func(writeRow columnWriter) error {
		for row := range m.rowRoots {
			root, pieces, err := encodeRow(rowID{0, row}, zeros, listAllColumns(), t.Context().Err)
			requireNoError(t, err)
			requireNoError(t, writeRow(row, pieces))
			m.rowRoots[row] = root
		}
		return s.share.saveManifest(m)
	}))
}

func TestManifestWithAnOversizedBlockIsNotDownloaded(t *testing.T) {
	// No honest member of a small network has a manifest, so a wiped validator tries that of a single liar.
	for name, blockSize := range map[string]int64{
		"control": testContentLimit, "oversized": 4 * testContentLimit, "within the chain's limit": 4 * testContentLimit,
	} {
		t.Run(name, func(t *testing.T) {
			runWithOldSegment(t, listEqualStakes(4), func(t *testing.T, n *testNetwork) {
				v, liar := n.validators[0], n.validators[1]
				n.stopValidator(liar)
				liar.isPassive = true
				n.startValidator(liar)
				saveOversizedShare(t, liar, blockSize)
				if adjustConfig := n.adjustConfig; name == "within the chain's limit" {
					n.adjustConfig = func(v *testValidator, config *Config) {
						if adjustConfig != nil {
							adjustConfig(v, config)
						}
						config.GetContentLimit, config.maxUnverifiedBlockSize = func() int { return 772 << 20 }, testContentLimit
					}
				}
				n.wipeValidator(v)
				time.Sleep(surveyIntervalSlots * slotLength)
				n.update(func() {
					if (v.receivedBytes > testContentLimit) != (blockSize <= testContentLimit) {
						t.Errorf("received %d bytes for a block of %d", v.receivedBytes, blockSize)
					}
				})
				n.waitForShares()
				n.requireAllBlocks(v)
			})
		})
	}
}
