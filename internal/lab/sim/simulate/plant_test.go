package main

import "testing"

func TestPlantedBugsMatchCurrentSource(t *testing.T) {
	for _, bug := range plantedBugs {
		for _, edit := range bug.edits {
			if _, err := edit.readMutatedSource("../../../.."); err != nil {
				t.Errorf("%s: %v", bug.name, err)
			}
		}
	}
}
