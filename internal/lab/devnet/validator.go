package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/lab/labnode"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node"
)

const (
	stopTimeout      = 10 * time.Second
	maxResponseBytes = 64 << 20
)

// adminClient ignores proxy settings, since admin servers are on loopback.
var adminClient = &http.Client{Transport: &http.Transport{}}

// Validator supervises one `mixledger node` process. Its methods are safe for concurrent use.
type Validator struct {
	Index        int
	Layer        int
	Directory    string
	LogPath      string
	APIAddress   string
	AdminAddress string

	executable  string
	threadCount int
	cores       []int // empty unless it is pinned

	mutex       sync.Mutex
	process     *process.Process // nil unless the validator should be running
	pastCPUTime time.Duration    // of earlier processes
}

// GetDataDirectory returns the directory of the validator's blocks, snapshots and signing state.
func (v *Validator) GetDataDirectory() string { return filepath.Join(v.Directory, node.DataDirectory) }

// WipeData empties the data directory of a validator that is not running.
func (v *Validator) WipeData() error {
	return errors.Join(os.RemoveAll(v.GetDataDirectory()), os.Mkdir(v.GetDataDirectory(), 0o700))
}

// EraseHistory deletes the validator's share of the old blocks. The validator may be running.
func (v *Validator) EraseHistory() error {
	paths, err := filepath.Glob(filepath.Join(v.GetDataDirectory(), node.HistoryDirectory, "*"))
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// Start starts the process unless it is running.
func (v *Validator) Start() (err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process != nil && !v.process.HasExited() {
		return nil
	}
	v.releaseProcess()
	arguments := []string{"node", v.Directory}
	if _, err := os.Stat(filepath.Join(v.Directory, labnode.HooksFile)); err == nil {
		arguments = append([]string{"bench"}, arguments...)
	}
	command := exec.Command(v.executable, arguments...) //nolint:noctx // Stop and Kill end the process.
	// A GOMAXPROCS in the environment comes later and takes precedence.
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(v.threadCount), "MIXLEDGER_ALLOW_VOLATILE_STORAGE=true"}, os.Environ()...)
	v.process, err = process.Start(command, v.LogPath, v.cores...)
	return err
}

// Pin confines the validator to core from its next start on.
func (v *Validator) Pin(core int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.cores, v.threadCount = []int{core}, 1
}

// Kill ends the process with SIGKILL.
func (v *Validator) Kill() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process != nil {
		v.process.Kill()
		v.releaseProcess()
	}
}

// Stop shuts the process down, and kills it if that takes too long.
func (v *Validator) Stop() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process != nil {
		_ = v.process.SetPaused(false) // Stop kills a process that stays paused
		v.process.Stop(stopTimeout)
		v.releaseProcess()
	}
}

func (v *Validator) releaseProcess() {
	if v.process != nil {
		v.pastCPUTime += v.process.ReadUsage().CPUTime
		v.process = nil
	}
}

// SetPaused stops or continues the process, if there is one.
func (v *Validator) SetPaused(paused bool) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process == nil {
		return nil
	}
	return v.process.SetPaused(paused)
}

// TakeCrash returns an error with an excerpt of the log if the process has exited by itself. It
// reports each exit once.
func (v *Validator) TakeCrash() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process == nil || !v.process.HasExited() {
		return nil
	}
	exit := fmt.Sprint(v.process.Wait())
	v.releaseProcess()
	return fmt.Errorf("%s exited by itself (%s); from %s:\n%s", FormatName(v.Index), exit, v.LogPath, process.ReadLogExcerpt(v.LogPath))
}

// ReadUsage returns the resource use of the process, with the CPU time of earlier ones added.
func (v *Validator) ReadUsage() (usage process.Usage) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process != nil {
		usage = v.process.ReadUsage()
	}
	usage.CPUTime += v.pastCPUTime
	return usage
}

// FetchStatus returns the validator's status, decoded and as it was sent.
func (v *Validator) FetchStatus(ctx context.Context) (status node.Status, body []byte, err error) {
	if body, err = v.callAdmin(ctx, http.MethodGet, "/status", nil); err != nil {
		return status, nil, err
	}
	return status, body, json.Unmarshal(body, &status)
}

// SetBlocked makes the process drop all datagrams to and from the given validator addresses.
func (v *Validator) SetBlocked(ctx context.Context, addresses []netip.AddrPort) error {
	body, err := json.Marshal(append([]netip.AddrPort{}, addresses...))
	if err == nil {
		_, err = v.callAdmin(ctx, http.MethodPut, "/blocked", body)
	}
	return err
}

// SetDegradations replaces the faults with which the process runs.
func (v *Validator) SetDegradations(ctx context.Context, degradations []labnode.Degradation) error {
	body, err := json.Marshal(degradations)
	if err == nil {
		_, err = v.callAdmin(ctx, http.MethodPut, "/degradations", body)
	}
	return err
}

// FetchProfile returns a pprof profile, such as "heap" or "profile?seconds=30".
func (v *Validator) FetchProfile(ctx context.Context, name string) ([]byte, error) {
	return v.callAdmin(ctx, http.MethodGet, "/debug/pprof/"+name, nil)
}

// FetchActivity returns the samples of the running process, if its hooks record them.
func (v *Validator) FetchActivity(ctx context.Context) (samples []labnode.ActivitySample, err error) {
	data, err := v.callAdmin(ctx, http.MethodGet, "/activity", nil)
	if err == nil {
		err = json.Unmarshal(data, &samples)
	}
	return samples, err
}

func (v *Validator) callAdmin(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+v.AdminAddress+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %s %s: %s: %s", FormatName(v.Index), method, path, response.Status, bytes.TrimSpace(data))
	}
	return data, err
}
