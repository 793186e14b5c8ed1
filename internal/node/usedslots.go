package node

import (
	"context"
	"errors"
	"io/fs"

	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const usedSlotFileName = "mix-slots.json"

// usedSlotFile keeps mix.UsedSlots across restarts. It matters only if network time steps back, so neither a packet nor
// a vote depends on its write.
type usedSlotFile struct {
	fs      vfs.FS
	changed signal
}

func (n *Node) loadUsedSlots() (slots mix.UsedSlots) {
	data, err := vfs.ReadFile(n.usedSlots.fs, usedSlotFileName)
	if err == nil {
		err = store.DecodeSmallFile(data, &slots)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("the record of used mix slots is unreadable, and is replaced", "file", usedSlotFileName, "error", err)
	}
	return slots
}

func (n *Node) saveUsedSlots(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.usedSlots.changed:
		}
		data, err := store.EncodeSmallFile(n.mixer.GetUsedSlots())
		if err == nil {
			err = vfs.WriteFileAtomic(n.usedSlots.fs, usedSlotFileName, data)
		}
		if err != nil {
			n.logger.Warn("the record of used mix slots was not saved", "file", usedSlotFileName, "error", err)
		}
	}
}
