package localcluster

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
)

// process is a child process that the kernel kills when the supervisor exits.
type process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped and command.ProcessState is set.
	exited chan struct{}
	// isExitRequested is set before the supervisor sends SIGTERM or SIGKILL.
	isExitRequested atomic.Bool
}

// startProcess starts command, and calls onFailure if it exits without the supervisor's request.
func startProcess(command *exec.Cmd, onFailure func(*os.ProcessState)) (*process, error) {
	// In its own process group, the child does not receive the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	setParentDeathSignal(command.SysProcAttr)
	p := &process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Pdeathsig is sent when the parent thread exits, so this thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err != nil {
			return
		}
		_ = command.Wait() // ProcessState holds the result.
		if !p.isExitRequested.Load() {
			onFailure(command.ProcessState)
		}
		close(p.exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) isPaused() bool { return !p.hasExited() && isProcessStopped(p.command.Process.Pid) }

// sendSignal signals the process. It does nothing if the process has exited.
func (p *process) sendSignal(signal syscall.Signal) error {
	if signal == syscall.SIGTERM || signal == syscall.SIGKILL {
		p.isExitRequested.Store(true)
	}
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) waitForExit(ctx context.Context) error {
	select {
	case <-p.exited:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
