// Package replication receives the snapshot and the replication stream of one Redis server, as its replica.
package replication

import (
	"bufio"
	"context"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/backup/rdb"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// acknowledgementInterval also bounds the delay of the stream after a snapshot, since the source waits for an acknowledgement.
const acknowledgementInterval = 100 * time.Millisecond

// Position is a point between two transactions of a stream.
type Position struct {
	// HistoryID is the source's replication ID.
	HistoryID string `json:"history_id"`
	// Offset counts the preceding bytes.
	Offset int64 `json:"offset"`
	// Database is the one that is selected there.
	Database int `json:"database"`
}

// Stream buffers all that the source sends, so that the source never drops it as a slow replica.
type Stream struct {
	options    redis.Options
	ctx        context.Context
	cancel     context.CancelFunc
	connection *connection
	queue      *queue
	requests   *resp.RequestReader
	// position follows the last command that was read.
	position      Position
	appliedOffset atomic.Int64
	receiver      sync.WaitGroup
}

// Open asks the server at options.Addr for its stream after position. The stream ends with ctx or Close.
func Open(ctx context.Context, options redis.Options, position Position) (_ *Stream, err error) {
	s := &Stream{options: options, queue: newQueue()}
	s.ctx, s.cancel = context.WithCancel(ctx)
	if s.connection, err = openConnection(s.ctx, &s.options, position); err != nil {
		s.cancel()
		return nil, err
	}
	if s.position, s.requests = s.connection.start, resp.NewRequestReader(s.queue); !s.HasSnapshot() {
		s.startReceiving()
	}
	return s, nil
}

// HasSnapshot reports whether the server cannot continue at the requested position. ReadSnapshot must then precede ReadTransaction.
func (s *Stream) HasSnapshot() bool { return s.connection.hasSnapshot }

// GetPosition returns the position after the snapshot, or after the last transaction that was read.
func (s *Stream) GetPosition() Position { return s.position }

// ReadSnapshot passes each key to visit.
func (s *Stream) ReadSnapshot(visit func(rdb.Entry) error) error {
	err := s.connection.readSnapshot(func(input *bufio.Reader) (err error) {
		s.position.Database, err = rdb.Decode(input, visit)
		return err
	})
	if err == nil {
		s.startReceiving()
	}
	return err
}

// Acknowledge sets the offset that the source is told, for its WAIT and INFO.
func (s *Stream) Acknowledge(offset int64) { s.appliedOffset.Store(offset) }

// HasInput reports whether a part of the next transaction has arrived.
func (s *Stream) HasInput() bool { return s.requests.HasBufferedInput() || s.queue.hasBytes() }

// Close makes ReadTransaction fail.
func (s *Stream) Close() {
	s.cancel()
	s.receiver.Wait()
	s.queue.endWrites(context.Canceled)
	s.queue.discardBytes()
}

// startReceiving fills the queue. It reconnects at once, since the source's backlog may not last until the queue has been read.
func (s *Stream) startReceiving() {
	current, received := s.connection, s.position
	s.Acknowledge(received.Offset)
	s.receiver.Go(func() {
		for {
			byteCount, err := s.receiveBytes(current)
			if received.Offset += byteCount; byteCount > 0 {
				if current, _ = openConnection(s.ctx, &s.options, received); current != nil && !current.hasSnapshot && current.start == received {
					continue
				} else if current != nil {
					_ = current.Close()
				}
			}
			s.queue.endWrites(err)
			return
		}
	})
}

// receiveBytes closes c, and always returns an error.
func (s *Stream) receiveBytes(c *connection) (byteCount int64, err error) {
	var acknowledger sync.WaitGroup
	acknowledger.Go(func() {
		for c.sendRequest("REPLCONF", "ACK", strconv.FormatInt(s.appliedOffset.Load(), 10)) == nil && timer.SleepFor(s.ctx, acknowledgementInterval) == nil { //nolint:revive // The condition does the work.
		}
	})
	if byteCount, err = io.Copy(s.queue, c.input); err == nil {
		err = io.ErrUnexpectedEOF
	}
	_ = c.Close()
	acknowledger.Wait()
	return byteCount, err
}
