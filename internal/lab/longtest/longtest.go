// Package longtest separates the long tests from the default suite. Exhaustive searches, runs of many seeds and
// large-scale simulations run only with the build tag "long", which .ci/run sets:
//
//	go test -tags long -timeout 30m ./...
//
// The tag is off by default, so that the suite takes five minutes on four cores (journal/test-time.md). Set it after
// a change to a protocol. The default suite must still exercise every feature.
package longtest

import "testing"

// SkipUnlessEnabled skips the test unless the build tag "long" is set.
func SkipUnlessEnabled(test testing.TB) {
	test.Helper()
	if !IsEnabled {
		test.Skip("long test: run it with -tags long")
	}
}

// Choose returns longValue if the build tag "long" is set, and otherwise defaultValue. The long run must include
// the default one, as a larger count of consecutive seeds does.
func Choose[Value any](defaultValue, longValue Value) Value {
	if IsEnabled {
		return longValue
	}
	return defaultValue
}
