package transport

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testutil"
	"github.com/vurelia/onetrip/internal/transport/transporttest"
)

func TestBothEndsOfAPeerConnectionUseBBRAcrossRestarts(t *testing.T) {
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !strings.Contains(string(allowed), "bbr") {
		t.Skip("the kernel does not offer BBR")
	}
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
			if restartCongestionControl(descriptor); !isUsingBBR(descriptor) {
				t.Errorf("the %s end does not use BBR", end)
			}
			setCongestionControl(descriptor, "reno")
			if restartCongestionControl(descriptor); isUsingBBR(descriptor) {
				t.Errorf("a restart changed the algorithm of the %s end", end)
			}
		}))
		testutil.RequireNoError(t, connection.Close())
	}
}
