package barrier

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/bilvana/mixledger/internal/lab/process"
)

const (
	maxReportBytes = 1 << 20
	headerTimeout  = 10 * time.Second
)

// Config describes the run that a Server coordinates.
type Config struct {
	// Token must accompany every request, because the plan holds the network's private keys.
	Token     string
	HostNames []string
	// StartupTime is the time from the last host's preparation to genesis.
	StartupTime   time.Duration
	BlockInterval time.Duration
	// PlanDirectory is served to the hosts. ResultDirectory receives one directory for each host.
	PlanDirectory, ResultDirectory string
}

// Server is the barrier's HTTP server.
type Server struct {
	config      Config
	planArchive []byte
	server      *http.Server

	mutex sync.Mutex
	state *state
}

// Listen waits for the coordinator of an earlier run to release address.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	for deadline := time.Now().Add(prepareTimeout); ; {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
		isWaiting := errors.Is(err, syscall.EADDRINUSE) && time.Now().Before(deadline)
		if !isWaiting || !process.SleepUntil(ctx, time.Now().Add(reportInterval)) {
			return listener, err
		}
	}
}

// Serve serves on listener until Close.
func Serve(listener net.Listener, config Config) (*Server, error) {
	archive, err := packDirectory(config.PlanDirectory)
	if err != nil {
		return nil, err
	}
	s := &Server{config: config, planArchive: archive, state: newState(config, time.Now())}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /plan/{host}", s.deferToNextRun(s.authorize(s.handlePlan)))
	routes.HandleFunc("PUT /report/{host}", s.authorize(s.handleReport))
	routes.HandleFunc("PUT /result/{host}", s.authorize(s.handleResult))
	s.server = &http.Server{Handler: routes, ReadHeaderTimeout: headerTimeout}
	go func() { _ = s.server.Serve(listener) }() // returns after Close
	return s, nil
}

// Close stops the server once the running requests are answered.
func (s *Server) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), headerTimeout)
	defer cancel()
	return s.server.Shutdown(ctx)
}

func (s *Server) authorize(handle func(w http.ResponseWriter, body io.Reader, hostName string) error) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		hostName := request.PathValue("host")
		// The set of keys of s.state.hosts never changes.
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(s.config.Token)) != 1 || s.state.hosts[hostName] == nil {
			http.Error(w, "the coordinator has another secret, scenario or host list", http.StatusForbidden)
		} else if err := handle(w, request.Body, hostName); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}
}

// deferToNextRun answers a host that joins after the genesis decision, whatever its token. Every host of this run
// has the plan by then, so that one is of the next run, and must wait for its own coordinator.
func (s *Server) deferToNextRun(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		s.mutex.Lock()
		decision := s.state.decision
		s.mutex.Unlock()
		if decision.Stop || !decision.Genesis.IsZero() {
			http.Error(w, "the coordinator is still in an earlier run", http.StatusServiceUnavailable)
			return
		}
		handle(w, request)
	}
}

func (s *Server) handlePlan(w http.ResponseWriter, _ io.Reader, _ string) error {
	_, err := w.Write(s.planArchive)
	return err
}

func (s *Server) handleReport(w http.ResponseWriter, body io.Reader, hostName string) error {
	var report Report
	if err := json.NewDecoder(io.LimitReader(body, maxReportBytes)).Decode(&report); err != nil {
		return err
	}
	report.Name = hostName
	s.mutex.Lock()
	decision := s.state.applyReport(report, time.Now())
	s.mutex.Unlock()
	return json.NewEncoder(w).Encode(decision)
}

func (s *Server) handleResult(_ http.ResponseWriter, body io.Reader, hostName string) error {
	archive, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	if err := unpackDirectory(filepath.Join(s.config.ResultDirectory, hostName), archive); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.hosts[hostName].uploaded = true
	return nil
}

// WaitForResults returns once every host has delivered its result or is lost, or ctx is done.
func (s *Server) WaitForResults(ctx context.Context) {
	for {
		s.mutex.Lock()
		pending := s.state.listPendingUploads(time.Now())
		s.mutex.Unlock()
		if len(pending) == 0 || !process.SleepUntil(ctx, time.Now().Add(reportInterval/5)) {
			return
		}
	}
}
