package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func initTestDirectory(t *testing.T) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "validator")
	if _, err := InitDirectory(directory, InitOptions{Name: "north", Address: "north.test:7400", Stake: 1}); err != nil {
		t.Fatal(err)
	}
	return directory
}

func replaceInFile(t *testing.T, path, old, replacement string) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil || !strings.Contains(string(data), old) {
		t.Fatalf("%s does not hold %q; error %v", path, old, err)
	}
	if err := os.WriteFile(path, []byte(strings.Replace(string(data), old, replacement, 1)), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestDefaultConfigKeepsAdminOnLoopbackAndTheAPIOff(t *testing.T) {
	config, err := LoadConfig(initTestDirectory(t))
	if err != nil || !strings.HasPrefix(config.AdminAddress, "127.0.0.1:") || config.APIAddress != "" {
		t.Fatalf("configuration is %+v; error %v", config, err)
	}
}

func TestWrongConfigIsRefusedWithItsKey(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"uplink_mbit_s = 20.0", "uplink_mbits = 20", "uplink_mbits: unknown key"},
		{"uplink_mbit_s = 20.0", "uplink_mbit_s = 0", "uplink_mbit_s: 0 is not from 1"},
		{"uplink_mbit_s = 20.0", "uplink_mbit_s = 'fast'", "uplink_mbit_s"},
		{"0.0.0.0:7400", "7400", `listen: "7400" is not an IP address and port`},
		{"format = 1", "format = 1\nlan_addresses = {north = '192.168.1.5'}", "lan_addresses"},
		{"format = 1", "format = 1\nlan_addresses = {north = ''}", "lan_addresses.north"},
		{"format = 1", "format = 2", "format: value is 2"},
	} {
		directory := initTestDirectory(t)
		replaceInFile(t, filepath.Join(directory, ConfigFile), test.old, test.replacement)
		if _, err := LoadConfig(directory); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestDamagedOrExposedKeysAreRefused(t *testing.T) {
	directory := initTestDirectory(t)
	path := filepath.Join(directory, KeysDirectory, mixSeedFile)
	replaceInFile(t, path, `"generation":0`, `"generation":1`)
	if _, err := loadKeys(directory); err == nil || !strings.Contains(err.Error(), "corrupt") {
		t.Errorf("error is %v, expected a corrupt file", err)
	}
	if err := os.Chmod(path, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := loadKeys(directory); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("error is %v, expected a wrong mode", err)
	}
}
