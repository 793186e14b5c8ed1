package signer

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func TestStaleStateKeepsItsReleasesFormatUntilARestartRound(t *testing.T) {
	for _, format := range []byte{1, 2} {
		fs, roster := vfs.NewMemory(), createRoster(t, 0, 0, 1, 2, 3)
		roster.Format = chain.Format(format)
		writeSigningFile(t, fs, (&fileState{format: format, chainID: testChainID, key: createKey(0).PublicKey(), record: newRecord(5, nil)}).encode())
		for _, step := range []struct {
			round    tendermint.Round
			expected byte
		}{{0, format}, {chain.RestartRound + 1, fileFormat}, {0, fileFormat}} {
			s := openSigner(t, fs, 0)
			s.SetTip(Tip{Roster: roster})
			s.state.isStale, s.state.record.State.Round = true, step.round
			requireNoError(t, s.writeState())
			if actual := openSigner(t, fs, 0).state; actual.format != step.expected || !actual.isStale {
				t.Errorf("in round %d the files hold %+v, expected a stale state of format %d", step.round, actual, step.expected)
			}
		}
	}
}
