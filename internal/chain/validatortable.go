package chain

// ValidatorTable holds one T for each validator, indexed by ID. The zero value is empty.
type ValidatorTable[T any] []*T

// Get returns the element of id. It first extends the table with zero values if necessary.
func (t *ValidatorTable[T]) Get(id ValidatorID) *T {
	for len(*t) <= int(id) {
		*t = append(*t, new(T))
	}
	return (*t)[id]
}

// SelectIDs returns the IDs whose element satisfies predicate.
func (t *ValidatorTable[T]) SelectIDs(predicate func(*T) bool) (selected Bitmap) {
	for id, element := range *t {
		if predicate(element) {
			selected.Set(ValidatorID(id))
		}
	}
	return selected
}
