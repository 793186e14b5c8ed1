package textfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestReadFileRefusesALargerFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("1234"), 0o600); err != nil {
		t.Fatal(err)
	}
	if data, err := ReadFile(path, 4); err != nil || string(data) != "1234" {
		t.Errorf("a file at the limit gave %q, %v", data, err)
	}
	if data, err := ReadFile(path, 3); err == nil {
		t.Errorf("a file above the limit gave %q", data)
	}
}
