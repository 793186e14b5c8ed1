package system

import "testing"

// The office reads items before it verifies the proof, and the validator chooses the size of each page.
func TestTruncatedPageOpensNoPartialItem(t *testing.T) {
	var list HashList
	list.appendItem([32]byte{1})
	list.appendItem([32]byte{2})
	root, proof := list.computeRoot(), list.BuildProof(1)
	if item, isOpened := proof.GetItem(1); !isOpened || item != [32]byte{2} || proof.Verify(root) != nil {
		t.Fatalf("item 1 of the whole page is %s, %t", item, isOpened)
	}
	for size := 63; size >= 0; size-- {
		proof.Pages[0] = proof.Pages[0][:size]
		if _, isOpened := proof.GetItem(1); isOpened || proof.Verify(root) == nil {
			t.Fatalf("a page of %d bytes opens item 1 or is valid", size)
		}
	}
}
