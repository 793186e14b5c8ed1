package process

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestPinnedChildHasOnlyItsCore(t *testing.T) {
	cores, err := ListCores()
	if err != nil {
		t.Fatal(err)
	}
	logPath, core := filepath.Join(t.TempDir(), "log"), cores[len(cores)-1]
	child, err := Start(exec.CommandContext(t.Context(), "cat", "/proc/self/status"), logPath, core)
	if err != nil {
		t.Fatal(err)
	}
	if err := child.Wait(); err != nil {
		t.Fatal(err)
	}
	status, _ := os.ReadFile(logPath)
	if expected := fmt.Sprintf("Cpus_allowed_list:\t%d\n", core); !strings.Contains(string(status), expected) {
		t.Errorf("the child's status lacks %q:\n%s", expected, status)
	}
	if after, _ := ListCores(); !slices.Equal(after, cores) {
		t.Errorf("the parent has cores %v, expected %v", after, cores)
	}
}
