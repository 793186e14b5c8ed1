//go:build !nextformat

package chain

// CurrentFormat is the only format in which this program votes.
const CurrentFormat = Format6
