//go:build !unix

package release

import "fmt"

// Exec returns an error, since this system cannot replace a process.
func Exec(path string) error {
	return fmt.Errorf("the network has upgraded; start %s in place of this program", path)
}

func checkModifiers(string) error { return nil }
