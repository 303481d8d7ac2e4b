package server

import (
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/operation"
)

const testTimeout = time.Minute

// newTestOptions describes node west/1 of three sites with two nodes each and four partitions.
func newTestOptions() Options {
	cluster := &config.Cluster{Name: "test", PartitionCount: 4}
	for _, site := range []string{"east", "west", "north"} {
		cluster.Sites = append(cluster.Sites, config.Site{Name: site, Weight: 1})
		for index := range 2 {
			cluster.Nodes = append(cluster.Nodes, config.Node{
				Name: fmt.Sprintf("%s/%d", site, index), Site: site, ClientAddress: fmt.Sprintf("127.0.0.1:%d", 7000+len(cluster.Nodes)),
			})
		}
	}
	partitions := placement.New(cluster)
	return Options{
		RequestTimeout: time.Hour,
		WatchTimeout:   time.Hour,
		MaxOrderWait:   time.Hour,
		PubSub:         pubsub.New(nil, nil),
		Backend:        newMemoryBackend(), Cluster: cluster, Placement: partitions, Self: 3, Logger: slog.New(slog.DiscardHandler),
	}
}

type testServer struct {
	*Server
	t       testing.TB
	address string
}

func startServer(t testing.TB, options Options) *testServer {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := New(options)
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		if closeErr, serveErr := server.Close(), <-served; closeErr != nil || serveErr != nil {
			t.Errorf("Close returned %v and Serve returned %v", closeErr, serveErr)
		}
		if count := server.memory.usedBytes.Load(); count != 0 {
			t.Errorf("usedBytes is %d after Close, expected 0", count)
		}
	})
	return &testServer{server, t, listener.Addr().String()}
}

func startServerWithBackend(t testing.TB, backend Backend) *testServer {
	t.Helper()
	options := newTestOptions()
	options.Backend = backend
	return startServer(t, options)
}

type testClient struct {
	t       testing.TB
	socket  *net.TCPConn
	replies *resp.ReplyReader
}

func (s *testServer) connectClient() *testClient {
	s.t.Helper()
	socket, err := net.Dial("tcp", s.address)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	return &testClient{s.t, socket.(*net.TCPConn), resp.NewReplyReader(socket)}
}

// encodeCommands encodes lines of space-separated arguments.
func encodeCommands(lines ...string) []byte {
	var requests []byte
	for _, line := range lines {
		requests = resp.AppendRequest(requests, strings.Split(line, " ")...)
	}
	return requests
}

func (c *testClient) sendBytes(data []byte) {
	c.t.Helper()
	if _, err := c.socket.Write(data); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testClient) sendCommands(lines ...string) {
	c.t.Helper()
	c.sendBytes(encodeCommands(lines...))
}

func formatValue(value resp.Value) string {
	switch value.Type {
	case resp.TypeNull:
		return "nil"
	case resp.TypeInteger:
		return strconv.FormatInt(value.Integer, 10)
	case resp.TypeArray, resp.TypeSet, resp.TypeMap:
		var elements []string
		for _, element := range value.Elements {
			elements = append(elements, formatValue(element))
		}
		return "[" + strings.Join(elements, " ") + "]"
	default:
		return string(value.Text)
	}
}

func (c *testClient) readReply() string {
	c.t.Helper()
	value, err := c.replies.ReadValue()
	if err != nil {
		c.t.Fatal(err)
	}
	return formatValue(value)
}

// expectReplies reads one reply for each pattern, in which "..." matches any text.
func (c *testClient) expectReplies(patterns ...string) {
	c.t.Helper()
	for index, pattern := range patterns {
		if actual := c.readReply(); !matchPattern(pattern, actual) {
			c.t.Fatalf("reply %d is %.300q, expected %.300q", index, actual, pattern)
		}
	}
}

func matchPattern(pattern, text string) bool {
	prefix, patternRest, hasWildcard := strings.Cut(pattern, "...")
	if !hasWildcard || !strings.HasPrefix(text, prefix) {
		return pattern == text
	}
	for offset := len(prefix); offset <= len(text); offset++ {
		if matchPattern(patternRest, text[offset:]) {
			return true
		}
	}
	return false
}

// runScript pipelines lines of the form "command => reply pattern" and checks the replies.
func (c *testClient) runScript(lines ...string) {
	c.t.Helper()
	var commands, patterns []string
	for _, line := range lines {
		request, pattern, _ := strings.Cut(line, " => ")
		commands, patterns = append(commands, request), append(patterns, pattern)
	}
	c.sendCommands(commands...)
	c.expectReplies(patterns...)
}

func (c *testClient) expectClosed() {
	c.t.Helper()
	if reply, err := c.replies.ReadEncoded(); err == nil || strings.Contains(err.Error(), "timeout") {
		c.t.Fatalf("read %q with error %v, expected a closed connection", reply, err)
	}
}

// waitUntil has a longer timeout than testutil.WaitUntil, since the race detector slows the tests with large replies.
func waitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// startServerWithMaxWait returns a server that refuses a request which is not submitted within maxWait of its arrival.
func startServerWithMaxWait(t testing.TB, backend Backend, maxWait time.Duration) *testServer {
	t.Helper()
	options := newTestOptions()
	options.Backend, options.RequestTimeout = backend, operation.MinExecutionTime+maxWait
	options.WatchTimeout = 0 // the default
	return startServer(t, options)
}
