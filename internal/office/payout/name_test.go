package payout

import (
	"testing"
)

func TestNameMustNotBeEmpty(t *testing.T) {
	for name, isValid := range map[string]bool{"": false, "_ -": false, "w2": true} {
		if err := CheckName(name); (err == nil) != isValid {
			t.Errorf("%q gave %v", name, err)
		}
	}
}
