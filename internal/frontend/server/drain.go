package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/platform/timer"
)

// TransactionDrainTimeout is how long Drain keeps reading a connection that has a WATCH or MULTI. Some libraries
// would send the rest of that transaction on a new connection, where it runs without its WATCH.
const TransactionDrainTimeout = 3 * time.Second

// Drain stops accepting connections, and stops reading each one after its current transaction. It returns once each
// has sent the replies to the requests that it had read, followed by the end of the stream. So a request without a
// reply has no effect. WaitUntilDelivered and Close must follow.
func (s *Server) Drain(ctx context.Context) error {
	clients := s.startDrain()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for _, client := range clients {
			client.pipeline.writer.Wait()
		}
	}()
	select {
	case <-finished:
	case <-ctx.Done():
	case <-time.After(TransactionDrainTimeout):
	}
	for _, client := range clients {
		client.stopInput()
	}
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startDrain returns the open connections. A reader that is not waiting now ends its input itself.
func (s *Server) startDrain() []*connection {
	s.isDraining.Store(true)
	s.mutex.Lock()
	s.isClosed = true
	for _, listener := range s.listeners {
		_ = listener.Close() // An open listener would only close what it accepts.
	}
	clients := slices.Collect(maps.Values(s.connections))
	s.mutex.Unlock()
	for _, client := range clients {
		client.stopInputOutsideTransaction()
	}
	return clients
}

// WaitUntilDelivered follows Drain, and returns once Close can destroy no reply.
func (s *Server) WaitUntilDelivered(ctx context.Context) error {
	for {
		remaining := slices.DeleteFunc(s.listConnections(), (*connection).hasDeliveredReplies)
		if len(remaining) == 0 {
			return nil
		}
		if err := timer.SleepFor(ctx, deliveryPollInterval); err != nil {
			return fmt.Errorf("%d clients, such as %v, have unread replies or keep sending: %w", len(remaining), remaining[0].remoteAddress, err)
		}
	}
}
