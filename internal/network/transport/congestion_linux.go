package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Links use BBR, because a loss-based algorithm cannot carry the full load at a packet loss of 0.1%.
// See journal/design/congestion-control.md.

func setCongestionControl(descriptor uintptr, algorithm string) {
	_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) // A kernel without it keeps its default.
}

func isUsingBBR(descriptor uintptr) bool {
	algorithm, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return err == nil && algorithm == "bbr"
}

// isBBRMissing reports whether listener, from NewListenConfig, uses another algorithm.
func isBBRMissing(listener net.Listener) (isMissing bool) {
	if tcpListener, isTCP := listener.(*net.TCPListener); isTCP {
		if socket, err := tcpListener.SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) { isMissing = !isUsingBBR(descriptor) }) // It fails only after Close.
		}
	}
	return isMissing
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

// readSocketState returns the zero value for a socket that is not connected.
func readSocketState(descriptor uintptr) socketState {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return socketState{}
	}
	// The counters of TCP_INFO would overstate this for good after a packet that the local queue dropped.
	queuedSize, _ := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
	return socketState{
		unsentSize:         int(info.Notsent_bytes),
		unacknowledgedSize: max(int(queuedSize)-int(info.Notsent_bytes), 0),
		retransmittedSize:  int64(info.Bytes_retrans),
		roundTrip:          time.Duration(info.Rtt) * time.Microsecond,
	}
}
