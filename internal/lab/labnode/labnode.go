// Package labnode runs a validator with the hooks of a test network: an emulated link, a skewed clock, partitions,
// degradations and profiles. `mixledger node` has none of them.
package labnode

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/storage/vfs"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// HooksFile is the name of the stored Hooks in a node directory.
const HooksFile = "hooks.json"

// Hooks are the test settings of one validator.
type Hooks struct {
	// LinkProfile names the netem profile that is emulated below the transport; empty means none.
	LinkProfile      string        `json:"link_profile,omitempty"`
	LinkSeed         uint64        `json:"link_seed,omitempty"`
	ClockSkew        time.Duration `json:"clock_skew_ns,omitempty"`
	DisableScheduler bool          `json:"disable_scheduler,omitempty"` // see node.Environment
	// DatagramCPUTime is spent on each datagram that is sent or received, as by a tunnel on the validator's core.
	DatagramCPUTime time.Duration `json:"datagram_cpu_ns,omitempty"`
	// RecordsActivity samples the process 20 times a second, for GET /activity.
	RecordsActivity bool `json:"records_activity,omitempty"`
}

// Save stores the hooks in a node directory.
func (h Hooks) Save(directory string) error {
	data, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return vfs.ReplaceFileData(filepath.Join(directory, HooksFile), data)
}

// LoadHooks reads what Save stored.
func LoadHooks(directory string) (hooks Hooks, err error) {
	data, err := os.ReadFile(filepath.Join(directory, HooksFile))
	if err == nil {
		err = json.Unmarshal(data, &hooks)
	}
	return hooks, err
}

// Install adds the hooks to environment, and PUT /blocked, PUT /degradations, GET /activity and /debug/pprof to its admin server.
func (h Hooks) Install(environment *node.Environment) (err error) {
	var profile *netem.Profile
	if h.LinkProfile != "" {
		if profile, err = netem.LookupProfile(h.LinkProfile); err != nil {
			return fmt.Errorf("link_profile: %w", err)
		}
	}
	socket := &filteredSocket{datagramCPUTime: h.DatagramCPUTime}
	environment.Listen = func(address string, receive func([]udp.Datagram)) (_ udp.Conn, err error) {
		socket.Conn, err = netem.Listen(address, profile, h.LinkSeed, func(batch []udp.Datagram) {
			socket.consumeCPU(batch)
			receive(socket.degrader.removeLost(socket.removeBlocked(batch), true))
		})
		if err != nil {
			return nil, err
		}
		return socket, nil
	}
	environment.DrawOnionLoss = socket.degrader.drawOnionLoss
	environment.ReadWallClock = func() time.Time { return time.Now().Add(h.ClockSkew) }
	environment.WrapDataDirectory = func(data vfs.FS) vfs.FS { return degradedFS{data, &socket.degrader, &socket.activity} }
	if h.RecordsActivity {
		go socket.activity.run()
	}
	routes := http.NewServeMux()
	routes.HandleFunc("PUT /blocked", socket.handleBlocked)
	routes.HandleFunc("PUT /degradations", socket.degrader.handleDegradations)
	routes.HandleFunc("GET /activity", socket.activity.handleActivity)
	routes.HandleFunc("GET /debug/pprof/", pprof.Index)
	routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	environment.AdminFallback, environment.DisableScheduler = routes, h.DisableScheduler
	return nil
}

// filteredSocket drops all datagrams to and from the blocked addresses, and degrades the others.
type filteredSocket struct {
	udp.Conn
	blocked         atomic.Pointer[map[netip.AddrPort]bool]
	degrader        degrader
	activity        activityRecorder
	datagramCPUTime time.Duration
}

// consumeCPU spins once for each datagram of batch, so that a preemption shortens at most one spin.
func (s *filteredSocket) consumeCPU(batch []udp.Datagram) {
	if s.datagramCPUTime == 0 {
		return
	}
	for range batch {
		for startedAt := time.Now(); time.Since(startedAt) < s.datagramCPUTime; {
			continue
		}
	}
}

func (s *filteredSocket) Send(batch []udp.Datagram) {
	s.consumeCPU(batch)
	var sentBytes int
	for _, datagram := range batch {
		sentBytes += datagram.WireSize()
	}
	s.activity.sentBytes.Add(int64(sentBytes))
	s.degrader.sendBatch(s.Conn, s.removeBlocked(batch))
}

// GetDrops implements udp.DropCounter.
func (s *filteredSocket) GetDrops() map[string]uint64 { return s.Conn.(udp.DropCounter).GetDrops() }

// LimitQueue implements udp.QueueLimiter.
func (s *filteredSocket) LimitQueue(datagramCount int) {
	if limiter, canLimit := s.Conn.(udp.QueueLimiter); canLimit {
		limiter.LimitQueue(datagramCount)
	}
}

func (s *filteredSocket) removeBlocked(batch []udp.Datagram) []udp.Datagram {
	blocked := s.blocked.Load()
	if blocked == nil {
		return batch
	}
	return slices.DeleteFunc(slices.Clone(batch), func(datagram udp.Datagram) bool { return (*blocked)[datagram.Address] })
}

// handleBlocked reads a JSON array of addresses. An empty array heals the partition.
func (s *filteredSocket) handleBlocked(response http.ResponseWriter, request *http.Request) {
	var addresses []netip.AddrPort
	if err := json.NewDecoder(request.Body).Decode(&addresses); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	blocked := make(map[netip.AddrPort]bool)
	for _, address := range addresses {
		blocked[address] = true
	}
	s.blocked.Store(&blocked)
}
