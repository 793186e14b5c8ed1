// This test uses one goroutine, and takes minutes under the race detector.
//go:build !race

package client

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/client/internal/filestore"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// countingFS counts the bytes of the files that are renamed into place.
type countingFS struct {
	*vfs.Memory
	writtenBytes int
}

func (c *countingFS) Rename(oldName, newName string) error {
	data, _ := vfs.ReadFile(c.Memory, oldName)
	c.writtenBytes += len(data)
	return c.Memory.Rename(oldName, newName)
}

func TestQueuingWritesAboutOnePaddingUnitPerPayment(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network, files := newOfflineNetwork(t), &countingFS{Memory: vfs.NewMemory()}
	store, err := filestore.CreateInFS(files, "p", filestore.KeyDerivation{MemoryKiB: 64, Passes: 1})
	requireNoError(t, err)
	wallet := openOfflineClient(t, network, store)
	for number := range DefaultMaxQueuedRows {
		_, err := wallet.Pay(Order{Key: fmt.Sprint(number), Outputs: []Output{newOutput(1, 1)}})
		requireNoError(t, err)
	}
	if mean := files.writtenBytes / DefaultMaxQueuedRows; mean > 2*filestore.DataPadding {
		t.Errorf("a payment wrote %d bytes on average, expected at most %d", mean, 2*filestore.DataPadding)
	}
	store, err = filestore.OpenInFS(files, "p")
	requireNoError(t, err)
	if count := len(openOfflineClient(t, network, store).ListPayments()); count != DefaultMaxQueuedRows {
		t.Errorf("%d payments after reopening, expected %d", count, DefaultMaxQueuedRows)
	}
}
