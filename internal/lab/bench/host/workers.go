package host

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/phones"
	"github.com/bilvana/mixledger/internal/lab/process"
)

const (
	workerStopTimeout = 2 * time.Minute
	maxWorkerThreads  = 4
)

// worker supervises one phone process.
type worker struct {
	index   int
	logPath string
	process *process.Process
	input   io.WriteCloser

	mutex    sync.Mutex
	pending  []byte // an incomplete line of output
	progress phones.Progress
}

func (r *run) startWorker(index int) (w *worker, err error) {
	w = &worker{index: index, logPath: filepath.Join(r.getLogDirectory(), fmt.Sprintf("phones-%03d.log", index))}
	command := exec.Command(r.options.Executable, "bench", "worker", r.plan.Directory, //nolint:noctx // Closing its input ends the process.
		"--genesis", r.cluster.GenesisPath, "--index", strconv.Itoa(index),
		"--result", filepath.Join(r.options.OutputDirectory, phones.FormatResultName(index)))
	if r.options.Profile && index == r.host.Workers[0] {
		command.Args = append(command.Args, "--profile", filepath.Join(r.getLogDirectory(), "phones.cpu.pprof"))
	}
	// Spare threads spend a quarter of a worker's CPU time on wake-ups, and frequent garbage collection
	// a tenth (journal/load-generator.md). The environment comes later and takes precedence.
	threadCount := min(maxWorkerThreads, (cmp.Or(len(r.workerCores), runtime.NumCPU())-1)/len(r.host.Workers)+1)
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(threadCount), "GOGC=300"}, os.Environ()...)
	command.Stdout = w
	if w.input, err = command.StdinPipe(); err != nil {
		return nil, err
	}
	w.process, err = process.Start(command, w.logPath, r.workerCores...)
	return w, err
}

// Write receives the process's output and keeps the last line of progress.
func (w *worker) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending = append(w.pending, data...)
	for {
		line, rest, found := bytes.Cut(w.pending, []byte("\n"))
		if !found {
			return len(data), nil
		}
		w.pending = rest
		var progress phones.Progress
		if json.Unmarshal(line, &progress) == nil {
			w.progress = progress
		}
	}
}

func (w *worker) getProgress() phones.Progress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.progress
}

func (w *worker) announceLoadStart(loadStart time.Time) error {
	if err := json.NewEncoder(w.input).Encode(loadStart); err != nil {
		return fmt.Errorf("send the start of the load to phone worker %d: %w", w.index, err)
	}
	return nil
}

// stop waits for the worker to store its result.
func (w *worker) stop() error {
	_ = w.input.Close() // fails only if the process has exited, which Wait reports
	select {
	case <-w.process.Done():
	case <-time.After(workerStopTimeout):
		w.process.Kill()
	}
	if err := w.process.Wait(); err != nil {
		return fmt.Errorf("phone worker %d failed (%w); from %s:\n%s", w.index, err, w.logPath, process.ReadLogExcerpt(w.logPath))
	}
	return nil
}

// stopWorkers ends every worker. Later calls do nothing.
func (r *run) stopWorkers() {
	if r.workersStopped {
		return
	}
	r.workersStopped = true
	var group sync.WaitGroup
	for _, w := range r.workers {
		group.Go(func() { r.reportFailure(w.stop()) })
	}
	group.Wait()
}

// sumPhoneProgress sums the workers' progress. complete is false until every worker has reported.
func (r *run) sumPhoneProgress() (total phones.Progress, complete bool) {
	complete = true
	for _, w := range r.workers {
		progress := w.getProgress()
		total.Add(progress)
		complete = complete && (progress.PhoneCount > 0 || w.index >= r.plan.Scenario.Phones.Count)
	}
	return total, complete
}
