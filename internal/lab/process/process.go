// Package process runs child processes that end with their parent, and reads their resource use.
package process

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"
)

// Process is a started child process.
type Process struct {
	command *exec.Cmd
	done    chan struct{}
	exitErr error // written before done is closed
}

// Start runs command in its own process group, so that Ctrl-C reaches only the parent. Standard
// error, and standard output unless command redirects it, are appended to logPath. On Linux the
// kernel kills the child if the parent dies. The child is confined to cores, if there are any.
func Start(command *exec.Cmd, logPath string, cores ...int) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open log: %w", err)
	}
	defer func() { _ = logFile.Close() }()
	command.Stderr = logFile
	if command.Stdout == nil {
		command.Stdout = logFile
	}
	command.SysProcAttr = buildAttributes()
	if len(cores) == 0 {
		err = command.Start()
	} else {
		err = runOnCores(cores, command.Start)
	}
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	p := &Process{command: command, done: make(chan struct{})}
	go func() {
		p.exitErr = command.Wait()
		close(p.done)
	}()
	return p, nil
}

// GetID returns the operating system's process ID.
func (p *Process) GetID() int { return p.command.Process.Pid }

// Done is closed when the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// HasExited reports whether Done is closed.
func (p *Process) HasExited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// Wait returns the result of exec.Cmd.Wait once the process has exited.
func (p *Process) Wait() error {
	<-p.done
	return p.exitErr
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	_ = p.command.Process.Kill() // fails only if the process has already exited
	<-p.done
}

// Stop interrupts the process, and kills it if it has not exited after timeout.
func (p *Process) Stop(timeout time.Duration) {
	if p.command.Process.Signal(os.Interrupt) == nil {
		select {
		case <-p.done:
		case <-time.After(timeout):
		}
	}
	p.Kill()
}

// SetPaused sends SIGSTOP or SIGCONT. On Linux it returns once the process has stopped. It does nothing to a process
// that has exited.
func (p *Process) SetPaused(paused bool) error {
	err := signalPause(p.command.Process, paused)
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	} else if err != nil || !paused {
		return err
	}
	return waitUntilStopped(p.GetID())
}

// Usage is a process's resource use since it started.
type Usage struct {
	CPUTime           time.Duration
	ResidentBytes     uint64
	PeakResidentBytes uint64
}

// ReadUsage returns the current resource use. For a running process it requires Linux, and is zero
// elsewhere. After the exit only CPUTime is set.
func (p *Process) ReadUsage() Usage {
	if p.HasExited() {
		state := p.command.ProcessState
		return Usage{CPUTime: state.UserTime() + state.SystemTime()}
	}
	return readUsage(p.command.Process.Pid)
}

// ReadOwnUsage is ReadUsage for the calling process.
func ReadOwnUsage() Usage { return readUsage(os.Getpid()) }

// ReadLogExcerpt returns the part of a log that best explains an exit: the start of the last Go
// panic if there is one, or else the last lines.
func ReadLogExcerpt(logPath string) string {
	const maxBytes, maxLines = 1 << 20, 14
	file, err := os.Open(logPath)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-maxBytes, io.SeekEnd) // fails for a shorter file, which is then read whole
	data, err := io.ReadAll(io.LimitReader(file, maxBytes))
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(data), []byte("\n"))
	first := max(len(lines)-maxLines, 0)
	for i, line := range lines {
		if bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) {
			first = i
		}
	}
	return "    " + string(bytes.Join(lines[first:min(first+maxLines, len(lines))], []byte("\n    ")))
}
