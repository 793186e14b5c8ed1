package node

import (
	"math"
	"path/filepath"
	"sync"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/chain"
)

// DescriptorEpoch is the roster epoch for which a lookup returns the validator's own encoded descriptor. That is how
// the keys of a candidate reach the member that proposes it.
const DescriptorEpoch = math.MaxUint32

// LoadDescriptor reads the descriptor in a node directory.
func LoadDescriptor(directory string) (descriptor chain.Member, err error) {
	data, err := textfile.ReadFile(filepath.Join(directory, DescriptorFile), textfile.MaxSettingsSize)
	if err == nil {
		err = textfile.DecodeJSON(data, &descriptor)
	}
	return descriptor, err
}

// createLookupReader returns the function that answers lookups. After an error its result is empty, and the caller
// asks another validator.
func (n *Node) createLookupReader() func(epoch uint32) []byte {
	getDescriptor := sync.OnceValue(func() []byte {
		if descriptor, err := LoadDescriptor(n.directory); err == nil {
			return descriptor.Append(nil)
		}
		return nil
	})
	return func(epoch uint32) []byte {
		switch epoch {
		case DescriptorEpoch:
			return getDescriptor()
		case presenceEpoch:
			return append(derivePresenceToken(n.genesis.ID(), n.transport.linkKey), byte(n.getPresenceState()))
		}
		transition, _ := n.ReadTransition(epoch)
		return transition
	}
}
