package reconcile

import (
	"bytes"
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestExportReplacesOnlyUnwrittenSectors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path, data := buildChain(t)
		start := len(data) / 2 / 512 * 512
		for _, end := range []int{start + 512, len(data)} {
			damaged := bytes.Clone(data)
			clear(damaged[start:end])
			requireNoError(t, errors.Join(os.WriteFile(path, damaged, 0o600), os.RemoveAll(path+cacheSuffix)))
			if !bytes.Equal(exportChain(t, network, path), data) {
				t.Errorf("the export after zeros from %d to %d differs from the uninterrupted one", start, end)
			}
		}
		data[len(data)-1] ^= 1
		requireNoError(t, errors.Join(os.WriteFile(path, data, 0o600), os.RemoveAll(path+cacheSuffix)))
		_, err := ExportChain(t.Context(), network.Connect("auditor"), path, func(uint64, uint64) {})
		if stored, _ := os.ReadFile(path); err == nil || !bytes.Equal(stored, data) {
			t.Errorf("the export of a modified file returned %v, or changed it", err)
		}
	})
}

func TestSecondExportWaitsAfterTheCacheIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path, _ := buildChain(t)
		network.AdvanceBlocks(1)
		_, err := ExportChain(t.Context(), network.Connect("auditor"), path, func(uint64, uint64) {
			requireNoError(t, os.RemoveAll(path+cacheSuffix))
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := ExportChain(ctx, network.Connect("auditor"), path, func(uint64, uint64) {}); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the second export returned %v, expected it to wait", err)
			}
		})
		requireNoError(t, err)
	})
}
