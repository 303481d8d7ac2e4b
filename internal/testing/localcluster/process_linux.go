package localcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// setParentDeathSignal has the kernel kill the child when the thread that started it exits.
func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// isProcessStopped reports whether every thread of a child process is stopped. WNOWAIT leaves the state waitable.
func isProcessStopped(processID int) bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, processID, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0
}
