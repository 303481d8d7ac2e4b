package server

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// stallThreshold is how long the node waits for the rest of a request or transaction, or for a client to read
	// one batch of replies, before it may close that connection to free memory or a descriptor.
	stallThreshold   = time.Second
	evictionInterval = stallThreshold / 4
)

// clientWait holds the age of a connection at which the node began to wait for its client, or notWaiting.
type clientWait struct{ startAge atomic.Int64 }

const notWaiting = 1<<63 - 1

func (w *clientWait) isWaiting() bool { return w.startAge.Load() != notWaiting }

// beginWait has no effect during a wait, so a client cannot end one by sending a byte at a time.
func (w *clientWait) beginWait(age time.Duration) {
	if !w.isWaiting() {
		w.startAge.Store(int64(age))
	}
}

func (w *clientWait) endWait() {
	if w.isWaiting() {
		w.startAge.Store(notWaiting)
	}
}

// getStallDuration is negative if the node is not waiting for the client.
func (c *connection) getStallDuration() time.Duration {
	startAge := c.outputWait.startAge.Load()
	if c.inputState.Load() == inputReading {
		startAge = min(startAge, c.inputWait.startAge.Load())
	}
	return time.Since(c.startTime) - time.Duration(startAge)
}

func (s *Server) runEviction(ctx context.Context) {
	ticker := time.NewTicker(evictionInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.evictStalledClients()
			s.idleClients.clearCandidates()
		}
	}
}

// evictStalledClients closes stalled connections, the largest and then the longest stalled first, until a quarter
// of MaxClientBytes and of MaxConnectionCount is free.
func (s *Server) evictStalledClients() {
	excessBytes := s.memory.usedBytes.Load() - int64(s.memory.limitBytes-s.memory.limitBytes/4)
	excessCount := s.GetConnectionCount() - (s.options.MaxConnectionCount - s.options.MaxConnectionCount/4)
	if excessBytes <= 0 && excessCount <= 0 {
		return
	}
	type candidate struct {
		client        *connection
		heldBytes     int64
		stallDuration time.Duration
	}
	var candidates []candidate
	for _, client := range s.listConnections() {
		if duration := client.getStallDuration(); duration >= stallThreshold {
			candidates = append(candidates, candidate{client, client.inputMemory.heldBytes.Load() + client.pipeline.memory.heldBytes.Load(), duration})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.heldBytes, a.heldBytes), cmp.Compare(b.stallDuration, a.stallDuration))
	})
	closedCount := 0
	for _, stalled := range candidates {
		if closedCount >= excessCount && (excessBytes <= 0 || stalled.heldBytes == 0) {
			break
		}
		stalled.client.abortConnection()
		closedCount, excessBytes = closedCount+1, excessBytes-stalled.heldBytes
	}
	if closedCount > 0 {
		s.options.Logger.Warn("closed stalled client connections, since the node is near a limit", "closed_count", closedCount,
			"max_client_bytes", s.memory.limitBytes, "max_connection_count", s.options.MaxConnectionCount)
	}
}
