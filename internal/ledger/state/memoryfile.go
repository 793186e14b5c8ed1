package state

const memoryPageSize = 4096

// memoryFile is the sparse ScratchFile of a State without a Storage. It never fails.
type memoryFile map[int64]*[memoryPageSize]byte

// getTail returns the bytes from offset to the end of its page.
func (f memoryFile) getTail(offset int64) []byte {
	page := f[offset/memoryPageSize]
	if page == nil {
		page = new([memoryPageSize]byte)
		f[offset/memoryPageSize] = page
	}
	return page[offset%memoryPageSize:]
}

func (f memoryFile) ReadAt(data []byte, offset int64) (count int, _ error) {
	for count < len(data) {
		count += copy(data[count:], f.getTail(offset+int64(count)))
	}
	return count, nil
}

func (f memoryFile) WriteAt(data []byte, offset int64) (count int, _ error) {
	for count < len(data) {
		count += copy(f.getTail(offset+int64(count)), data[count:])
	}
	return count, nil
}

func (memoryFile) Close() error { return nil }

func (memoryFile) Prefetch(_, _ int64) {}
