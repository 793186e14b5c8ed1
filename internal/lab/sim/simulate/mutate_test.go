package main

import "testing"

func TestMutationsMatchCurrentSource(t *testing.T) {
	for _, m := range mutations {
		for _, edit := range m.edits {
			if _, err := edit.readMutatedSource("../../../.."); err != nil {
				t.Errorf("%s: %v", m.name, err)
			}
		}
	}
}
