package vfs_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func TestFailedWritesKeepTheFileAndLeaveNoOther(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "report.csv")
	if err := errors.Join(vfs.CreateFile(path, []byte("first"), 0o600), vfs.ReplaceFileData(path, []byte("second"))); err != nil {
		t.Fatal(err)
	}
	if err := vfs.CreateFile(path, []byte("third"), 0o600); !errors.Is(err, fs.ErrExist) {
		t.Errorf("CreateFile of an existing file returned %v", err)
	}
	err := vfs.ReplaceFile(path, func(file io.Writer) error {
		_, _ = file.Write(make([]byte, 1<<20))
		return io.ErrUnexpectedEOF
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("ReplaceFile returned %v, expected the writer's error", err)
	}
	data, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(directory); string(data) != "second" || len(entries) != 1 {
		t.Errorf("file holds %.20q, and the directory %v", data, entries)
	}
}

func TestOnlyAFileOfTheSameFormatIsReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "output")
	if err := errors.Join(vfs.ReplaceSameFormat(path, []byte("KEY first"), 3), vfs.ReplaceSameFormat(path, []byte("KEY second"), 3)); err != nil {
		t.Fatal(err)
	}
	err := vfs.ReplaceSameFormat(path, []byte("PNG third"), 3)
	if data, _ := os.ReadFile(path); err == nil || string(data) != "KEY second" {
		t.Errorf("file holds %q after the error %v, expected a refusal", data, err)
	}
}

// Otherwise key encrypt would leave the unencrypted key behind the link.
func TestReplacementFollowsASymbolicLink(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	if err := errors.Join(os.WriteFile(target, []byte("old"), 0o600), os.Symlink(target, link), vfs.ReplaceFileData(link, []byte("new"))); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(target)
	if _, err := os.Readlink(link); err != nil || string(data) != "new" {
		t.Errorf("the target holds %q, and reading the link gave %v", data, err)
	}
}
