// Package mixkey keeps a validator's mix keys and erases the old ones.
//
// The keys form a hash chain: the seed of generation g+1 is a hash of the seed of generation g, and the
// key announced for table epoch g is that of generation g, or a later one if an abandoned chain has used that. The key file holds only the oldest seed that is
// still needed, so a seized machine cannot unwrap packets recorded under earlier keys.
package mixkey

import (
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// graceBlocks is how long after a rotation the previous key still unwraps packets.
const graceBlocks = 3

// maxPublishedLead is how many generations a published key can be above the stored seed: the active, next and pending
// keys follow the previous one. After an abandoned chain those generations exceed the tables' epochs.
const maxPublishedLead = 3

// Seed is the stored position in the chain of keys.
type Seed struct {
	Generation uint32    `json:"generation"`
	Secret     chain.Key `json:"secret"`
}

// GenerateSeed returns a random seed of generation 0.
func GenerateSeed() (seed Seed) {
	_, _ = rand.Read(seed.Secret[:]) // Documented never to return an error.
	return seed
}

// PublicKey returns the public key of the seed's generation.
func (s Seed) PublicKey() chain.Key { return deriveKeyPair(s).Public }

func (s Seed) getNext() Seed {
	return Seed{s.Generation + 1, chain.Key(chain.ComputeHash("mix key ratchet", s.Secret[:]))}
}

type keyPair struct {
	seed Seed
	onion.KeyPair
}

func deriveKeyPair(seed Seed) *keyPair {
	private, public := [][32]byte{chain.ComputeHash("mix key", seed.Secret[:])}, make([][32]byte, 1)
	curve.X25519BaseBatch(public, private)
	return &keyPair{seed, onion.KeyPair{Private: private[0], Public: public[0]}}
}

// Ring holds the keys from the stored generation on. It is not safe for concurrent use.
type Ring struct {
	pairs []*keyPair
	// previous is the key that was active before active, or nil.
	active, previous *keyPair
	// minGeneration is the lowest generation to announce. It exceeds the table epoch only after an abandoned chain.
	minGeneration uint32
	save          func(Seed) error
}

// NewRing returns the ring that starts at seed. save must durably replace the stored seed.
func NewRing(seed Seed, save func(Seed) error) *Ring {
	return &Ring{pairs: []*keyPair{deriveKeyPair(seed)}, save: save}
}

// Update erases the keys that directory has retired, and returns the keys that member id should
// try on a packet, the active one first. blocksIntoEpoch counts from the last rotation.
func (r *Ring) Update(directory *chain.Directory, id chain.ValidatorID, blocksIntoEpoch uint64) ([]onion.KeyPair, error) {
	r.derivePairs(max(directory.Pending.Epoch, r.pairs[0].seed.Generation+maxPublishedLead))
	findKey := func(table chain.MixKeyTable) int {
		public := table.GetKey(directory.Roster, id)
		return slices.IndexFunc(r.pairs, func(pair *keyPair) bool { return pair.Public == public })
	}
	activeIndex, nextIndex := findKey(directory.Active), findKey(directory.Next)
	r.minGeneration = r.pairs[0].seed.Generation + uint32(nextIndex+1)
	r.derivePairs(r.minGeneration)
	if activeIndex < 0 { // The directory is older than the key file: the validator is catching up.
		return nil, nil
	}
	active := r.pairs[activeIndex]
	keys := []onion.KeyPair{active.KeyPair}
	if nextIndex > activeIndex {
		keys = append(keys, r.pairs[nextIndex].KeyPair) // for senders that have seen a later block
	}
	if r.active != active {
		r.active, r.previous = active, r.active
	}
	oldestIndex := activeIndex
	if index := slices.Index(r.pairs, r.previous); index >= 0 && blocksIntoEpoch < graceBlocks {
		keys, oldestIndex = append(keys, r.previous.KeyPair), min(index, activeIndex)
	}
	if oldestIndex == 0 {
		return keys, nil
	}
	oldest := r.pairs[oldestIndex].seed
	if err := r.save(oldest); err != nil {
		return nil, fmt.Errorf("erase mix keys before generation %d: %w", oldest.Generation, err)
	}
	for _, pair := range r.pairs[:oldestIndex] {
		*pair = keyPair{}
	}
	r.pairs = slices.Delete(r.pairs, 0, oldestIndex)
	return keys, nil
}

func (r *Ring) derivePairs(lastGeneration uint32) {
	for last := r.pairs[len(r.pairs)-1]; last.seed.Generation < lastGeneration; {
		last = deriveKeyPair(last.seed.getNext())
		r.pairs = append(r.pairs, last)
	}
}

// GetPublicKey returns the key to announce for a table epoch that Update has reached.
func (r *Ring) GetPublicKey(epoch uint32) (chain.Key, bool) {
	index := int(max(epoch, r.minGeneration)) - int(r.pairs[0].seed.Generation)
	if index < 0 || index >= len(r.pairs) {
		return chain.Key{}, false
	}
	return r.pairs[index].Public, true
}
