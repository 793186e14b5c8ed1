package system

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

const listPageSize = 256

// listPage is immutable once digest is set.
type listPage struct {
	items  []chain.Hash
	digest chain.Hash
}

// HashList is a list of 32-byte items under a two-level hash tree. Copies share
// unchanged pages. It is immutable except between setItem and computeRoot.
type HashList struct {
	pages    []*listPage
	count    int
	root     chain.Hash
	isEdited bool
}

func joinHashes(buffer []byte, hashes []chain.Hash) []byte {
	buffer = slices.Grow(buffer, 32*len(hashes))
	for index := range hashes {
		buffer = append(buffer, hashes[index][:]...)
	}
	return buffer
}

func hashListRoot(count int, digests []byte) chain.Hash {
	return chain.ComputeHash("list", append(binary.AppendUvarint(nil, uint64(count)), digests...))
}

// setItem replaces the item at index, or appends it if index is the length.
func (l *HashList) setItem(index int, item chain.Hash) {
	if !l.isEdited {
		l.pages, l.isEdited = slices.Clone(l.pages), true
	}
	position := index / listPageSize
	if position == len(l.pages) {
		l.pages = append(l.pages, &listPage{items: make([]chain.Hash, 0, listPageSize)})
	} else if page := l.pages[position]; page.digest != (chain.Hash{}) {
		l.pages[position] = &listPage{items: slices.Clone(page.items)}
	}
	if page := l.pages[position]; index == l.count {
		page.items, l.count = append(page.items, item), l.count+1
	} else {
		page.items[index%listPageSize] = item
	}
}

func (l *HashList) appendItem(item chain.Hash) { l.setItem(l.count, item) }

func (l *HashList) listItems() []chain.Hash {
	items := make([]chain.Hash, 0, l.count)
	for _, page := range l.pages {
		items = append(items, page.items...)
	}
	return items
}

func (l *HashList) joinDigests() []byte {
	digests := make([]byte, 0, 32*len(l.pages))
	for _, page := range l.pages {
		if page.digest == (chain.Hash{}) {
			page.digest = chain.ComputeHash("list page", joinHashes(nil, page.items))
		}
		digests = append(digests, page.digest[:]...)
	}
	return digests
}

func (l *HashList) computeRoot() chain.Hash {
	if l.isEdited || l.root == (chain.Hash{}) {
		l.root, l.isEdited = hashListRoot(l.count, l.joinDigests()), false
	}
	return l.root
}

// ListProof opens the length of a HashList and some of its pages.
type ListProof struct {
	Count   int            `json:"count"`
	Digests []byte         `json:"digests"`
	Pages   map[int][]byte `json:"pages"`
}

// BuildProof opens the items at indexes. It ignores an index beyond the list.
func (l *HashList) BuildProof(indexes ...int) ListProof {
	proof := ListProof{Count: l.count, Digests: l.joinDigests(), Pages: map[int][]byte{}}
	for _, index := range indexes {
		if position := index / listPageSize; index < l.count && proof.Pages[position] == nil {
			proof.Pages[position] = joinHashes(nil, l.pages[position].items)
		}
	}
	return proof
}

// Verify returns an error unless the proof belongs to the list with root.
func (p ListProof) Verify(root chain.Hash) error {
	if hashListRoot(p.Count, p.Digests) != root {
		return errors.New("list does not match the certified state")
	}
	for position, items := range p.Pages {
		if position < 0 || position >= len(p.Digests)/32 || chain.ComputeHash("list page", items) != chain.Hash(p.Digests[32*position:]) {
			return errors.New("list page does not match the certified state")
		}
	}
	return nil
}

// GetItem returns the item at index, and whether the proof opens it. The item is unproven until Verify succeeds.
func (p ListProof) GetItem(index int) (chain.Hash, bool) {
	items, offset := p.Pages[index/listPageSize], 32*(index%listPageSize)
	if index < 0 || offset+32 > len(items) {
		return chain.Hash{}, false
	}
	return chain.Hash(items[offset:]), true
}
