package client

import (
	"maps"
	"sync"

	"github.com/bilvana/mixledger/client/internal/filestore"
)

// Store is a wallet's durable key-value storage. One Client uses it at a time.
type Store interface {
	// Load returns every record. The caller does not modify the values.
	Load() (map[string][]byte, error)
	// Commit applies changes atomically and returns once they are durable. A nil value
	// deletes its key. The Store may retain the values.
	Commit(changes map[string][]byte) error
}

// MemoryStore is a Store for tests and load generators. Client.Close writes nothing, so
// closing a Client and opening another on the same MemoryStore is equivalent to a crash.
// The zero value is an empty store.
type MemoryStore struct {
	mutex   sync.Mutex
	records map[string][]byte
}

// Load implements Store.
func (s *MemoryStore) Load() (map[string][]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.records), nil
}

// Commit implements Store.
func (s *MemoryStore) Commit(changes map[string][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		s.records = make(map[string][]byte)
	}
	filestore.ApplyChanges(s.records, changes)
	return nil
}
