package devnet

import "testing"

func TestFoundPortsAreNotOfferedAgain(t *testing.T) {
	found := make(map[int]bool)
	for range 60 {
		firstPort, err := FindFreePorts(t.Context(), 9)
		if err != nil || found[firstPort] {
			t.Fatalf("FindFreePorts returned %d, %v after %v", firstPort, err, found)
		}
		found[firstPort] = true
	}
}
