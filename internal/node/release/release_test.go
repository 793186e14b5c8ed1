//go:build unix

package release

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func buildRelease(version string, format chain.Format) (*chain.Upgrade, string) {
	script := fmt.Sprintf("#!/bin/sh\necho '{\"version\": %q, \"format\": %d}'\n", version, format)
	return &chain.Upgrade{Version: version, Format: format, Binaries: []chain.Hash{{1}, sha256.Sum256([]byte(script))}}, script
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if expected == "" && err != nil || expected != "" && (err == nil || !strings.Contains(err.Error(), expected)) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

func requireSuccessor(t *testing.T, store Store, format chain.Format, expectedScript string) (path string) {
	t.Helper()
	path, err := store.FindSuccessor(format)
	requireError(t, err, "")
	if script, _ := os.ReadFile(path); string(script) != expectedScript {
		t.Fatalf("successor of format %d is %q, expected %q", format, script, expectedScript)
	}
	return path
}

func TestOnlyTheNamedReleaseIsRunAndStaged(t *testing.T) {
	store := Store{t.TempDir()}
	upgrade, script := buildRelease("6.0", 6)
	marker := filepath.Join(store.NodeDirectory, "executed")
	requireError(t, store.Stage(t.Context(), upgrade, strings.NewReader(script+"touch "+marker)), "does not name")
	if _, err := os.Stat(marker); err == nil {
		t.Fatal("a binary with another hash was run")
	}
	mislabelled := *upgrade
	mislabelled.Format++
	requireError(t, store.Stage(t.Context(), &mislabelled, strings.NewReader(script)), "describes itself as")
	if entries, _ := os.ReadDir(store.getPath("")); len(entries) > 0 {
		t.Fatalf("refusals have left %v", entries)
	}
	requireError(t, store.Stage(t.Context(), upgrade, strings.NewReader(script)), "")
	if !store.IsStaged(upgrade) || store.IsStaged(&mislabelled) {
		t.Fatal("expected the binary to be staged for its own format alone")
	}
	requireSuccessor(t, store, 5, "")
}

func TestInstalledProgramFindsTheLatestActiveRelease(t *testing.T) {
	store := Store{t.TempDir()}
	requireSuccessor(t, store, 5, "")
	var path string
	for _, format := range []chain.Format{9, 10} {
		upgrade, script := buildRelease("1", format)
		requireError(t, store.Stage(t.Context(), upgrade, strings.NewReader(script)), "")
		requireError(t, store.Activate(upgrade), "")
		path = requireSuccessor(t, store, 5, script)
		requireSuccessor(t, store, format, "")
	}
	if entries, _ := os.ReadDir(store.getPath("")); len(entries) != 1 {
		t.Fatalf("the store holds %v, expected only the active binary", entries)
	}
	requireError(t, os.Truncate(path, 3), "")
	_, err := store.FindSuccessor(5)
	requireError(t, err, "is damaged")
	requireSuccessor(t, store, 10, "")
}

func TestDamagedBinaryIsNotActivatedAndCanBeStagedAgain(t *testing.T) {
	store := Store{t.TempDir()}
	upgrade, script := buildRelease("6.0", 6)
	requireError(t, store.Stage(t.Context(), upgrade, strings.NewReader(script)), "")
	requireError(t, os.Truncate(store.getPath(buildName(stagedPrefix, 6, upgrade.Binaries[1])), 3), "")
	requireError(t, store.Activate(upgrade), "is damaged")
	if requireSuccessor(t, store, 5, ""); store.IsStaged(upgrade) {
		t.Fatal("the damaged binary counts as staged")
	}
}
