package reconcile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// exportFixtureState returns the state file of a release's validator, after the files that match deletedPattern are lost.
func exportFixtureState(t *testing.T, release, deletedPattern string) (*chain.Genesis, []byte) {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("../../../test/fixtures", release, "validator"))))
	paths, globError := filepath.Glob(filepath.Join(directory, node.DataDirectory, deletedPattern))
	for _, path := range paths {
		requireNoError(t, os.Remove(path))
	}
	genesis, genesisError := chain.LoadGenesis(filepath.Join(directory, node.GenesisFile))
	data, dataError := vfs.OpenOS(filepath.Join(directory, node.DataDirectory))
	requireNoError(t, errors.Join(globError, genesisError, dataError))
	state, err := ReadDataDirectory(t.Context(), genesis, data, func() (ledger.Allocation, error) { return node.LoadAllocation(directory) })
	requireNoError(t, err)
	var file bytes.Buffer
	requireNoError(t, state.Write(&file))
	return genesis, file.Bytes()
}

func readStateData(t *testing.T, genesis *chain.Genesis, data []byte) *CertifiedState {
	t.Helper()
	state, err := ReadStateFile(genesis, bytes.NewReader(data))
	requireNoError(t, err)
	return state
}

func TestStateFromASnapshotEqualsTheReplayFromGenesis(t *testing.T) {
	for _, release := range []string{"8338c1c", "f4269c2", "518807f", "406d9f0", "05a2f72c"} {
		genesis, fromSnapshot := exportFixtureState(t, release, "evidence.log")
		if _, fromGenesis := exportFixtureState(t, release, "snapshot-*"); !bytes.Equal(fromSnapshot, fromGenesis) {
			t.Errorf("%s: the two state files differ", release)
		}
		readStateData(t, genesis, fromSnapshot)
	}
}

func TestLatestStateIsSelectedUnlessTheChainHasForked(t *testing.T) {
	genesis, latestData := exportFixtureState(t, "406d9f0", "evidence.log")
	latest, older, forked := readStateData(t, genesis, latestData), readStateData(t, genesis, latestData), readStateData(t, genesis, latestData)
	older.Header.Height--
	forked.Header.Slot++
	for _, pair := range [][2]*CertifiedState{{nil, latest}, {older, latest}, {latest, older}} {
		if selected, err := SelectLatest(pair[0], pair[1]); err != nil || selected != latest {
			t.Errorf("the latest state is not selected; error %v", err)
		}
	}
	if _, err := SelectLatest(latest, forked); !errors.Is(err, api.ErrFork) {
		t.Errorf("error is %v, expected api.ErrFork", err)
	}
}

func TestStateFileIsRefusedUnlessItIsCertified(t *testing.T) {
	genesis, data := exportFixtureState(t, "406d9f0", "evidence.log")
	otherGenesis, _ := exportFixtureState(t, "518807f", "evidence.log")
	if _, err := ReadStateFile(otherGenesis, bytes.NewReader(data)); err == nil {
		t.Error("the file is valid under another genesis")
	}
	for name, modify := range map[string]func(*CertifiedState){
		"header":    func(s *CertifiedState) { s.proof.Header.Slot++ },
		"extension": func(s *CertifiedState) { s.extension.Round++ },
		"ledger": func(s *CertifiedState) {
			_, olderData := exportFixtureState(t, "406d9f0", "blocks-*")
			s.State = readStateData(t, genesis, olderData).State
		},
	} {
		state, file := readStateData(t, genesis, data), new(bytes.Buffer)
		modify(state)
		requireNoError(t, state.Write(file))
		if _, err := ReadStateFile(genesis, file); err == nil {
			t.Errorf("a file with another %s is valid", name)
		}
	}
	for _, size := range []int{0, len(stateFileMagic), len(data) / 2, len(data) - 1} {
		if _, err := ReadStateFile(genesis, bytes.NewReader(data[:size])); err == nil {
			t.Errorf("the first %d of %d bytes are valid", size, len(data))
		}
	}
}
