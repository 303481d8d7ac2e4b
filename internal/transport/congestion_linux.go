package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// selectCongestionControl gives a socket CUBIC if the process may use it, and else Reno, which every process may.
// BBR, the default of some systems, cuts its window to four packets every 10 s. That stalls a link for two
// round trips, and with it the receiver's writes. See journal/congestion-control.md.
func selectCongestionControl(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		for _, algorithm := range []string{"cubic", "reno"} {
			if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil {
				return
			}
		}
	})
}
