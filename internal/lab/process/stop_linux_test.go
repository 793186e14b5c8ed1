package process

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestSetPausedReturnsOnceTheProcessHasStopped(t *testing.T) {
	child, err := Start(exec.CommandContext(t.Context(), "sleep", "60"), filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer child.Kill()
	// Of each three calls, the second pauses a process that is already stopped.
	for index := range 600 {
		isPaused := index%3 != 2
		if err := child.SetPaused(isPaused); err != nil {
			t.Fatal(err)
		}
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", child.GetID()))
		if err != nil || bytes.Contains(status, []byte("T (stopped)")) != isPaused {
			t.Fatalf("after call %d, SetPaused(%t), the status is %.60q, with error %v", index, isPaused, status, err)
		}
	}
	if child.Kill(); child.SetPaused(true) != nil {
		t.Fatal("SetPaused fails for a process that has exited")
	}
}
