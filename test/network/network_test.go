//go:build e2e && linux

// Package network_test runs validators and wallets on hosts with real routing, firewalls and name resolution.
// Each case in testdata creates its own network namespaces, which no packet can leave.
package network_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

func TestRealNetworksEndToEnd(t *testing.T) {
	if os.Geteuid() != 0 || exec.CommandContext(t.Context(), "unshare", "--net", "--mount", "true").Run() != nil {
		t.Skip("creating network namespaces needs root")
	}
	for _, program := range []string{"ip", "nft", "curl"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Fatalf("install iproute2, nftables and curl: %v", err)
		}
	}
	executable := filepath.Join(t.TempDir(), "mixledger")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, "../../cmd/mixledger").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	scripts, err := filepath.Glob("testdata/*-*.sh")
	if err != nil || len(scripts) == 0 {
		t.Fatalf("found %d cases: %v", len(scripts), err)
	}
	// The cases mostly wait for blocks, so all run at once, whatever -parallel says.
	var cases sync.WaitGroup
	for _, script := range scripts {
		cases.Go(func() {
			t.Run(strings.TrimSuffix(filepath.Base(script), ".sh"), func(t *testing.T) {
				output, err := exec.CommandContext(t.Context(), "bash", script, executable).CombinedOutput()
				if t.Logf("%s", output); err != nil {
					t.Error(err)
				}
			})
		})
	}
	cases.Wait()
}
