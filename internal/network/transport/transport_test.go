package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// testNode is node 0 or node 1 of a two-site network.
type testNode struct {
	*Transport
	peer     config.NodeID
	payloads chan []byte
	changes  chan bool
	streams  chan net.Conn
}

func newTestNode(network *transporttest.Network, self config.NodeID) *testNode {
	node := &testNode{peer: 1 - self, payloads: make(chan []byte, 16), changes: make(chan bool, 64), streams: make(chan net.Conn, 4)}
	node.Transport = New(Options{
		Cluster: network.Cluster, Self: self, Peers: []config.NodeID{node.peer},
		Injector: network.Injectors[self], Logger: slog.New(slog.DiscardHandler),
	})
	node.Handle(ChannelReplica, func(_ config.NodeID, payload []byte) {
		select {
		case node.payloads <- payload:
		case <-node.ctx.Done():
		}
	})
	node.HandleConnectionChange(func(_ config.NodeID, isConnected bool) { node.changes <- isConnected })
	node.HandleStream(func(_ config.NodeID, connection net.Conn) { node.streams <- connection })
	return node
}

func (n *testNode) startServing(t testing.TB, listener net.Listener) {
	var server sync.WaitGroup
	server.Go(func() {
		if err := n.Serve(listener); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		_ = n.Close()
		server.Wait()
	})
}

func (n *testNode) expectChanges(t testing.TB, expectedStates ...bool) {
	t.Helper()
	for _, expected := range expectedStates {
		if isConnected := testutil.ReceiveValue(t, n.changes); isConnected != expected {
			t.Fatalf("connection changed to %v; expected %v", isConnected, expected)
		}
	}
}

func (n *testNode) sendText(t testing.TB, text string) {
	t.Helper()
	if !n.Send(n.peer, ChannelReplica, []byte(text)) {
		t.Fatalf("Send(%q) returned false", text)
	}
}

func (n *testNode) expectText(t testing.TB, expected string) {
	t.Helper()
	if payload := testutil.ReceiveValue(t, n.payloads); string(payload) != expected {
		t.Fatalf("received %q; expected %q", payload, expected)
	}
}

// wrappedConnection hides the socket, as a TLS connection does.
type wrappedConnection struct{ net.Conn }

func wrapConnections(node *testNode) {
	dial := node.options.Dial
	node.options.Dial = func(ctx context.Context, to config.NodeID) (net.Conn, error) {
		connection, err := dial(ctx, to)
		return wrappedConnection{connection}, err
	}
}

// resetOnClose makes connections end with a reset, as those of a killed process with unread input do.
func resetOnClose(node *testNode) {
	dial := node.options.Dial
	node.options.Dial = func(ctx context.Context, to config.NodeID) (net.Conn, error) {
		connection, err := dial(ctx, to)
		if err != nil {
			return nil, err
		}
		return connection, connection.(*net.TCPConn).SetLinger(0)
	}
}

// startPair returns two connected nodes. A roundTrip of 0 turns injection off.
func startPair(t testing.TB, roundTrip time.Duration, configure ...func(dialer *testNode)) (network *transporttest.Network, dialer, acceptor *testNode) {
	network = transporttest.NewNetwork(t, 2, 1, roundTrip)
	if roundTrip == 0 {
		clear(network.Injectors)
	}
	dialer, acceptor = newTestNode(network, 0), newTestNode(network, 1)
	for _, apply := range configure {
		apply(dialer)
	}
	dialer.startServing(t, network.Listeners[0])
	acceptor.startServing(t, network.Listeners[1])
	dialer.expectChanges(t, true)
	acceptor.expectChanges(t, true)
	return network, dialer, acceptor
}

func TestFramesArriveIntactAndInOrder(t *testing.T) {
	_, direct, directReceiver := startPair(t, 0)
	_, wrapped, wrappedReceiver := startPair(t, 0, wrapConnections)
	network, delayed, delayedReceiver := startPair(t, 20*time.Millisecond)
	network.ApplyFault(t, func(s *linkfault.State) { s.SetJitter(5, 0); s.SetLoss(1, 0) })
	var payloads [][]byte
	for index := range 3000 {
		payloads = append(payloads, bytes.Repeat([]byte{byte(index)}, index*index%5000))
	}
	payloads[1000] = bytes.Repeat([]byte("12345678"), MaxPayloadSize/8)
	for sender, receiver := range map[*testNode]*testNode{direct: directReceiver, wrapped: wrappedReceiver, delayed: delayedReceiver} {
		for index, payload := range payloads {
			if !sender.Send(1, ChannelReplica, payload) {
				t.Fatalf("frame %d was refused", index)
			}
		}
		for index, expected := range payloads {
			if !bytes.Equal(testutil.ReceiveValue(t, receiver.payloads), expected) {
				t.Fatalf("frame %d differs", index)
			}
		}
	}
}

func TestSendRefusesWhatItCannotQueue(t *testing.T) {
	_, sender, receiver := startPair(t, 0)
	if sender.Send(1, ChannelReplica, make([]byte, MaxPayloadSize+1)) || sender.Send(0, ChannelReplica, nil) {
		t.Error("Send accepted an oversized payload, or a node that is not a peer")
	}
	payload, acceptedCount := make([]byte, 1<<20), 0
	for ; sender.Send(1, ChannelReplica, payload); acceptedCount++ {
		if acceptedCount > 4*MaxQueueSize/len(payload) {
			t.Fatal("the queue to a blocked receiver is unbounded")
		}
	}
	for range acceptedCount {
		testutil.ReceiveValue(t, receiver.payloads)
	}
	sender.sendText(t, "after the overflow")
	receiver.expectText(t, "after the overflow")
}

// sharedListener keeps a test's port reserved while its node restarts.
type sharedListener struct{ *net.TCPListener }

func (l sharedListener) Close() error { return l.SetDeadline(time.Unix(1, 0)) }

func TestEitherEndMayRestart(t *testing.T) {
	network := transporttest.NewNetwork(t, 2, 1, time.Millisecond)
	var nodes [2]*testNode
	startNode := func(id config.NodeID) {
		listener := sharedListener{network.Listeners[id].(*net.TCPListener)}
		testutil.RequireNoError(t, listener.SetDeadline(time.Time{}))
		nodes[id] = newTestNode(network, id)
		nodes[id].startServing(t, listener)
	}
	startNode(0)
	startNode(1)
	nodes[0].expectChanges(t, true)
	nodes[1].expectChanges(t, true)
	for id := range config.NodeID(2) {
		survivor := nodes[1-id]
		testutil.RequireNoError(t, nodes[id].Close())
		survivor.expectChanges(t, false)
		if survivor.IsConnected(id) || survivor.Send(id, ChannelReplica, []byte("lost")) {
			t.Fatal("a closed peer still counts as connected")
		}
		startNode(id)
		survivor.expectChanges(t, true)
		nodes[id].expectChanges(t, true)
		survivor.sendText(t, "after the restart")
		nodes[id].expectText(t, "after the restart")
	}
}

func TestSilentConnectionIsReplacedAndIdleOneIsKept(t *testing.T) {
	testutil.SkipIfShort(t)
	_, idle, _ := startPair(t, 0)
	network := transporttest.NewNetwork(t, 2, 1, 0)
	dialer, silentAcceptor := newTestNode(network, 0), newTestNode(network, 1)
	dialer.startServing(t, network.Listeners[0])
	for range 2 {
		connection, err := network.Listeners[1].Accept()
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = silentAcceptor.answerHandshake(connection)
		testutil.RequireNoError(t, err)
	}
	dialer.expectChanges(t, true, false, true)
	if len(idle.changes) > 0 {
		t.Error("an idle connection was closed")
	}
}

func TestHandshakeNamesTheMismatch(t *testing.T) {
	network, dialer, acceptor := startPair(t, 0)
	for expected, changeConfig := range map[string]func(*config.Cluster){
		`cluster "other"`:        func(c *config.Cluster) { c.Name = "other" },
		`expects node "renamed"`: func(c *config.Cluster) { c.Nodes[1].Name = "renamed" },
		`has no node "renamed"`:  func(c *config.Cluster) { c.Nodes[0].Name = "renamed" },
	} {
		cluster := *network.Cluster
		cluster.Nodes = slices.Clone(cluster.Nodes)
		changeConfig(&cluster)
		_, err := New(Options{Cluster: &cluster}).dialNode(t.Context(), 1, false)
		if !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected it to contain %q", err, expected)
		}
	}
	for input, expected := range map[string]string{"ONETRIP\x63": "protocol version 99", "GET / HT": `expected "ONETRIP"`} {
		connection, err := net.Dial("tcp", network.Cluster.Nodes[1].PeerAddress)
		testutil.RequireNoError(t, err)
		_, err = io.WriteString(connection, input)
		testutil.RequireNoError(t, err)
		if refusal, err := readHandshake(connection); !strings.Contains(string(refusal), expected) {
			t.Errorf("refusal is %q with error %v; expected it to contain %q", refusal, err, expected)
		}
		_ = connection.Close()
	}
	dialer.sendText(t, "unharmed")
	acceptor.expectText(t, "unharmed")
}

func TestFrameInFlightIsDelayedAndSurvivesItsSender(t *testing.T) {
	const roundTrip, frameCount = 200 * time.Millisecond, 8
	_, sender, receiver := startPair(t, roundTrip, resetOnClose)
	start := time.Now()
	for range frameCount {
		sender.sendText(t, "in flight")
		time.Sleep(time.Millisecond)
	}
	testutil.RequireNoError(t, sender.Close())
	receiver.expectChanges(t, false)
	if elapsed := time.Since(start); elapsed < roundTrip/2 || len(receiver.payloads) != frameCount {
		t.Errorf("disconnected after %v and %d frames; expected at least %v and %d frames", elapsed, len(receiver.payloads), roundTrip/2, frameCount)
	}
}

func TestCutDropsOneDirectionUntilHealed(t *testing.T) {
	network, first, second := startPair(t, 2*time.Millisecond)
	network.ApplyFault(t, func(s *linkfault.State) { s.CutLink(0, 1) })
	first.sendText(t, "dropped")
	second.sendText(t, "reverse direction")
	first.expectText(t, "reverse direction")
	first.getSender(1).closeConnection()
	second.expectChanges(t, false, true) // the first connection has been read to its end
	first.expectChanges(t, false, true)
	network.ApplyFault(t, (*linkfault.State).HealCuts)
	first.sendText(t, "healed")
	second.expectText(t, "healed")
}

func TestStreamCarriesBytesAndObeysCuts(t *testing.T) {
	network, receiver, sender := startPair(t, time.Millisecond)
	expected := bytes.Repeat([]byte("snapshot"), 200_000)
	transferBytes := func() ([]byte, error) {
		outgoing, err := sender.OpenStream(t.Context(), 0)
		testutil.RequireNoError(t, err)
		go func() {
			_, _ = outgoing.Write(expected)
			_ = outgoing.Close()
		}()
		incoming := testutil.ReceiveValue(t, receiver.streams)
		defer func() { _ = incoming.Close() }()
		return io.ReadAll(incoming)
	}
	if actual, err := transferBytes(); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("received %d of %d bytes, with error %v", len(actual), len(expected), err)
	}
	network.ApplyFault(t, func(s *linkfault.State) { s.CutLink(1, 0) })
	if actual, err := transferBytes(); err == nil || len(actual) > 0 {
		t.Errorf("received %d bytes over a cut link, with error %v", len(actual), err)
	}
}

// BenchmarkDelivery sends 2 KiB each 2 ms, and reports how much later than the injected delay it arrives.
func BenchmarkDelivery(b *testing.B) {
	for _, benchmark := range []struct {
		name      string
		roundTrip time.Duration
		configure []func(*testNode)
	}{{"direct", 0, nil}, {"queued", 0, []func(*testNode){wrapConnections}}, {"delayed", 120 * time.Millisecond, nil}} {
		b.Run(benchmark.name, func(b *testing.B) {
			_, sender, receiver := startPair(b, benchmark.roundTrip, benchmark.configure...)
			start, arrivalDelays := time.Now(), make(chan time.Duration, b.N)
			receiver.Handle(ChannelProbe, func(_ config.NodeID, payload []byte) {
				arrivalDelays <- time.Since(start) - time.Duration(binary.LittleEndian.Uint64(payload)) - benchmark.roundTrip/2
			})
			payload, startCPU := make([]byte, 2048), testutil.GetCPUTime(b)
			for range b.N {
				binary.LittleEndian.PutUint64(payload, uint64(time.Since(start)))
				sender.Send(1, ChannelProbe, payload)
				time.Sleep(2 * time.Millisecond)
			}
			var sorted []time.Duration
			for range b.N {
				sorted = append(sorted, testutil.ReceiveValue(b, arrivalDelays))
			}
			slices.Sort(sorted)
			b.ReportMetric(float64(sorted[b.N/2].Microseconds()), "p50-late-us")
			b.ReportMetric(float64(sorted[b.N*99/100].Microseconds()), "p99-late-us")
			b.ReportMetric(float64((testutil.GetCPUTime(b)-startCPU).Microseconds())/float64(b.N), "cpu-us/op")
		})
	}
}

func BenchmarkDelayedThroughput(b *testing.B) {
	_, sender, receiver := startPair(b, 240*time.Millisecond)
	payload := make([]byte, 64<<10)
	b.SetBytes(int64(len(payload)))
	go func() {
		for range b.N {
			for !sender.Send(1, ChannelReplica, payload) && sender.IsConnected(1) {
				time.Sleep(time.Millisecond)
			}
		}
	}()
	for range b.N {
		testutil.ReceiveValue(b, receiver.payloads)
	}
}

func TestInvalidFramesAreLoggedAtBoundedRate(t *testing.T) {
	var output strings.Builder
	logging := New(Options{Cluster: transporttest.NewConfig(2, 1), Logger: slog.New(slog.NewTextHandler(&output, nil))})
	for range 100 {
		logging.ReportInvalidFrame(1, errors.New("unknown version"))
	}
	const expected = `level=ERROR msg="dropped a message" peer=site1/0 error="unknown version"`
	if count := strings.Count(output.String(), expected); count == 0 || count > 10 {
		t.Errorf("log is %q; expected a few lines with %q", output.String(), expected)
	}
}
