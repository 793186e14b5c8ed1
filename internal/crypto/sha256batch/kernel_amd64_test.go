//go:build !purego

package sha256batch

import (
	"testing"

	"github.com/klauspost/cpuid/v2"
)

func TestSHAExtensionsEqualStandardLibrary(t *testing.T) {
	if !hasAVX512 || !cpuid.CPU.Has(cpuid.SHA) {
		t.Skip("the other tests run this CPU's only kernel")
	}
	hasAVX512 = false
	defer func() { hasAVX512 = true }()
	t.Run("queue", TestDigestsEqualStandardLibrary)
	t.Run("tweaked", TestTweakedHashesEqualStandardLibrary)
}
