package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// fakeConnection records the address that was dialed.
type fakeConnection struct {
	net.Conn
	address string
}

// dialFakeAddress connects to any IPv4 address but 192.0.2.9, which refuses. An IPv6 address never answers.
func dialFakeAddress(ctx context.Context, _, address string) (net.Conn, error) {
	switch {
	case strings.HasPrefix(address, "["):
		<-ctx.Done()
		return nil, ctx.Err()
	case strings.HasPrefix(address, "192.0.2.9:"):
		return nil, syscall.ECONNREFUSED
	}
	return fakeConnection{address: address}, nil
}

func TestDialUsesLatestAvailableLookup(t *testing.T) {
	steps := []struct {
		name      string
		delay     time.Duration
		addresses []string
		err       error
		expected  string
	}{
		{"first slow lookup", 5 * time.Second, []string{"192.0.2.1"}, nil, "has not answered yet"},
		{"second slow lookup", 5 * time.Second, []string{"192.0.2.2"}, nil, "192.0.2.1:7100"},
		{"failed resolver", 0, nil, &net.DNSError{Err: "server misbehaving", IsTemporary: true}, "192.0.2.2:7100"},
		{"fast lookup", 10 * time.Millisecond, []string{"192.0.2.3"}, nil, "192.0.2.3:7100"},
		{"several addresses", 0, []string{"2001:db8::1", "192.0.2.9", "192.0.2.4"}, nil, "192.0.2.4:7100"},
		{"no usable address", 0, []string{"192.0.2.9", "2001:db8::1"}, nil, "connection refused"},
		{"deleted name", 0, nil, &net.DNSError{Err: "no such host", IsNotFound: true}, "no such host"},
	}
	synctest.Test(t, func(t *testing.T) {
		cache := nameCache{dialIP: dialFakeAddress}
		for _, step := range steps {
			cache.lookUpHost = func(ctx context.Context, _ string) ([]string, error) {
				return step.addresses, cmp.Or(timer.SleepFor(ctx, step.delay), step.err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
			if actual := fmt.Sprint(cache.dialAddress(ctx, "tcp", "tokyo.test:7100")); !strings.Contains(actual, step.expected) {
				t.Errorf("%s: dialAddress returned %s, expected %q", step.name, actual, step.expected)
			}
			cancel()
			time.Sleep(step.delay)
			synctest.Wait()
		}
	})
}

func TestFirstStreamToUnconnectedNodeWaitsForNoLookup(t *testing.T) {
	network := transporttest.NewNetwork(t, 2, 1, 0)
	ip, port, err := net.SplitHostPort(network.Cluster.Nodes[1].PeerAddress)
	testutil.RequireNoError(t, err)
	network.Cluster.Nodes[1].PeerAddress = net.JoinHostPort("milan.test", port)
	dialer, acceptor := newTestNode(network, 0), newTestNode(network, 1)
	var isResolverBlocked atomic.Bool
	for index, node := range []*testNode{dialer, acceptor} {
		node.names.lookUpHost = func(context.Context, string) ([]string, error) {
			if isResolverBlocked.Load() {
				<-t.Context().Done()
			}
			return []string{ip}, nil
		}
		node.Reconfigure(network.Cluster, nil)
		node.startServing(t, network.Listeners[index])
	}
	testutil.WaitUntil(t, "the name is prefetched", func() bool {
		_, hasAnswer := dialer.names.answers.Load("milan.test")
		return hasAnswer
	})
	isResolverBlocked.Store(true)
	stream, err := dialer.OpenStream(t.Context(), 1)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(stream.Close(), testutil.ReceiveValue(t, acceptor.streams).Close()))
}
