package transport

import "golang.org/x/sys/unix"

// delayLineSize exceeds a replica's unacknowledged data for one peer.
const delayLineSize = 8 << 20

// reserveDelayLine grows the receive buffer, in which delayed frames wait. The kernel sizes it for the round trip of
// loopback, so the sender would take the frames in flight for congestion. SO_RCVBUF has a far lower cap on many systems.
func reserveDelayLine(descriptor uintptr) {
	for _, size := range []int{delayLineSize, 1} {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, size) // It fails only for a closed socket.
	}
}
