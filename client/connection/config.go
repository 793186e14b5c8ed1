package connection

import (
	"cmp"
	"crypto/rand"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
	"github.com/bilvana/mixledger/internal/transport/resolver"
)

// DefaultPrepareTime is the default of Config.PrepareTime.
const DefaultPrepareTime = 80 * time.Millisecond

// maxSharedProofs allows for several certificates of each recent header.
const maxSharedProofs = 64

// ErrInvalidDirectory reports a Config.Directory that Wallet.SaveDirectory did not receive for this network.
var ErrInvalidDirectory = errors.New("stored directory is invalid")

// Wallet is the source of requests. Except for AwaitsHeader, its methods are called with no lock held, from any
// goroutine, and may block. Neither their duration nor their results change what the Connection sends or when.
type Wallet interface {
	// StageRequest is called once before each BuildRequest, at least a tenth of a slot before the packet leaves
	// unless the session is new. It is the time for slow work, such as signing and storing what is queued.
	StageRequest()
	// BuildRequest is called once for each payload packet, Config.PrepareTime before it leaves at sendAt. The packet
	// holds the request of the last call of submit before sendAt, and is otherwise cover. number is not 0.
	BuildRequest(sendAt time.Time, submit func(number uint64, request []byte))
	// HandleAcknowledgement is called when an entry has acknowledged the packet with a request.
	HandleAcknowledgement(number uint64)
	// HandleAnswer receives the exit's unverified answer to a request. An error is only counted.
	HandleAnswer(number uint64, answer []byte) error
	// AwaitsHeader reports whether HandleHeader is needed. It must neither block nor call the Connection.
	AwaitsHeader() bool
	// HandleHeader is called when FindHeader has a new header, and when the first session starts. An error is only counted.
	HandleHeader() error
	// SaveDirectory receives the next Config.Directory.
	SaveDirectory(state []byte)
	// HandleFork is called once if a certified header from the network contradicts a known one.
	HandleFork(contradiction error)
}

// Network is what the connections to one network share, so that each public certificate is verified once.
type Network struct {
	Genesis    *chain.Genesis
	Resolver   *resolver.Cache
	verifier   *chain.ProofVerifier
	suspicions *suspicion.Verifier
	// handlers admits one timer or handshake response for each thread. Otherwise a shortage of CPU time puts a goroutine
	// that receives for many Connections behind all their timers, every entry seems silent, and the handshakes prolong
	// the shortage (journal/cpu-shortage.md).
	handlers semaphore

	mutex  sync.Mutex
	proofs map[chain.BlockProof]*chain.BlockProof
}

// shareProof returns a copy of a verified proof, which the caller must not modify. Connections get the same one while it
// is recent, since their own copies would be a fifth of their memory.
func (n *Network) shareProof(proof chain.BlockProof) *chain.BlockProof {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	shared := n.proofs[proof]
	if shared == nil {
		if n.proofs == nil || len(n.proofs) == maxSharedProofs {
			n.proofs = make(map[chain.BlockProof]*chain.BlockProof)
		}
		shared = new(proof)
		n.proofs[proof] = shared
	}
	return shared
}

// NewNetwork returns a Network that resolves names with the system's resolver.
func NewNetwork(genesis *chain.Genesis, scheme chain.Scheme) *Network {
	return &Network{
		Genesis:    genesis,
		Resolver:   resolver.NewCache(resolver.LookUp),
		verifier:   chain.NewProofVerifier(genesis, scheme),
		suspicions: &suspicion.Verifier{ChainID: genesis.ID(), Scheme: scheme},
		handlers:   make(semaphore, runtime.GOMAXPROCS(0)),
	}
}

// Config holds the arguments of New. Network, DeviceKey and Token are required.
type Config struct {
	Network   *Network
	DeviceKey [32]byte
	Token     []byte
	// GuardKey is the secret of the account that orders the exits for RouteToGuard.
	GuardKey [32]byte
	// Directory is the last argument of Wallet.SaveDirectory, or nil to start from genesis.
	Directory []byte
	// Rosters is nil or a list of the chain.Transition values since genesis. New verifies those that Directory lacks.
	// The Connection contacts only the members of its latest verified roster.
	Rosters []byte
	// Listen defaults to a UDP socket, and then ListenFallback defaults to WebSocket. Only those defaults hide
	// the wallet's work from the times of datagrams.
	Listen, ListenFallback ListenFunc
	// PrepareTime is how long before a payload packet leaves Wallet.BuildRequest is called.
	PrepareTime time.Duration
	// TimingSeed determines the jitter of leads and probes, and never routes or keys. Zero selects a random one.
	TimingSeed [32]byte
	// OnPacketReport, if not nil, gets each slotted payload packet two slots after it has left, or at Close. It must
	// neither block nor call the Connection.
	OnPacketReport func(PacketReport)
}

func (c *Config) applyDefaults() {
	c.PrepareTime = min(cmp.Or(c.PrepareTime, DefaultPrepareTime), c.Network.Genesis.Parameters.BlockInterval/5)
	if c.TimingSeed == [32]byte{} {
		_, _ = rand.Read(c.TimingSeed[:]) // Never fails.
	}
}
