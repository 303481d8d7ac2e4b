package transport

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/linkfault"
)

const (
	// StreamIdleTimeout fails a Read or Write of a stream that makes no progress.
	StreamIdleTimeout = 15 * time.Second
	// streamChunkSize is the amount of a Write that counts as progress.
	streamChunkSize = 256 << 10
)

// HandleStream registers the handler of the streams that other nodes open. Each call runs on a
// goroutine of its own, and must close connection.
func (t *Transport) HandleStream(handler func(from config.NodeID, connection net.Conn)) {
	t.streamHandler = handler
}

// OpenStream opens a separate connection to any node of the cluster; ctx limits only the opening.
// The stream sets its own deadlines from StreamIdleTimeout, and adds no checksum. An injected cut
// fails it, and injected delay does not apply to it.
func (t *Transport) OpenStream(ctx context.Context, to config.NodeID) (net.Conn, error) {
	if nodeCount := len(t.getCluster().Nodes); int(to) >= nodeCount { // A node publishes a membership before it calls Reconfigure.
		return nil, fmt.Errorf("open stream to node %d: only %d nodes are configured yet", to, nodeCount)
	}
	if err := t.outboundStreams.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("open stream to node %s, within the limit of %d streams: %w", t.getNodeName(to), t.options.Descriptors.Streams, err)
	}
	connection, err := t.dialNode(ctx, to, true)
	if err != nil {
		t.outboundStreams.Release(1)
		return nil, fmt.Errorf("open stream to node %s: %w", t.getNodeName(to), err)
	}
	return t.newStream(connection, to, t.outboundStreams), nil
}

// admitStream passes an accepted stream to its handler, or closes it at the limit.
func (t *Transport) admitStream(accepted caller) {
	if t.inboundStreams.TryAcquire(1) {
		go t.streamHandler(accepted.id, t.newStream(accepted.connection, accepted.id, t.inboundStreams))
		return
	}
	t.options.Logger.Warn("refused a stream at the limit", "peer", t.getNodeName(accepted.id), "limit", t.options.Descriptors.Streams)
	_ = accepted.connection.Close()
}

type stream struct {
	net.Conn
	injector *linkfault.Injector
	peer     config.NodeID
	// detach uncounts the stream, and cancels its closing by Transport.Close. It is idempotent.
	detach func()
}

func (t *Transport) newStream(connection net.Conn, peer config.NodeID, acquired *semaphore.Weighted) *stream {
	closeConnection := func() { _ = connection.Close() }
	cancelClosing, stopWatch := context.AfterFunc(t.ctx, closeConnection), t.watchTrust(connection, closeConnection)
	detach := sync.OnceFunc(func() {
		stopWatch()
		cancelClosing()
		acquired.Release(1)
	})
	return &stream{Conn: connection, injector: t.options.Injector, peer: peer, detach: detach}
}

func (s *stream) Read(buffer []byte) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(StreamIdleTimeout)); err != nil {
		return 0, err
	}
	size, err := s.Conn.Read(buffer)
	if s.injector.GetInboundLink(s.peer).IsCut {
		_ = s.Close() // the stream cannot continue after the dropped bytes
		return 0, fmt.Errorf("stream from the node with index %d: the link has an injected cut", s.peer)
	}
	return size, err
}

func (s *stream) Write(buffer []byte) (int, error) {
	writtenSize := 0
	for chunk := range slices.Chunk(buffer, streamChunkSize) {
		if err := s.SetWriteDeadline(time.Now().Add(StreamIdleTimeout)); err != nil {
			return writtenSize, err
		}
		size, err := s.Conn.Write(chunk)
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (s *stream) Close() error {
	defer s.detach()
	return s.Conn.Close()
}
