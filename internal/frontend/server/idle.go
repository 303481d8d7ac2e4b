package server

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// This file replaces idle connections with new ones at the connection limit. See journal/design/idle-connections.md.

// idleQueue has the connections that may be replaced, in that order. It is built on demand and cleared each
// evictionInterval, so a burst of new connections costs one scan.
type idleQueue struct {
	mutex      sync.Mutex
	candidates []idleCandidate
	isBuilt    bool
}

type idleCandidate struct {
	client *connection
	// lastReplyAge is the value of client.lastReplyAge at the scan.
	lastReplyAge int64
	idleDuration time.Duration
}

// evictIdleClientIfFull closes one idle connection if a new one would exceed MaxConnectionCount.
func (s *Server) evictIdleClientIfFull() {
	s.mutex.Lock()
	isFull := len(s.connections)+s.handshakes.Len() >= s.options.MaxConnectionCount
	s.mutex.Unlock()
	if !isFull {
		return
	}
	queue := &s.idleClients
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if !queue.isBuilt {
		if queue.candidates, queue.isBuilt = s.listIdleCandidates(), true; len(queue.candidates) > 0 {
			s.options.Logger.Warn("new client connections replace idle ones, since the node is at its limit", "idle_count", len(queue.candidates),
				"first_client", queue.candidates[0].client.remoteAddress, "max_connection_count", s.options.MaxConnectionCount)
		}
	}
	for len(queue.candidates) > 0 {
		candidate := queue.candidates[0]
		if queue.candidates = queue.candidates[1:]; candidate.stopInputIfIdle() {
			candidate.client.abortConnection()
			s.removeConnection(candidate.client)
			return
		}
	}
}

func (q *idleQueue) clearCandidates() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.candidates, q.isBuilt = nil, false
}

// listIdleCandidates returns the connections without a first reply for stallThreshold, and then those without
// a reply for ReadTimeout, the longest idle first. A client that
// reconnects may continue a transaction without its WATCH. So connections in a transaction come last, with the subscribers, and only
// those that exceed half of MaxConnectionCount.
func (s *Server) listIdleCandidates() []idleCandidate {
	var unused, stateless, inTransaction []idleCandidate
	now := time.Now()
	for _, client := range s.listConnections() {
		age := client.lastReplyAge.Load()
		switch candidate := (idleCandidate{client, age, now.Sub(client.startTime) - time.Duration(age)}); {
		case age == 0 && candidate.idleDuration >= stallThreshold && !client.hasTransaction.Load():
			unused = append(unused, candidate)
		case candidate.idleDuration < s.options.ReadTimeout:
		case client.hasTransaction.Load() || client.isSubscribed.Load():
			inTransaction = append(inTransaction, candidate)
		default:
			stateless = append(stateless, candidate)
		}
	}
	for _, candidates := range [][]idleCandidate{unused, stateless, inTransaction} {
		slices.SortFunc(candidates, func(a, b idleCandidate) int { return cmp.Compare(b.idleDuration, a.idleDuration) })
	}
	return slices.Concat(unused, stateless, inTransaction[:max(0, len(inTransaction)-s.options.MaxConnectionCount/2)])
}

// stopInputIfIdle ends the input unless a request has entered the pipeline since the reply at lastReplyAge. The
// pipeline's mutex keeps one from entering meanwhile, so nothing that the client resends has taken effect.
func (c idleCandidate) stopInputIfIdle() bool {
	p := c.client.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.head == nil && p.bufferedBytes == 0 && c.client.lastReplyAge.Load() == c.lastReplyAge &&
		c.client.inputState.CompareAndSwap(inputReading, inputStopped)
}
