package server

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/timer"
)

// Drain stops accepting connections and reading requests. It returns once each connection has sent the
// replies to the requests that it had read, followed by the end of the stream. So a request without a
// reply has no effect. WaitUntilDelivered and Close must follow.
func (s *Server) Drain(ctx context.Context) error {
	s.mutex.Lock()
	s.isClosed = true
	for _, listener := range s.listeners {
		_ = listener.Close() // An open listener would only close what it accepts.
	}
	clients := slices.Collect(maps.Values(s.connections))
	s.mutex.Unlock()
	for _, client := range clients {
		client.stopInput()
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for _, client := range clients {
			client.pipeline.writer.Wait()
		}
	}()
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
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
