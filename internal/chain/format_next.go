//go:build nextformat

package chain

// CurrentFormat is that of a release after this one, with the same rules. Only the tests of staged upgrades use this build.
const CurrentFormat = Format6 + 1
