package chain

import (
	"errors"
	"fmt"
	"sync"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// ErrRosterBehind reports a proof that can be verified only after the requested transitions are downloaded.
var ErrRosterBehind = errors.New("block proof is from a later roster epoch")

// maxCachedProofs allows for every validator aggregating its own certificate of one block.
const maxCachedProofs = MaxValidators

// ProofVerifier verifies block proofs and remembers recent ones, so that light clients that share it
// check each certificate once. It is safe for concurrent use.
type ProofVerifier struct {
	genesis *Genesis
	scheme  Scheme

	mutex    sync.Mutex
	verified map[BlockProof]struct{}
}

// NewProofVerifier returns a verifier for the network of genesis.
func NewProofVerifier(genesis *Genesis, scheme Scheme) *ProofVerifier {
	return &ProofVerifier{genesis: genesis, scheme: scheme, verified: make(map[BlockProof]struct{})}
}

func (v *ProofVerifier) verify(proof BlockProof, rosters RosterChain) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if _, found := v.verified[proof]; found {
		return nil
	}
	if err := rosters.VerifyHeader(v.scheme, v.genesis.ID(), proof); err != nil {
		return err
	}
	if len(v.verified) >= maxCachedProofs {
		clear(v.verified)
	}
	v.verified[proof] = struct{}{}
	return nil
}

// LightClient follows the chain from genesis using block proofs and directory chunks from an untrusted source.
type LightClient struct {
	verifier     *ProofVerifier
	header       Header
	rosters      RosterChain
	active, next MixKeyTable
	ahead        *BlockProof // the latest proof that returned ErrRosterBehind
	download     download
	needsUpdate  bool
}

// NewLightClient returns a client at height 0.
func NewLightClient(verifier *ProofVerifier) *LightClient {
	directory := verifier.genesis.Directory()
	return &LightClient{
		verifier: verifier, header: verifier.genesis.Header(),
		rosters: NewRosterChain(verifier.genesis), active: directory.Active, next: directory.Next,
	}
}

// Header returns the highest verified header.
func (c *LightClient) Header() Header { return c.header }

// ListTransitions returns the roster changes since genesis, which an offline verifier needs. The caller
// must not modify the result.
func (c *LightClient) ListTransitions() []Transition { return c.rosters.Transitions }

// GetView returns the routing view of Header. Its keys are stale while GetRequest is urgent.
func (c *LightClient) GetView() View {
	return View{c.rosters.Roster, c.header.Live, c.active, c.header.CutLinks}
}

// Update verifies proof and adopts it if it is higher than Header. A nil result means that proof
// and ListTransitions together certify proof.Header, whatever its height.
func (c *LightClient) Update(proof BlockProof) error {
	switch epoch := proof.Header.RosterEpoch; {
	case proof.Header == c.verifier.genesis.Header():
		return nil
	case epoch > c.rosters.Roster.Epoch:
		c.ahead = &proof
		return ErrRosterBehind
	case epoch < c.rosters.Roster.Epoch:
		return fmt.Errorf("height %d has the retired roster epoch %d", proof.Header.Height, epoch)
	}
	if err := c.verifier.verify(proof, c.rosters); err != nil {
		return err
	}
	if proof.Header.Height > c.header.Height {
		c.ahead = nil
		c.adoptHeader(proof.Header)
	}
	return nil
}

func (c *LightClient) adoptHeader(header Header) {
	c.header = header
	if c.next.Epoch > c.active.Epoch && c.next.Epoch <= header.MixKeyEpoch {
		c.active = c.next
	}
}

// GetRequest returns the directory data that the client needs next.
func (c *LightClient) GetRequest() DirectoryRequest {
	var request DirectoryRequest
	switch epoch := c.header.MixKeyEpoch; {
	case c.ahead != nil:
		request = DirectoryRequest{Object: ObjectID{ObjectTransition, c.rosters.Roster.Epoch}, Urgent: true}
	case c.active.Epoch != epoch:
		request = DirectoryRequest{Object: ObjectID{ObjectMixKeys, epoch}, Urgent: true}
	case c.next.Epoch != epoch+1:
		request = DirectoryRequest{Object: ObjectID{ObjectMixKeys, epoch + 1}}
	}
	if c.download.object == request.Object {
		request.Offset = uint16(len(c.download.prefix))
	}
	return request
}

// AddChunk consumes a chunk of the requested object and ignores any other. It reports whether an object
// was completed, after which the state is worth saving. A forged object is discarded with an error.
func (c *LightClient) AddChunk(chunk DirectoryChunk) (completed bool, err error) {
	if chunk.Object.Kind == ObjectNone || chunk.Object != c.GetRequest().Object {
		return false, nil
	}
	if c.download.object != chunk.Object {
		c.download = download{object: chunk.Object}
	}
	object, complete := c.download.addChunk(chunk)
	switch {
	case !complete:
		return false, nil
	case chunk.Object.Kind == ObjectTransition:
		err = c.AddTransition(object)
	default:
		err = c.addMixKeys(object)
	}
	return err == nil, err
}

// DiscardUnverified forgets the partial download and the proof that awaits it. Call it when their source changes.
func (c *LightClient) DiscardUnverified() { c.ahead, c.download = nil, download{} }

// AddTransition verifies and adopts the encoded Transition that leaves the current roster.
func (c *LightClient) AddTransition(object []byte) error {
	transition, err := wire.Decode(object, ReadTransition)
	if err != nil {
		reader := wire.NewReader(object)
		ReadBlockProof(reader)
		c.needsUpdate = c.needsUpdate || startsUnknownFormat(reader) && c.CheckTransitionPrefix(object) == nil
		return err
	}
	c.rosters, err = c.rosters.Extend(c.verifier.scheme, c.verifier.genesis.ID(), transition)
	if err != nil {
		return err
	}
	c.needsUpdate = false
	c.adoptHeader(transition.Proof.Header)
	if ahead := c.ahead; ahead != nil && ahead.Header.RosterEpoch <= c.rosters.Roster.Epoch {
		c.ahead = nil
		_ = c.Update(*ahead) // A forged proof does not invalidate the transition, and the next beacon replaces it.
	}
	return nil
}

// NeedsUpdate reports whether a certified header ends the current roster with a change into a format that this release
// does not know. Only the header is verified, so a faulty source can cause it until an honest one supplies the change.
func (c *LightClient) NeedsUpdate() bool { return c.needsUpdate }

// CheckTransitionPrefix returns an error unless prefix starts with a certified header that ends the current roster, as
// an argument of AddTransition must.
func (c *LightClient) CheckTransitionPrefix(prefix []byte) error {
	reader, roster := wire.NewReader(prefix), c.rosters.Roster
	proof := ReadBlockProof(reader)
	if err := reader.Err(); err != nil {
		return err
	}
	if proof.Header.RosterEpoch != roster.Epoch+1 {
		return fmt.Errorf("transition leads to roster epoch %d, expected %d", proof.Header.RosterEpoch, roster.Epoch+1)
	}
	return proof.Verify(c.verifier.scheme, c.verifier.genesis.ID(), roster)
}

func (c *LightClient) addMixKeys(object []byte) error {
	table, err := wire.Decode(object, ReadMixKeyTable)
	if err != nil {
		return err
	}
	switch table.Hash() {
	case c.header.MixKeysHash:
		c.active = table
	case c.header.NextMixKeysHash:
		c.next = table
	default:
		return fmt.Errorf("mix key table of epoch %d does not match height %d", table.Epoch, c.header.Height)
	}
	return nil
}

// Append appends the verified state.
func (c *LightClient) Append(buffer []byte) []byte {
	return wire.AppendList(c.next.Append(c.active.Append(c.header.Append(buffer))), c.rosters.Transitions)
}

// RestoreLightClient returns the client whose state Append wrote to trusted storage.
func RestoreLightClient(verifier *ProofVerifier, data []byte) (*LightClient, error) {
	client, reader := NewLightClient(verifier), wire.NewReader(data)
	client.header, client.active, client.next = ReadHeader(reader), ReadMixKeyTable(reader), ReadMixKeyTable(reader)
	client.rosters.Transitions = wire.ReadList(reader, len(data), ReadTransition)
	err := reader.Finish()
	for _, transition := range client.rosters.Transitions {
		if err == nil {
			client.rosters.Roster, err = client.rosters.Roster.ApplyTransition(transition)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("light client state: %w", err)
	}
	if client.rosters.Roster.hash != client.header.RosterHash {
		return nil, errors.New("light client state belongs to another network")
	}
	return client, nil
}
