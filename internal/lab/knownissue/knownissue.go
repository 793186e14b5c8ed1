// Package knownissue marks tests of open bugs as expected to fail.
//
// Such a test is named TestKnownIssue..., and README.md names it. It reports a failure of its set-up
// as any test does, and passes the result of its assertion of the right behaviour to [ExpectFailure].
package knownissue

// Reporter is the part of [testing.TB] that [ExpectFailure] uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure logs violation, which describes how the product departs from the right result. It fails the test if
// violation is nil, because the bug is then gone.
func ExpectFailure(t Reporter, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("the expected failure did not occur: make this an ordinary test, and remove it from README.md")
		return
	}
	t.Logf("expected failure: %v", violation)
}
