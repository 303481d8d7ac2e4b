// Package limits divides a node's file descriptors and memory among its parts, so that none can exhaust them.
package limits

import (
	"fmt"
	"syscall"
)

const (
	maxClientConnections = 65536
	// preferredReservedDescriptors are withheld from clients, up to half of the limit.
	preferredReservedDescriptors = 4096
	maxAdminConnections          = 256
	maxPeerHandshakes            = 1024
	maxDescriptors               = 1 << 20
)

// Descriptors is the most file descriptors that each of their users may hold. Three eighths of those that clients
// may not use remain for the log, the stores' other files and the links to peers.
type Descriptors struct {
	ClientConnections int
	AdminConnections  int
	// PeerHandshakes counts the accepted peer connections that have not identified themselves.
	PeerHandshakes int
	// Streams applies to the inbound and to the outbound streams separately.
	Streams int
	// Tables counts the cached table files of all stores.
	Tables int
}

// GetDescriptors divides the process's RLIMIT_NOFILE.
func GetDescriptors() Descriptors {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		panic(fmt.Sprintf("getrlimit(RLIMIT_NOFILE): %v", err))
	}
	return divideDescriptors(int(min(limit.Cur, maxDescriptors)))
}

func divideDescriptors(limit int) Descriptors {
	clientCount := min(limit-min(limit/2, preferredReservedDescriptors), maxClientConnections)
	share := max((limit-clientCount)/16, 1)
	return Descriptors{
		ClientConnections: clientCount,
		AdminConnections:  min(share, maxAdminConnections),
		PeerHandshakes:    min(share, maxPeerHandshakes),
		Streams:           2 * share,
		Tables:            4 * share,
	}
}
