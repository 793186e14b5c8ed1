//go:build linux

package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestExitStatusAndOutputAreKept(t *testing.T) {
	logPath := filepath.Join(t.TempDir(), "log")
	p, err := Start(exec.Command("sh", "-c", "echo out; echo error >&2; exit 3"), logPath)
	if err != nil {
		t.Fatal(err)
	}
	if err := p.Wait(); err == nil || !p.HasExited() || ReadLogExcerpt(logPath) != "    out\n    error" {
		t.Errorf("exit is %v and the log is %q", err, ReadLogExcerpt(logPath))
	}
}

func TestKillEndsAPausedProcess(t *testing.T) {
	command := exec.Command("cat")
	if _, err := command.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	p, err := Start(command, filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	pauseErr := p.SetPaused(true)
	p.Kill()
	if resumeErr := p.SetPaused(false); pauseErr != nil || resumeErr != nil || p.Wait() == nil {
		t.Errorf("pause gave %v, resume %v and the exit %v", pauseErr, resumeErr, p.Wait())
	}
}

func TestOwnUsageHasMemory(t *testing.T) {
	if usage := ReadOwnUsage(); usage.ResidentBytes < 1<<20 || usage.PeakResidentBytes < usage.ResidentBytes {
		t.Errorf("usage is %+v", usage)
	}
}

func TestLogExcerptStartsAtThePanic(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	if err := os.WriteFile(path, []byte("started\npanic: index out of range\n"+strings.Repeat("frame\n", 100)), 0o600); err != nil {
		t.Fatal(err)
	}
	if excerpt := ReadLogExcerpt(path); !strings.HasPrefix(excerpt, "    panic: index out of range\n") {
		t.Errorf("excerpt is %q", excerpt)
	}
}
