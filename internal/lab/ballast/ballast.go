// Package ballast makes garbage collections rare in tests whose live heap is small. In simulations of many validators
// that saves about a sixth of the CPU time (journal/test-time.md). Unlike a higher GOGC, it does not multiply a large heap.
package ballast

import (
	"flag"
	"runtime"
	"testing"
)

// RunTests is the body of a TestMain. Benchmarks run without the ballast, so that they pay the real cost of garbage.
func RunTests(m *testing.M) {
	flag.Parse()
	if flag.Lookup("test.bench").Value.String() == "" {
		// The collector counts these pages as live, and nothing touches them.
		defer runtime.KeepAlive(make([]byte, sizeBytes))
	}
	m.Run()
}
