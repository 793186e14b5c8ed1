package vfs

import (
	"errors"
	iofs "io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireContents(t *testing.T, fs FS, name, expected string) {
	t.Helper()
	if data, err := ReadFile(fs, name); err != nil || string(data) != expected {
		t.Fatalf("%s holds %q, %v; expected %q", name, data, err, expected)
	}
}

func writeUnsynced(t *testing.T, fs FS, name, contents string) File {
	t.Helper()
	file, err := fs.OpenReadWrite(name)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte(contents), 0)
	requireNoError(t, err)
	return file
}

func TestImplementationsAgree(t *testing.T) {
	disk, err := NewOS(filepath.Join(t.TempDir(), "data"))
	requireNoError(t, err)
	for name, fs := range map[string]FS{"os": disk, "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			if _, err := ReadFile(fs, "b"); !errors.Is(err, iofs.ErrNotExist) {
				t.Fatalf("error is %v, expected ErrNotExist", err)
			}
			requireNoError(t, WriteFileAtomic(fs, "b", []byte("ab"), nil, []byte("cd")))
			file := writeUnsynced(t, fs, "a", "xyz")
			requireNoError(t, errors.Join(file.Truncate(1), file.Truncate(2), file.Sync(), file.Close()))
			requireContents(t, fs, "a", "x\x00")
			requireContents(t, fs, "b", "abcd")
			if names, err := fs.ListFiles(); err != nil || !slices.Equal(names, []string{"a", "b"}) {
				t.Fatalf("ListFiles = %v, %v", names, err)
			}
			requireNoError(t, fs.Remove("a"))
			if err := fs.Rename("a", "c"); !errors.Is(err, iofs.ErrNotExist) {
				t.Fatalf("error is %v, expected ErrNotExist", err)
			}
		})
	}
}

func TestCrashDiscardsUnsyncedChanges(t *testing.T) {
	fs := NewMemory()
	requireNoError(t, WriteFileAtomic(fs, "a", []byte("old")))
	file := writeUnsynced(t, fs, "a", "new")
	requireNoError(t, writeUnsynced(t, fs, "unlinked", "x").Sync())
	fs.KillProcess()
	requireContents(t, fs, "a", "new")
	fs.Crash(nil)
	requireContents(t, fs, "a", "old")
	if _, err := ReadFile(fs, "unlinked"); !errors.Is(err, iofs.ErrNotExist) {
		t.Fatalf("file without SyncDirectory survived: %v", err)
	}
	if err := file.Sync(); !errors.Is(err, ErrCrashed) {
		t.Fatalf("Sync on a stale handle = %v, expected ErrCrashed", err)
	}
}

func TestFailedSyncIsNotRetried(t *testing.T) {
	fs := NewMemory()
	requireNoError(t, WriteFileAtomic(fs, "a", []byte("old")))
	file := writeUnsynced(t, fs, "a", "new")
	fs.FailNextSync()
	if err := file.Sync(); !errors.Is(err, ErrSyncFailed) {
		t.Fatalf("error is %v, expected ErrSyncFailed", err)
	}
	requireNoError(t, file.Sync())
	fs.Crash(nil)
	requireContents(t, fs, "a", "old")
}

func TestAtomicWriteSurvivesCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(400) {
		fs := NewMemory()
		requireNoError(t, WriteFileAtomic(fs, "a", []byte("old")))
		fs.HaltAfter(int(seed % 8))
		writeErr := WriteFileAtomic(fs, "a", []byte("newer"))
		fs.Crash(rand.New(rand.NewPCG(seed, 0)))
		data, err := ReadFile(fs, "a")
		if err != nil || (string(data) != "newer" && (string(data) != "old" || writeErr == nil)) {
			t.Fatalf("seed %d: file holds %q, %v after write error %v", seed, data, err, writeErr)
		}
	}
}

func TestFullDiskKeepsOldContents(t *testing.T) {
	fs := NewMemory()
	requireNoError(t, WriteFileAtomic(fs, "a", []byte("old")))
	fs.SetCapacity(5)
	if err := WriteFileAtomic(fs, "a", []byte("newer")); !errors.Is(err, ErrDiskFull) || fs.GetUsedBytes() != 3 {
		t.Fatalf("error is %v with %d bytes used, expected ErrDiskFull with 3", err, fs.GetUsedBytes())
	}
	requireContents(t, fs, "a", "old")
}

func TestCloneIsIndependent(t *testing.T) {
	fs := NewMemory()
	requireNoError(t, WriteFileAtomic(fs, "a", []byte("0")))
	clone := fs.Clone()
	fs.FlipBit("a", 0)
	fs.Crash(nil)
	requireContents(t, fs, "a", "1")
	requireContents(t, clone, "a", "0")
}
