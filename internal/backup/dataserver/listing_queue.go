package dataserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/router"
)

// maxListingCutCount bounds the cuts that a node takes at once. The listings that wait meanwhile share the next one.
const maxListingCutCount = 2

type queuedListing struct {
	operation command.Operation
	// sendReply ignores all calls but the first, which is at the operation's deadline or earlier.
	sendReply func(reply []byte)
}

type listingQueue struct {
	mutex       sync.Mutex
	waiting     []queuedListing
	workerCount int
}

// SubmitListing answers an operation for which ListsAllSlots holds. It never blocks, and calls done once, by the operation's deadline.
func (s *Server) SubmitListing(operation command.Operation, done func(reply []byte)) {
	var once sync.Once
	sendReply := func(reply []byte) { once.Do(func() { done(reply) }) }
	timeout := time.AfterFunc(time.Until(operation.Deadline), func() { sendReply(router.ReplyNoQuorum.Data) })
	q := &s.listings
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, queuedListing{operation, func(reply []byte) {
		timeout.Stop()
		sendReply(reply)
	}})
	if q.workerCount < maxListingCutCount {
		q.workerCount++
		go func() {
			for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
				s.answerListings(batch)
			}
		}()
	}
}

// takeBatch ends the calling worker if it returns no listing.
func (q *listingQueue) takeBatch() (batch []queuedListing) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if batch, q.waiting = q.waiting, nil; len(batch) == 0 {
		q.workerCount--
	}
	return batch
}

// answerListings takes one cut for batch, and reads it once for each distinct payload.
func (s *Server) answerListings(batch []queuedListing) {
	deadline := slices.MaxFunc(batch, func(a, b queuedListing) int { return a.operation.Deadline.Compare(b.operation.Deadline) }).operation.Deadline
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	pinned, err := s.pinListingCut(ctx)
	if err == nil {
		defer func() { go s.releaseListingCut(pinned) }()
	}
	replies := map[string][]byte{}
	for _, listing := range batch {
		payload := string(listing.operation.Payload)
		if err != nil {
			replies[payload] = router.ReplyNoQuorum.Data
		} else if replies[payload] == nil {
			replies[payload] = s.readListing(ctx, pinned, listing.operation)
		}
		listing.sendReply(replies[payload])
	}
}
