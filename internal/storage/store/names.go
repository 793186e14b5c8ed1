package store

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// formatHeightName pads height so that names sort in height order.
func formatHeightName(prefix string, height uint64, suffix string) string {
	return fmt.Sprintf("%s%020d%s", prefix, height, suffix)
}

// listHeightNames returns, in ascending order, the heights of the files that
// formatHeightName names with prefix and suffix.
func listHeightNames(fs vfs.FS, prefix, suffix string) ([]uint64, error) {
	names, err := fs.ListFiles()
	if err != nil {
		return nil, fmt.Errorf("list data directory: %w", err)
	}
	var heights []uint64
	for _, name := range names {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		height, err := strconv.ParseUint(strings.TrimSuffix(name[len(prefix):], suffix), 10, 64)
		if err == nil && name == formatHeightName(prefix, height, suffix) {
			heights = append(heights, height)
		}
	}
	return heights, nil
}
