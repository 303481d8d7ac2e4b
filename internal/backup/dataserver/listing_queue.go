package dataserver

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

// maxListingCutCount bounds the cuts that a node takes at once. The listings that wait meanwhile share the next one.
const maxListingCutCount = 2

// maxListingCallCount bounds the concurrent calls, each with a stream, that read different payloads from one cut.
// All cuts together then take at most half of the 512 streams of a node with 8,192 descriptors.
const maxListingCallCount = 128

// listingRetryInterval is the time between a cut that failed for lack of a replica and the next one.
const listingRetryInterval = 100 * time.Millisecond

type queuedListing struct {
	operation command.Operation
	// sendReply ignores all calls but the first, which is at the operation's deadline or earlier.
	sendReply func(reply []byte)
}

type listingQueue struct {
	mutex       sync.Mutex
	waiting     []queuedListing
	workerCount int
	// failureStart is the time of the first attempt of those that have failed since the last result, or zero.
	failureStart time.Time
}

// SubmitListing answers an operation for which ListsAllSlots holds. It never blocks, and calls done once, by the operation's deadline.
func (s *Server) SubmitListing(compiled command.Operation, done func(reply []byte)) {
	var once sync.Once
	sendReply := func(reply []byte) { once.Do(func() { done(reply) }) }
	timeout := time.AfterFunc(time.Until(compiled.Deadline), func() { sendReply(operation.ReplyNoQuorum.Data) })
	s.enqueueListing(queuedListing{compiled, func(reply []byte) {
		timeout.Stop()
		sendReply(reply)
	}})
}

func (s *Server) enqueueListing(listing queuedListing) {
	q := &s.listings
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, listing)
	if q.workerCount < maxListingCutCount {
		q.workerCount++
		go func() {
			for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
				s.answerListings(batch)
			}
		}()
	}
}

// finishListingAttempt sends reply, unless it is operation.ReplyNoQuorum and there is time for another cut. No replica
// serves during some changes of the live sites, and the router also waits for one until MinExecutionTime before the deadline.
func (s *Server) finishListingAttempt(listing queuedListing, reply []byte) {
	if s.listings.recordAttempt(bytes.Equal(reply, operation.ReplyNoQuorum.Data)) && time.Until(listing.operation.Deadline) > operation.MinExecutionTime+listingRetryInterval {
		time.AfterFunc(listingRetryInterval, func() { s.enqueueListing(listing) })
	} else {
		listing.sendReply(reply)
	}
}

// recordAttempt reports whether hasFailed holds, and the failures began within the time for which one listing is repeated.
// During a longer outage no listing is repeated, since the later writes of its connection wait for it.
func (q *listingQueue) recordAttempt(hasFailed bool) (isRecentFailure bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !hasFailed {
		q.failureStart = time.Time{}
	} else if q.failureStart.IsZero() {
		q.failureStart = time.Now()
	}
	return hasFailed && time.Since(q.failureStart) < operation.RequestTimeout-operation.MinExecutionTime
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
	if err != nil {
		for _, listing := range batch {
			s.finishListingAttempt(listing, operation.ReplyNoQuorum.Data)
		}
		return
	}
	var readers errgroup.Group
	readers.SetLimit(max(1, maxListingCallCount/len(pinned.nodes)))
	listingsByPayload := map[string][]queuedListing{}
	for _, listing := range batch {
		payload := string(listing.operation.Payload)
		listingsByPayload[payload] = append(listingsByPayload[payload], listing)
	}
	for _, listing := range batch { // The order of arrival serves the earliest deadlines first.
		listings := listingsByPayload[string(listing.operation.Payload)]
		if delete(listingsByPayload, string(listing.operation.Payload)); len(listings) == 0 {
			continue
		}
		readers.Go(func() error {
			reply := s.readListing(ctx, pinned, listing.operation)
			for _, identical := range listings {
				s.finishListingAttempt(identical, reply)
			}
			return nil
		})
	}
	_ = readers.Wait() // No reader returns an error.
	go s.releaseListingCut(pinned)
}
