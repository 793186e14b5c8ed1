package erasure

import (
	"errors"
	"math/rand/v2"
	"slices"
)

// ErrInvalidShard means that a shard has the wrong size or index, or a proof that does not lead to the hash.
var ErrInvalidShard = errors.New("invalid shard")

// Decoder collects the shards of one stripe and restores its data. It is not safe for concurrent use.
type Decoder struct {
	code   Code
	hash   Hash
	random *rand.Rand

	payloads  [][]byte // by shard index; nil once restored
	heldCount int
	locator   *errorLocator // nil unless the first RequiredCount shards gave other data
	data      []byte
}

// NewDecoder returns an empty decoder for the stripe with hash. Senders must not be able to predict random.
func (c Code) NewDecoder(hash Hash, random *rand.Rand) *Decoder {
	return &Decoder{code: c, hash: hash, random: random, payloads: make([][]byte, c.ShardCount)}
}

// Clone returns a decoder with the same shards, or with none if they are corrupt.
func (d *Decoder) Clone() *Decoder {
	clone := d.code.NewDecoder(d.hash, d.random)
	if !d.IsCorrupt() {
		clone.heldCount = d.heldCount
		copy(clone.payloads, d.payloads)
	}
	return clone
}

// Add retains shard without copying it, restores the data if that has become possible, and reports whether the
// shard was new.
func (d *Decoder) Add(index int, shard []byte) (isNew bool, err error) {
	if index < 0 || index >= d.code.ShardCount || len(shard) != d.code.GetShardSize() {
		return false, ErrInvalidShard
	}
	if d.IsRestored() || d.payloads[index] != nil {
		return false, nil
	}
	path, payload := shard[:d.code.getPathSize()], shard[d.code.getPathSize():]
	if d.code.HasProofs && computeTop(index, payload, path) != d.hash {
		return false, ErrInvalidShard
	}
	d.payloads[index] = payload
	d.heldCount++
	switch {
	case d.heldCount == d.code.RequiredCount:
		if !d.restoreData(nil) {
			d.locator = newErrorLocator(len(payload), d.random)
		}
	case d.locator != nil && !d.code.HasProofs:
		if forged := d.locator.locateErrors(d.payloads, d.code.RequiredCount); len(forged) > 0 {
			d.restoreData(forged)
		}
	}
	return true, nil
}

// restoreData reports whether the held shards other than those at the indexes omitted give the stripe's data.
func (d *Decoder) restoreData(omitted []int) bool {
	requiredCount, payloadSize := d.code.RequiredCount, d.code.getPayloadSize()
	data := make([]byte, requiredCount*payloadSize)
	payloads := make([][]byte, len(d.payloads))
	var sources, targets []int
	for index, payload := range d.payloads {
		isSource := payload != nil && len(sources) < requiredCount && !slices.Contains(omitted, index)
		if isSource {
			sources, payloads[index] = append(sources, index), payload
		}
		if index >= requiredCount {
			continue
		}
		payloads[index] = data[index*payloadSize:][:payloadSize]
		if isSource {
			copy(payloads[index], payload)
		} else {
			targets = append(targets, index)
		}
	}
	if len(sources) < requiredCount {
		return false
	}
	interpolatePayloads(payloads, sources, targets)
	if data = data[:d.code.DataSize]; !d.code.isHashOf(d.hash, data) {
		return false
	}
	d.data, d.payloads, d.locator = data, nil, nil
	return true
}

// IsRestored reports whether GetData has the stripe's data.
func (d *Decoder) IsRestored() bool { return d.data != nil }

// IsCorrupt reports whether enough shards are held, and some are forged. More shards may still restore the data.
func (d *Decoder) IsCorrupt() bool { return d.locator != nil }

// GetData returns the data, or nil before IsRestored.
func (d *Decoder) GetData() []byte { return d.data }

// HasShard reports whether an incomplete decoder holds the shard at index.
func (d *Decoder) HasShard(index int) bool {
	return index < len(d.payloads) && d.payloads[index] != nil
}
