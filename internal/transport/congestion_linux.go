package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Links use BBR, because a loss-based algorithm cannot carry the full load at a packet loss of 0.1%.
// See journal/congestion-control.md.

func setCongestionControl(descriptor uintptr, algorithm string) {
	_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) // A kernel without it keeps its default.
}

func isUsingBBR(descriptor uintptr) bool {
	algorithm, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return err == nil && algorithm == "bbr"
}

func selectCongestionControl(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) { setCongestionControl(descriptor, "bbr") })
}

// restartCongestionControl resets the state of BBR, and keeps the window. Once that state is 10 s old, BBR cuts
// the window to four packets to measure the round trip, which stalls the link for two round trips.
func restartCongestionControl(descriptor uintptr) {
	if isUsingBBR(descriptor) {
		setCongestionControl(descriptor, "reno")
		setCongestionControl(descriptor, "bbr")
	}
}

// getUnsentSize returns the bytes in a socket that TCP has not transmitted yet, or 0 if it is not connected.
func getUnsentSize(descriptor uintptr) int {
	size, _ := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQNSD)
	return int(size)
}
