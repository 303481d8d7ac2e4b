package transport

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/testutil"
	"github.com/vurelia/onetrip/internal/transport/transporttest"
)

// The test can fail only where the system's default is another algorithm, such as BBR.
func TestBothEndsOfAPeerConnectionUseLossBasedCongestionControl(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer func() { _ = listener.Close() }()
	cluster := transporttest.NewConfig(3, 1)
	cluster.Nodes[1].PeerAddress = listener.Addr().String()
	dialed, err := New(Options{Cluster: cluster}).options.Dial(t.Context(), 1)
	testutil.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testutil.RequireNoError(t, err)
	for end, connection := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		socket, err := connection.(*net.TCPConn).SyscallConn()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) {
			algorithm, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			if algorithm = strings.TrimRight(algorithm, "\x00"); algorithm != "cubic" && algorithm != "reno" {
				t.Errorf("the %s end uses %q (error: %v); expected cubic or reno", end, algorithm, err)
			}
		}))
		testutil.RequireNoError(t, connection.Close())
	}
}
