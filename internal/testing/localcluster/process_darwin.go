package localcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// processStateStopped is SSTOP of sys/proc.h.
const processStateStopped = 4

// setParentDeathSignal does nothing. macOS has no such signal, so nodes outlive a supervisor that gets SIGKILL.
func setParentDeathSignal(*syscall.SysProcAttr) {}

func isProcessStopped(processID int) bool {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", processID)
	return err == nil && info.Proc.P_stat == processStateStopped
}
