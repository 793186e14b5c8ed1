// Package release keeps the executables of later releases in a node directory.
//
//	releases/staged-format-N-HASH  verified and test-run, until the chain schedules its upgrade
//	releases/format-N-HASH         active: a program of a format below N starts it, and opens nothing itself
//
// Each step is one rename, so a crash leaves the state before or after it. Every later release must keep the second
// name and DescribeArguments, since the installed program may be several upgrades old.
package release

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	// Directory is the entry of a node directory that holds the executables.
	Directory = "releases"
	// MaxBinarySize bounds an executable.
	MaxBinarySize = 512 << 20

	uploadName      = "upload"
	stagedPrefix    = "staged-"
	describeTimeout = time.Minute
)

// Description is what an executable prints, as JSON, for DescribeArguments.
type Description struct {
	Version string       `json:"version"`
	Format  chain.Format `json:"format"`
}

// DescribeArguments may be followed by a node directory, whose configuration the executable must then accept.
var DescribeArguments = []string{"upgrade", "describe"}

// Describe runs the executable at path. nodeDirectory may be empty.
func Describe(ctx context.Context, path, nodeDirectory string) (description Description, err error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	if path, err = filepath.Abs(path); err != nil {
		return description, err
	}
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, path, append(slices.Clone(DescribeArguments), "--", nodeDirectory)...)
	command.Stderr, command.WaitDelay = &diagnostics, time.Second
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &description)
	}
	if err != nil {
		return description, fmt.Errorf("the binary does not run on this %s/%s host: %w; %.500s", runtime.GOOS, runtime.GOARCH, err, diagnostics.String())
	}
	return description, nil
}

// HashFile returns the SHA-256 of the file at path.
func HashFile(path string) (chain.Hash, error) {
	file, err := os.Open(path)
	if err != nil {
		return chain.Hash{}, err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return chain.Hash(digest.Sum(nil)), err
}

// Store is the Directory of one node directory. Only one Stage, VerifyStaged or Activate may run at a time.
type Store struct{ NodeDirectory string }

func (s Store) getPath(name string) string { return filepath.Join(s.NodeDirectory, Directory, name) }

// Stage durably stores binary, if upgrade names its hash and it runs here as the release that upgrade describes.
func (s Store) Stage(ctx context.Context, upgrade *chain.Upgrade, binary io.Reader) error {
	files, err := vfs.NewOS(s.getPath(""))
	if err != nil {
		return err
	}
	if err := checkModifiers(s.getPath("")); err != nil {
		return err
	}
	digest, path := sha256.New(), s.getPath(uploadName)
	defer os.Remove(path) // It is absent after a success.
	err = vfs.StreamFileAtomic(files, uploadName, func(file *io.OffsetWriter) error {
		_, err := io.Copy(io.MultiWriter(file, digest), binary)
		return err
	})
	if err != nil {
		return err
	}
	hash := chain.Hash(digest.Sum(nil))
	if !slices.Contains(upgrade.Binaries, hash) {
		return fmt.Errorf("the binary has SHA-256 %s, which the upgrade to version %s does not name", hash, upgrade.Version)
	}
	if err := makeExecutable(path); err != nil {
		return err
	}
	description, err := Describe(ctx, path, s.NodeDirectory)
	if expected := (Description{upgrade.Version, upgrade.Format}); err != nil {
		return err
	} else if description != expected {
		return fmt.Errorf("the binary describes itself as %+v, but the upgrade names %+v", description, expected)
	}
	if err := files.Rename(uploadName, buildName(stagedPrefix, upgrade.Format, hash)); err != nil {
		return err
	}
	return files.SyncDirectory()
}

func makeExecutable(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Chmod(0o700), file.Sync(), file.Close())
}

func buildName(prefix string, format chain.Format, hash chain.Hash) string {
	return fmt.Sprintf("%sformat-%d-%s", prefix, format, hash)
}

// parseActiveName returns format 0 for any other name.
func parseActiveName(name string) (format chain.Format, hash chain.Hash) {
	var text string
	if _, err := fmt.Sscanf(name, "format-%d-%s", &format, &text); err != nil || hash.UnmarshalText([]byte(text)) != nil {
		return 0, chain.Hash{}
	}
	return format, hash
}

// findStaged returns the hash of a staged binary of upgrade.
func (s Store) findStaged(upgrade *chain.Upgrade) (chain.Hash, bool) {
	for _, hash := range upgrade.Binaries {
		if _, err := os.Stat(s.getPath(buildName(stagedPrefix, upgrade.Format, hash))); err == nil {
			return hash, true
		}
	}
	return chain.Hash{}, false
}

// IsStaged reports whether Stage has stored a binary of upgrade.
func (s Store) IsStaged(upgrade *chain.Upgrade) bool {
	_, isStaged := s.findStaged(upgrade)
	return isStaged
}

func (s Store) verifyFile(name string, expected chain.Hash) error {
	hash, err := HashFile(s.getPath(name))
	if err == nil && hash != expected {
		err = fmt.Errorf("%s is damaged: its SHA-256 is %s", s.getPath(name), hash)
	}
	return err
}

// VerifyStaged returns the hash of an intact staged binary of upgrade. It deletes a damaged one, so that the operator can
// stage it again.
func (s Store) VerifyStaged(upgrade *chain.Upgrade) (chain.Hash, error) {
	hash, isStaged := s.findStaged(upgrade)
	if !isStaged {
		return hash, fmt.Errorf("no binary of version %s is staged", upgrade.Version)
	}
	name := buildName(stagedPrefix, upgrade.Format, hash)
	if err := s.verifyFile(name, hash); err != nil {
		return hash, errors.Join(err, os.Remove(s.getPath(name)))
	}
	return hash, errors.Join(checkModifiers(s.getPath("")), checkModifiers(s.getPath(name)))
}

// Activate makes FindSuccessor return the binary of VerifyStaged from now on, and deletes every other one.
func (s Store) Activate(upgrade *chain.Upgrade) error {
	hash, err := s.VerifyStaged(upgrade)
	if err != nil {
		return err
	}
	files, err := vfs.OpenOS(s.getPath(""))
	if err != nil {
		return err
	}
	stagedName, activeName := buildName(stagedPrefix, upgrade.Format, hash), buildName("", upgrade.Format, hash)
	if err := files.Rename(stagedName, activeName); err != nil {
		return err
	}
	if err := files.SyncDirectory(); err != nil {
		return err
	}
	names, _ := files.ListFiles() // A file that remains costs only space, and the next upgrade deletes it.
	for _, name := range names {
		if format, _ := parseActiveName(strings.TrimPrefix(name, stagedPrefix)); format > 0 && name != activeName {
			_ = files.Remove(name)
		}
	}
	return nil
}

// FindSuccessor returns the path of the verified active binary with the highest format above format, or "".
func (s Store) FindSuccessor(format chain.Format) (string, error) {
	entries, err := os.ReadDir(s.getPath(""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	var successor string
	for _, entry := range entries {
		if candidate, _ := parseActiveName(entry.Name()); candidate > format {
			successor, format = entry.Name(), candidate
		}
	}
	if successor == "" {
		return "", nil
	}
	_, hash := parseActiveName(successor)
	if err := s.verifyFile(successor, hash); err != nil {
		return "", fmt.Errorf("%w; install a release of format %d in place of this program", err, format)
	}
	return s.getPath(successor), nil
}
