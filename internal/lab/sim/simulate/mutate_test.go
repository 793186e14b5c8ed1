package main

import (
	"slices"
	"testing"
)

func TestMutationsMatchCurrentSource(t *testing.T) {
	for _, m := range mutations {
		for _, edit := range m.edits {
			if _, err := edit.readMutatedSource("../../../.."); err != nil {
				t.Errorf("%s: %v", m.name, err)
			}
		}
	}
}

func TestKnownSeedsNameMutations(t *testing.T) {
	for name := range knownSeeds {
		if !slices.ContainsFunc(mutations, func(m mutation) bool { return m.name == name }) {
			t.Errorf("knownSeeds has %q, which is no mutation's name", name)
		}
	}
}

func TestBatchesHoldTheKnownSeedAndThenTheWholeRange(t *testing.T) {
	for name, seed := range knownSeeds {
		for _, seeds := range []seedRange{{Count: 30000}, {Count: seed}, {First: seed, Count: 1}, {First: seed + 1, Count: 500}} {
			batches := (&mutateCommand{seedRange: seeds}).listBatches(mutation{name: name})
			end := seeds.First + seeds.Count
			if seed >= seeds.First && seed < end {
				if batches[0] != (seedBatch{seed, 1}) {
					t.Fatalf("the first batch of %+v is %+v, expected seed %d", seeds, batches[0], seed)
				}
				batches = batches[1:]
			}
			next := seeds.First
			for _, batch := range batches {
				if batch.first != next {
					t.Fatalf("a batch of %+v starts at %d, expected %d", seeds, batch.first, next)
				}
				next += batch.count
			}
			if next != end {
				t.Errorf("the batches of %+v end at %d, expected %d", seeds, next, end)
			}
		}
	}
}
