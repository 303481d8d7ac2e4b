package server

import (
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// pipeline is the queue of one connection's unanswered requests, in arrival order. The reader
// appends to it, the Backend completes its entries in any order, and the writer takes the complete
// prefix. The mutex is never held across I/O, because the Backend's callers are latency-critical.
type pipeline struct {
	reader, writer *fiber.Fiber
	pacer          writePacer
	credits        router.Credits

	mutex               sync.Mutex
	readerWake          fiber.Cond
	head, tail          *request
	firstIncomplete     *request // nil if every request is complete
	inFlightCount       int
	writeCost           int // of the writes in flight
	listings            listingTable
	publications        publicationWindow
	refusedSlots        refusedSlots
	inFlightBytes       int
	routedBytes         int // the router.GetOperationBytes of the requests from firstIncomplete on
	chargedKeys         command.ChargedKeys
	bufferedBytes       int
	sharedBytes         int           // of the unsent shared pushes
	reservedBytes       int           // the sizes of the values that reads in flight are known to return
	memory              memoryAccount // bufferedBytes and reservedBytes
	replyEstimate       int           // a decaying maximum of the sizes of replies to reads
	answeredArrivalTime time.Time     // of the last request that was answered without a refusal
	isInputClosed       bool          // no request will be appended
	isAborted           bool          // no reply will be sent
	hasDroppedPush      bool          // see appendPush
}

func newPipeline(budget *memoryBudget) *pipeline {
	return &pipeline{
		memory: memoryAccount{budget: budget}, reader: fiber.New(), writer: fiber.New(), replyEstimate: initialReplyEstimate,
	}
}

// waitForReplyMemory blocks while the unsent replies are at their limit. hasCapacity covers the other limits too.
func (p *pipeline) waitForReplyMemory() (hasWaited, hasCapacity, isAborted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; !p.isAborted && !p.hasReplyMemoryLocked(); hasWaited = true {
		p.readerWake.Wait(p.reader, &p.mutex)
	}
	return hasWaited, p.canSubmitLocked(), p.isAborted
}

// waitUntil blocks the reader until isReadyLocked holds. It returns false at deadline, and after abortRequests.
func (p *pipeline) waitUntil(deadline time.Time, isReadyLocked func() bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.isAborted && !isReadyLocked() {
		if time.Until(deadline) <= 0 {
			return false
		}
		p.readerWake.WaitUntil(p.reader, &p.mutex, deadline)
	}
	return !p.isAborted
}

// hasRequests reports whether a request is unanswered.
func (p *pipeline) hasRequests() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.head != nil
}

// resumeReader changes a condition of waitUntil.
func (p *pipeline) resumeReader(updateLocked func()) {
	p.mutex.Lock()
	updateLocked()
	p.mutex.Unlock()
	p.readerWake.Signal()
}

// canSubmitLocked reports whether the operations in flight are within their limits.
func (p *pipeline) canSubmitLocked() bool {
	return p.inFlightCount < maxInFlightCount && p.inFlightBytes < maxInFlightBytes && p.writeCost < maxWriteCost &&
		p.routedBytes <= p.memory.budget.maxRoutedBytes && p.credits.HasCredit() &&
		(p.reservedBytes == 0 || p.memory.canHold(p.bufferedBytes+p.reservedBytes, 1))
}

func (p *pipeline) hasReplyMemoryLocked() bool {
	return p.bufferedBytes < maxBufferedBytes && p.memory.canHold(p.bufferedBytes, 1)
}

func (p *pipeline) canBufferLocked(replyBytes int) bool {
	return !p.isAborted && p.bufferedBytes <= discardThresholdBytes && p.memory.canHold(p.bufferedBytes+replyBytes, discardLimitFactor)
}

func (p *pipeline) shouldDiscardLocked(reply []byte) bool {
	return len(reply) >= minDiscardedBytes && !p.canBufferLocked(len(reply))
}

// appendPending queues a request whose operationCount operations are about to be submitted.
// recordedReplyBytes is the size of its key's value, if that is known.
func (p *pipeline) appendPending(r *request, operationCount, recordedReplyBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if r.returnsValues {
		r.inFlightBytes += max(recordedReplyBytes, p.replyEstimate)
		r.reservedBytes = recordedReplyBytes
		p.reservedBytes += r.reservedBytes
		p.setBufferedBytesLocked(p.bufferedBytes)
	}
	p.inFlightCount += operationCount + r.extraPartCount
	p.inFlightBytes += r.inFlightBytes
	if p.writeCost += r.writeCost; r.isListing {
		p.listings.addListings(r, 1)
	}
	if r.isPublication {
		p.publications.inFlightCount++
	}
	p.routedBytes += r.routedBytes
	if p.firstIncomplete == nil {
		p.firstIncomplete = r
	}
	p.linkLocked(r)
}

// chargeStoredValues charges r for the long values that operation touches, as far as they exceed its payload.
// It returns the length of those in the reply, for appendPending. A read pays only for that.
func (p *pipeline) chargeStoredValues(r *request, operation *command.Operation, lengths *rowformat.LengthTable) (replyBytes int) {
	if replyBytes = operation.EstimateReplyBytes(lengths); r.isRead && operation.ReturnsValues {
		return replyBytes
	}
	storedBytes := 0
	for _, key := range operation.Keys {
		if length := lengths.GetLength(key); length > 0 && p.chargeKey(key) {
			r.chargedKeys, storedBytes = append(r.chargedKeys, key), storedBytes+length
		}
	}
	r.inFlightBytes += storedByteWeight * max(storedBytes-len(operation.Payload), replyBytes)
	return replyBytes
}

func (p *pipeline) chargeKey(key order.KeyHash) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.chargedKeys.ChargeKey(key)
}

// appendComplete queues a request that the server answered itself.
func (p *pipeline) appendComplete(r *request, reply []byte) {
	p.mutex.Lock()
	if r.write.recordReply(reply); p.shouldDiscardLocked(reply) {
		reply = replyReadDiscarded
	}
	r.reply, r.isComplete = reply, true
	p.linkLocked(r)
	p.bufferReplyLocked(r, len(reply))
	isHead := p.head == r
	p.mutex.Unlock()
	if isHead {
		p.writer.Resume()
	}
}

func (p *pipeline) linkLocked(r *request) {
	if r.bufferedBytes = r.deferred.countBytes(); r.bufferedBytes > 0 {
		p.setBufferedBytesLocked(p.bufferedBytes + r.bufferedBytes)
	}
	if p.head == nil {
		p.head = r
	} else {
		p.tail.next = r
	}
	p.tail = r
}

// completeOperation stores the reply to the operation of r with this index.
func (p *pipeline) completeOperation(r *request, index int, reply []byte) {
	cacheline.Prefetch(p)
	cacheline.Prefetch(p.writer)
	p.mutex.Lock()
	cacheline.Prefetch(r.next)
	if r.returnsValues {
		p.replyEstimate = max(len(reply), p.replyEstimate-p.replyEstimate/replyEstimateDecay)
	}
	p.reservedBytes, r.reservedBytes = p.reservedBytes-r.reservedBytes, 0
	if p.shouldDiscardLocked(reply) {
		if reply = replyWriteDiscarded; r.isRead {
			reply = replyReadDiscarded
		}
	}
	p.bufferReplyLocked(r, len(reply))
	p.inFlightCount--
	isRefused := findRefusalCode(reply) >= 0
	// A reply at a deadline has no time left to wait for the readers of other connections.
	isOverdue := isRefused && p.head == r && time.Since(r.arrivalTime) >= operation.RequestTimeout-operation.MinExecutionTime
	if !isRefused {
		p.answeredArrivalTime = r.arrivalTime
		if !r.sampleStart.IsZero() {
			p.pacer.recordLatency(time.Since(r.sampleStart))
		}
	}
	if r.fanOut == nil {
		r.reply, r.isComplete = reply, true
	} else {
		r.fanOut.replies[index] = reply
		r.fanOut.pendingCount--
		r.isComplete = r.fanOut.pendingCount == 0
	}
	if r.isComplete {
		r.finishCall(reply)
		r.write.recordReply(reply)
		p.refusedSlots.recordReply(r, reply)
		p.inFlightCount -= r.extraPartCount
		p.inFlightBytes -= r.inFlightBytes
		if p.writeCost -= r.writeCost; r.isListing {
			p.listings.addListings(r, -1)
		}
		if r.multiSlotPayload = nil; r.isPublication {
			p.publications.recordReply(isRefused, time.Duration(p.pacer.minLatency.Load()))
		}
		if r.hasCredit {
			p.credits.ReturnCredit()
		}
		p.releaseRoutedBytesLocked()
		p.chargedKeys.ReleaseKeys(r.chargedKeys)
	}
	shouldWakeWriter := r.isComplete && p.head == r
	shouldWakeReader := r.fanOut != nil || p.canSubmitLocked()
	p.mutex.Unlock()
	if shouldWakeWriter && isOverdue {
		p.writer.ResumeUrgently()
	} else if shouldWakeWriter {
		p.writer.Resume()
	}
	if shouldWakeReader {
		p.readerWake.Signal()
	}
}

// releaseRoutedBytesLocked releases in arrival order, since the router holds an answered request behind an unanswered one.
func (p *pipeline) releaseRoutedBytesLocked() {
	for ; p.firstIncomplete != nil && p.firstIncomplete.isComplete; p.firstIncomplete = p.firstIncomplete.next {
		p.routedBytes -= p.firstIncomplete.routedBytes
	}
}

func (p *pipeline) bufferReplyLocked(r *request, replyBytes int) {
	r.bufferedBytes += replyBytes + requestOverheadBytes
	p.setBufferedBytesLocked(p.bufferedBytes + replyBytes + requestOverheadBytes)
}

func (p *pipeline) setBufferedBytesLocked(byteCount int) {
	if p.isAborted {
		return
	}
	p.bufferedBytes = byteCount
	p.memory.setHeldBytes(p.bufferedBytes + p.reservedBytes)
}

// takeBatch releases sentBytes, the size of the previous batch. It returns the oldest requests if they are
// complete, as a list of about maxBytes at most, or one shared push. isFinished means that nothing more will be sent.
func (p *pipeline) takeBatch(sentBytes, maxBytes int) (first *request, batchBytes int, isFinished bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setBufferedBytesLocked(p.bufferedBytes - sentBytes)
	if p.hasReplyMemoryLocked() {
		p.readerWake.Signal()
	}
	if p.isAborted || p.head == nil || !p.head.isComplete {
		return nil, 0, p.isAborted || p.head == nil && p.isInputClosed
	}
	first = p.head
	last := first
	batchBytes = first.bufferedBytes
	for last.next != nil && last.next.isComplete && !first.isSharedPush && !last.next.isSharedPush && batchBytes+last.next.bufferedBytes <= maxBytes {
		last = last.next
		batchBytes += last.bufferedBytes
	}
	p.head, last.next = last.next, nil
	return first, batchBytes, false
}

// hasUnsentReplies reports whether a request has entered the pipeline whose reply the socket has not taken.
func (p *pipeline) hasUnsentReplies() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.head != nil || p.bufferedBytes > 0
}

// closeInput lets the writer finish after the requests that are queued.
func (p *pipeline) closeInput() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isInputClosed = true
	p.writer.Resume()
}

// abortRequests stops the reader and the writer. Operations that are in flight still complete.
func (p *pipeline) abortRequests() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.memory.setHeldBytes(0)
	for r := p.head; r != nil && !p.isAborted; r = r.next {
		if r.isSharedPush {
			p.countSharedPushLocked(r, -1)
		}
	}
	p.isAborted = true
	p.readerWake.Signal()
	p.writer.Resume()
}
