package secretmemory

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const childVariable = "SECRETMEMORY_TEST_CHILD"

// runInChild repeats the test in a child process, since Protect cannot be undone. It calls test only there.
func runInChild(t *testing.T, test func()) {
	if os.Getenv(childVariable) != "" {
		test()
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Error(err)
	}
}

// measureLockedBytes returns the locked address space while the heap holds heapBytes more than before.
func measureLockedBytes(t *testing.T, heapBytes int) uint64 {
	heap := make([]byte, heapBytes)
	defer runtime.KeepAlive(heap)
	process, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := process.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return status.VmLck
}

func TestLaterMappingsAreLockedAndNeverDumped(t *testing.T) {
	runInChild(t, func() {
		const heapBytes = 128 << 20
		protectError := Protect()
		if isDumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0); err != nil || isDumpable != 0 {
			t.Errorf("PR_GET_DUMPABLE is %d, %v; expected 0", isDumpable, err)
		}
		if protectError != nil {
			t.Skip(protectError)
		}
		if size := measureLockedBytes(t, heapBytes); size < heapBytes {
			t.Errorf("%d bytes are locked, expected at least %d", size, heapBytes)
		}
	})
}

func TestFiniteLimitGivesAnErrorAndLetsTheHeapGrow(t *testing.T) {
	runInChild(t, func() {
		const limitBytes, nobodyID = 64 << 10, 65534
		if err := unix.Setrlimit(unix.RLIMIT_MEMLOCK, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}); err != nil {
			t.Fatal(err)
		}
		_ = unix.Setuid(nobodyID) // It drops CAP_IPC_LOCK, and fails for a user who lacks that anyway.
		if err := Protect(); err == nil {
			t.Error("Protect succeeded, expected an error")
		}
		if size := measureLockedBytes(t, 128<<20); size != 0 {
			t.Errorf("%d bytes are locked, expected 0", size)
		}
	})
}
