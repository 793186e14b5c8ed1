package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestValidatorRefusesADirectoryInMemory(t *testing.T) {
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	imitateFileSystem(t, unix.TMPFS_MAGIC, func(string, *unix.Statx_t) error { return nil })
	if err := Run(ctx, directory, NewEnvironment(slog.New(slog.DiscardHandler), "test")); err == nil || !strings.Contains(err.Error(), "volatile storage (tmpfs)") {
		t.Errorf("Run returned %v, expected a refusal", err)
	}
}

func TestFileSystemOnAMemoryDeviceIsVolatile(t *testing.T) {
	imitateFileSystem(t, unix.EXT4_SUPER_MAGIC, nil)
	t.Cleanup(func() { listMounts = procfs.GetMounts })
	directory := t.TempDir()
	for source, isVolatile := range map[string]bool{"/dev/zram1": true, "/dev/ram0": true, "/dev/mmcblk0p2": false} {
		listMounts = func() ([]*procfs.MountInfo, error) {
			return []*procfs.MountInfo{{Source: "/dev/zram0", MountPoint: "/proc"}, {Source: source, MountPoint: filepath.Dir(directory)}}, nil
		}
		if storage, err := findVolatileStorage(directory); err != nil || (storage != "") != isVolatile {
			t.Errorf("on %s the volatile storage is %q, with error %v", source, storage, err)
		}
	}
}

// The mounts exist only in a namespace of this goroutine's thread, which ends with the test.
func TestOverlayIsVolatileOnlyIfItsUpperLayerIs(t *testing.T) {
	root := t.TempDir()
	if storage, _ := findVolatileStorage(root); storage != "" {
		t.Skipf("the temporary directory is on %s", storage)
	}
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skipf("a mount namespace needs root: %v", err)
	}
	requireFixtureStep(t, "make the mounts private", unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	for _, upperType := range []string{"disk", "tmpfs", "ramfs"} {
		createDirectory := func(name string) string {
			path := filepath.Join(root, upperType, name)
			requireFixtureStep(t, "create "+name, os.MkdirAll(path, 0o700))
			return path
		}
		layer, merged := createDirectory("layer"), createDirectory("merged")
		if upperType != "disk" {
			requireFixtureStep(t, "mount", unix.Mount(upperType, layer, upperType, 0, ""))
			t.Cleanup(func() { _ = unix.Unmount(layer, unix.MNT_DETACH) }) // It is still mounted only after a skip or a failure.
		}
		options := "lowerdir=" + createDirectory("lower") + ",upperdir=" + createDirectory("layer/upper") + ",workdir=" + createDirectory("layer/work")
		if err := unix.Mount("overlay", merged, "overlay", 0, options); err != nil {
			t.Skipf("mount an overlay on %s: %v", upperType, err)
		}
		if upperType != "disk" { // As in a container, the upper layer is not reachable.
			requireFixtureStep(t, "detach", unix.Unmount(layer, unix.MNT_DETACH))
		}
		storage, err := findVolatileStorage(merged)
		if err = errors.Join(err, unix.Unmount(merged, 0)); err != nil || (storage == "") != (upperType == "disk") {
			t.Errorf("with its upper layer on %s the volatile storage is %q, with error %v", upperType, storage, err)
		}
	}
}
