package vfs

import "testing"

func TestScratchFileIsKeptOnlyWithoutAFailedWrite(t *testing.T) {
	const capacity = 4096
	for size, expectedCount := range map[int]int{capacity: 1, capacity + 1: 0} {
		fs := NewMemory()
		fs.SetCapacity(capacity)
		pool, err := OpenScratchPool(fs)
		if err != nil {
			t.Fatal(err)
		}
		file, err := pool.OpenFile()
		if err != nil {
			t.Fatal(err)
		}
		_, writeError := file.WriteAt(make([]byte, size), 0)
		pool.KeepFiles()
		closeError := file.Close()
		if names, _ := fs.ListFiles(); closeError != nil || len(names) != expectedCount {
			t.Errorf("after a write with the error %v, Close returned %v and left %q; expected %d files", writeError, closeError, names, expectedCount)
		}
	}
}
