package history

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// VerifyShare checks every file of the share in fs against its checksum or manifest, and passes one line for each
// segment to report. The error matches store.ErrCorrupt if a file is damaged. A validator may be using fs.
func VerifyShare(ctx context.Context, fs vfs.FS, report func(line string)) error {
	s, _, err := listShare(fs, defaultPieceSize)
	if err != nil {
		return err
	}
	damagedCount := 0
	for _, start := range slices.Sorted(maps.Keys(s.segments)) {
		listed := s.getFiles(start)
		if _, err := s.scrubSegment(start, ctx.Err); err != nil {
			return err
		}
		intact := s.getFiles(start)
		intactCount := intact.columns.count()
		state := fmt.Sprintf("%d columns intact, %d damaged", intactCount, listed.columns.count()-intactCount)
		if !intact.hasIndex() {
			state = "manifest or proofs missing or damaged"
		}
		if intact.columns != listed.columns || intact.hasManifest != listed.hasManifest ||
			intact.hasProofs != listed.hasProofs {
			damagedCount++
		}
		report(fmt.Sprintf("share of blocks %d to %d: %s", getFirstHeight(start), getLastHeight(start), state))
	}
	if damagedCount > 0 {
		return fmt.Errorf("shares of %d segments: %w", damagedCount, store.ErrCorrupt)
	}
	return nil
}
