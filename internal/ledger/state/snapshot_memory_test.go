package state

import (
	"runtime"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A faulty source fills one part of a snapshot with the smallest items, whose memory is the greatest multiple of their size.
func TestFalseSnapshotIsRefusedBeforeItExceedsTheMemoryLimit(t *testing.T) {
	const itemCount = 8192
	for name, fill := range map[string]func(s *State){
		"accounts":       func(s *State) { s.accounts = append(s.accounts, make([]ledger.Account, itemCount)...) },
		"office records": func(s *State) { s.officeLog = make([]system.Record, itemCount) },
		"payouts": func(s *State) {
			for index := range itemCount {
				s.system.Payouts[ledger.PayoutID{byte(index >> 8), byte(index)}] = new(system.Payout)
			}
		},
	} {
		for _, format := range []chain.Format{chain.Format1, chain.CurrentFormat} {
			f := newFormatFixture(t, format, 1, 0)
			fill(f.state)
			snapshot := f.state.EncodeSnapshot()
			before := measureLiveHeap()
			decoded, err := ReadSnapshot(f.genesis, wire.NewReader(snapshot), &testStorage{fs: vfs.NewMemory()})
			requireNoError(t, err)
			limit := measureLiveHeap() - before

			var start, end runtime.MemStats
			runtime.ReadMemStats(&start)
			_, err = ReadBoundedSnapshot(f.genesis, wire.NewReader(snapshot), &testStorage{fs: vfs.NewMemory()}, limit)
			runtime.ReadMemStats(&end)
			allocated := int64(end.TotalAlloc - start.TotalAlloc)
			t.Logf("%s in format %d: %d B encoded, %d B decoded, %d B until the refusal", name, format, len(snapshot), limit, allocated)
			if err == nil || !strings.Contains(err.Error(), "MB of memory") || allocated > limit {
				t.Errorf("%s in format %d: a limit of %d B gave error %v after %d B, expected a refusal within it", name, format, limit, err, allocated)
			}
			runtime.KeepAlive([]any{f, decoded})
		}
	}
}

// The guide allows 300 MB for 60,000 accounts.
func TestTrueSnapshotFitsItsShareOfTheMemoryBudget(t *testing.T) {
	const accountCount, bytesPerAccount = 4096, 300e6 / 60_000
	f := newFixture(t, accountCount, 0)
	_, err := ReadBoundedSnapshot(f.genesis, wire.NewReader(f.state.EncodeSnapshot()), nil, accountCount*bytesPerAccount)
	requireNoError(t, err)
}
