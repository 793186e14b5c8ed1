package phonelink

import (
	"iter"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// The four key agreements of a handshake follow each other inside the noise package, and the kernels take as long for
// one as for eight. So the handshakes of a batch run as coroutines, which pause at each key agreement until all have
// reached it. See journal/entry-core.md.

// agreement is one X25519 operation, whose result replaces point.
type agreement struct{ scalar, point [keySize]byte }

// batchedExchange is curve.NoiseDH with the key agreements left to whoever iterates over the coroutine.
type batchedExchange struct {
	noise.DHFunc
	yield func(*agreement) bool
}

// DH is called with keys of keySize bytes, since noise has checked the message's length.
func (e batchedExchange) DH(privateKey, publicKey []byte) ([]byte, error) {
	pending := &agreement{[keySize]byte(privateKey), [keySize]byte(publicKey)}
	defer clear(pending.scalar[:])
	if !e.yield(pending) || curve.IsZero(&pending.point) {
		return nil, curve.ErrLowOrderPoint
	}
	return pending.point[:], nil
}

// runWithBatchedExchanges runs at most maxBatchSize tasks to their ends, one at a time between their key agreements.
func runWithBatchedExchanges(tasks []func(noise.DHFunc)) {
	if len(tasks) == 1 {
		tasks[0](curve.NoiseDH)
		return
	}
	resumers := make([]func() (*agreement, bool), len(tasks))
	for index, task := range tasks {
		// The loop below exhausts every iterator, so none needs to be stopped.
		resumers[index], _ = iter.Pull(func(yield func(*agreement) bool) { task(batchedExchange{curve.NoiseDH, yield}) })
	}
	var scalars, points [maxBatchSize][keySize]byte
	defer clear(scalars[:])
	defer clear(points[:])
	for {
		batch := make([]*agreement, 0, maxBatchSize)
		for _, resume := range resumers {
			if pending, isPaused := resume(); isPaused {
				scalars[len(batch)], points[len(batch)] = pending.scalar, pending.point
				batch = append(batch, pending)
			}
		}
		if len(batch) == 0 {
			return
		}
		curve.X25519Batch(points[:len(batch)], scalars[:len(batch)], points[:len(batch)])
		for index, pending := range batch {
			pending.point = points[index]
		}
	}
}
