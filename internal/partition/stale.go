package partition

import (
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/router"
)

const (
	// A stale read with a payload of minBackgroundReadBytes takes longer than waking another thread, so it is evaluated there.
	minBackgroundReadBytes = 2 << 10
	// minBackgroundReplyBytes is the same threshold for the long values in the reply.
	minBackgroundReplyBytes = 256 << 10
	// maxBackgroundReads bounds those in progress, for which the store's writer waits.
	maxBackgroundReads = 16
)

// backgroundReads holds the large stale reads.
type backgroundReads struct {
	queue        fairQueue
	runningCount atomic.Int32
}

func (p *Partition) isLargeRead(operation *command.Operation) bool {
	return len(operation.Payload) >= minBackgroundReadBytes || p.options.Machine.GetLengthTable().EstimateReplyBytes(operation) >= minBackgroundReplyBytes
}

// takeStaleRead answers or queues a stale read. It returns false if that must run as a linearizable read.
func (p *Partition) takeStaleRead(submitted *submission) bool {
	if !p.isLargeRead(&submitted.operation) {
		return p.startStaleRead(submitted)
	}
	p.queueStaleRead(submitted)
	return true
}

func (p *Partition) queueStaleRead(submitted *submission) {
	if queue := &p.backgroundReads.queue; queue.hasCapacity(submitted.session, maxWaitingCount) {
		submitted.arrivalTime, submitted.cost = p.now.Monotonic, submitted.operation.GetCost()
		queue.pushSubmission(submitted)
	} else {
		p.shedOperation(submitted)
	}
}

// startStaleRead returns false for a slot that has left or is arriving, during a restore, and at a replica that serves but
// is too stale, as shortly after a restart. The read must then run as a linearizable one.
func (p *Partition) startStaleRead(submitted *submission) bool {
	isTooStale := p.replica.GetStaleness(p.now) > p.options.Cluster.StaleReadLimit
	if p.replica.CheckClaims(submitted.operation.Claims, false) != replica.ClaimValid || p.replica.CheckRestore() != replica.ClaimValid ||
		isTooStale && p.isServing.Load() {
		return false
	}
	sampleWeight := p.countStart(&submitted.operation)
	switch {
	case isTooStale:
		submitted.done(p.getRefusal(replica.OutcomeNoQuorum))
	case !p.isLargeRead(&submitted.operation) || p.backgroundReads.runningCount.Load() >= maxBackgroundReads ||
		!p.startBackgroundRead(submitted.operation, sampleWeight, submitted.done):
		p.sampleKeys(&submitted.operation, sampleWeight)
		reply, _ := p.options.Machine.Read(p.interval, submitted.operation.Payload)
		submitted.done(router.NewExecutedReply(reply))
	}
	return true
}

// wouldOvertakeStaleRead reports whether the session of submitted has a queued stale read, and submitted does not queue behind it.
func (p *Partition) wouldOvertakeStaleRead(submitted *submission) bool {
	return p.backgroundReads.queue.sessions[submitted.session] != nil &&
		(submitted.operation.Kind != command.KindStaleRead || !p.isLargeRead(&submitted.operation))
}

// startSessionReads is like startBackgroundReads for all queued reads of session. Those without a free reader run on the loop.
func (p *Partition) startSessionReads(session router.Session, linearizable []submission) []submission {
	for _, read := range p.backgroundReads.queue.removeSession(session) {
		if !p.startStaleRead(&read) {
			linearizable = append(linearizable, read)
		}
	}
	return linearizable
}

// startBackgroundReads starts queued stale reads, and appends to linearizable those that must run as such.
func (p *Partition) startBackgroundReads(linearizable []submission) []submission {
	reads := &p.backgroundReads
	reads.queue.expireSubmissions(p.now.Monotonic, maxAdmissionWait, p.shedOperation)
	for startedCount := 0; reads.queue.waitingCount > 0 && reads.runningCount.Load() < maxBackgroundReads; startedCount++ {
		if startedCount == maxBackgroundReads { // Some ran on the loop.
			p.inbox.wakeLoop()
			break
		}
		reads.queue.serveNext(func(next *submission) {
			if !p.startStaleRead(next) {
				linearizable = append(linearizable, *next)
			}
		})
	}
	return linearizable
}

func (p *Partition) startBackgroundRead(operation command.Operation, sampleWeight int, done func(router.Reply)) (isStarted bool) {
	runningCount := &p.backgroundReads.runningCount
	runningCount.Add(1)
	isStarted = p.options.Machine.ReadInBackground(p.interval, operation.Payload, operation.Claims, func(reply []byte) {
		p.sampleKeys(&operation, sampleWeight)
		if runningCount.Add(-1) == maxBackgroundReads-1 {
			p.inbox.wakeLoop()
		}
		done(router.NewExecutedReply(reply))
	})
	if !isStarted {
		runningCount.Add(-1)
	}
	return isStarted
}
