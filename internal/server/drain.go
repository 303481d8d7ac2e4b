package server

import (
	"context"
	"maps"
	"slices"
)

// Drain stops accepting connections and reading requests. It returns once each connection has sent the
// replies to the requests that it had read, followed by the end of the stream. So a request without a
// reply has no effect. Close must follow.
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
