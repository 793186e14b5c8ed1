package store

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// peakBlockSize is the body size of a block with 30,000 single payments.
const peakBlockSize = 2_600_000

func createDirectory(b *testing.B) vfs.FS {
	b.Helper()
	fs, err := vfs.NewOS(b.TempDir())
	requireNoError(b, err)
	return fs
}

func BenchmarkStateFileSave(b *testing.B) {
	state, value := openStateWithValues(b, createDirectory(b)), make([]byte, 256)
	for b.Loop() {
		requireNoError(b, state.Save(value))
	}
}

// BenchmarkAtomicReplace is the alternative to StateFile: write, fsync, rename, fsync.
func BenchmarkAtomicReplace(b *testing.B) {
	fs, value := createDirectory(b), make([]byte, 256)
	for b.Loop() {
		requireNoError(b, vfs.WriteFileAtomic(fs, "state", value))
	}
}

func BenchmarkAppendPeakBlock(b *testing.B) {
	log, record := openLogWithHeights(b, createDirectory(b)), Record{Body: make([]byte, peakBlockSize)}
	for b.Loop() {
		record.Height++
		requireNoError(b, log.Append(record))
	}
}

func BenchmarkReadPeakBlock(b *testing.B) {
	log := openLogWithHeights(b, createDirectory(b))
	requireNoError(b, log.Append(Record{Height: 1, Body: make([]byte, peakBlockSize)}))
	for b.Loop() {
		_, err := log.Read(1)
		requireNoError(b, err)
	}
}

func BenchmarkOpenBlockLog(b *testing.B) {
	for _, segmentCount := range []uint64{1, 100} {
		b.Run(fmt.Sprintf("segments=%d", segmentCount), func(b *testing.B) {
			fs := createDirectory(b)
			var records []Record
			for _, height := range listHeights(1, segmentCount*HeightsPerSegment-1) {
				records = append(records, makeRecord(height))
			}
			requireNoError(b, openLogWithHeights(b, fs).Append(records...))
			for b.Loop() {
				requireNoError(b, openLogWithHeights(b, fs).Close())
			}
		})
	}
}
