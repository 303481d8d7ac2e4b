package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
)

// Host is the machine on which a node runs. Each nil field selects the operating system; package nodesim sets them all.
type Host struct {
	FileSystem vfs.FS
	// Memory holds the files that outlive the process, but not a reboot.
	Memory *diskproof.Memory
	Clocks clock.HostClocks
	Listen func(address string) (net.Listener, error)
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	// WrapMachine is that of partition.datadir.Options.
	WrapMachine func(replica.StateMachine) replica.StateMachine
	// ShouldDropProbe, unless nil, is called for each received clock probe.
	ShouldDropProbe func() bool
	// ClusterVersion, unless nil, and ClusterVersions are those of view.Holder.
	ClusterVersion  *version.Active
	ClusterVersions version.Range
	// AuditLogger is the argument of audit.New. It defaults to the node's logger.
	AuditLogger *slog.Logger
	// OmitsProcessMetrics keeps the real memory and CPU time out of a simulation's replies.
	OmitsProcessMetrics bool
}

// selectMemory keeps the proofs in the process if the machine has no file system in memory.
func (h Host) selectMemory(logger *slog.Logger) *diskproof.Memory {
	if h.Memory != nil || !errors.Is(diskproof.CheckDirectory(), diskproof.ErrNoMemoryFileSystem) {
		return h.Memory
	}
	logger.Warn("each restart of this process counts as a reboot; set " + diskproof.DirectoryVariable + " to a directory on a tmpfs")
	return &diskproof.Memory{}
}

func (h Host) openListener(ctx context.Context, listenConfig net.ListenConfig, address string) (net.Listener, error) {
	if h.Listen != nil {
		return h.Listen(address)
	}
	return listenConfig.Listen(ctx, selectNetwork(address), address)
}

// selectNetwork restricts an IPv4 address to IPv4. The network "tcp" would bind 0.0.0.0 on IPv6 too.
func selectNetwork(address string) string {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().Is4() {
		return "tcp4"
	}
	return "tcp"
}
