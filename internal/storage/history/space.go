package history

import "errors"

const (
	// defaultReservedBytes stay free for new blocks and snapshots, since a validator stops if it cannot write those.
	defaultReservedBytes = 256 << 20
	// conversionReserveFactor keeps space for the shares of old segments, which alone lead to a deletion. Shares
	// of recent segments and the backfill of old ones leave it free.
	conversionReserveFactor = 4
)

var errLowDiskSpace = errors.New("too little free disk space")

// checkDiskSpace returns errLowDiskSpace if nothing more of the segment start may be written now.
//
// After one old segment has been refused, so are the others of the same pass. Validators with little space then code
// the same segments, and can confirm and delete them.
func (s *Service) checkDiskSpace(start uint64) error {
	freeBytes, isRecent := s.config.GetFreeBytes(), s.isRecent(s.tip.Load(), start)
	if !isRecent && freeBytes < s.config.reservedBytes && !s.isSpaceExhausted.Swap(true) {
		s.config.Logger.Warn("history maintenance waits for disk space", "segment", start, "free_bytes", freeBytes)
	}
	if s.isSpaceExhausted.Load() || isRecent && freeBytes < conversionReserveFactor*s.config.reservedBytes {
		return errLowDiskSpace
	}
	return nil
}

// saveColumns is share.saveColumns with a check of the disk space before each row.
func (s *Service) saveColumns(start uint64, columns columnSet, produce func(columnWriter) error) error {
	return s.share.saveColumns(start, columns, func(writeRow columnWriter) error {
		return produce(func(row int, provenPieces map[int][]byte) error {
			if err := s.checkDiskSpace(start); err != nil {
				return err
			}
			return writeRow(row, provenPieces)
		})
	})
}
