package partition

import (
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/replica"
)

const (
	// A stale read with a payload of minCheckpointReadBytes takes longer than waking another thread, so it is
	// evaluated there, on the last checkpoint.
	minCheckpointReadBytes = 2 << 10
	// minCheckpointReplyBytes is the same threshold for the long values in the reply.
	minCheckpointReplyBytes = 256 << 10
	// maxCheckpointReads bounds those in progress, for which the store's writer waits.
	maxCheckpointReads = 16
)

// checkpointReads holds the large stale reads.
type checkpointReads struct {
	queue        fairQueue
	runningCount atomic.Int32
}

// takeStaleRead answers or queues a stale read. It returns false if that must run as a linearizable read.
func (p *Partition) takeStaleRead(submitted *submission) bool {
	switch queue := &p.checkpointReads.queue; {
	case len(submitted.operation.Payload) < minCheckpointReadBytes &&
		p.options.Machine.GetLengthTable().EstimateReplyBytes(&submitted.operation) < minCheckpointReplyBytes:
		return p.readOnLoop(submitted)
	case queue.hasCapacity(submitted.session, maxWaitingCount):
		submitted.arrivalTime, submitted.cost = p.now.Monotonic, submitted.operation.GetCost()
		queue.pushSubmission(submitted)
	default:
		p.shedOperation(submitted)
	}
	return true
}

// readOnLoop returns false for a slot that has left or is arriving, during a restore, and at a replica that serves but
// is too stale, as shortly after a restart. The read must then run as a linearizable one.
func (p *Partition) readOnLoop(submitted *submission) bool {
	isTooStale := p.replica.GetStaleness(p.now) > p.options.Cluster.StaleReadLimit
	if p.replica.CheckClaims(submitted.operation.Claims, false) != replica.ClaimValid || p.replica.CheckRestore() != replica.ClaimValid ||
		isTooStale && p.isServing.Load() {
		return false
	}
	p.recordStart(&submitted.operation)
	if isTooStale {
		submitted.done(p.getRefusal(replica.OutcomeNoQuorum))
	} else {
		reply, _ := p.options.Machine.Read(p.interval, submitted.operation.Payload)
		submitted.done(reply)
	}
	return true
}

// startCheckpointReads starts queued stale reads, and appends to linearizable those that must run as such.
func (p *Partition) startCheckpointReads(linearizable []submission) []submission {
	reads := &p.checkpointReads
	reads.queue.expireSubmissions(p.now.Monotonic-maxAdmissionWait, p.shedOperation)
	for reads.queue.waitingCount > 0 && reads.runningCount.Load() < maxCheckpointReads {
		reads.queue.serveNext(func(next *submission) {
			if p.replica.CanReadCheckpoint(p.now, next.operation.Claims, p.options.Cluster.StaleReadLimit) {
				p.startCheckpointRead(next)
			} else if !p.readOnLoop(next) {
				linearizable = append(linearizable, *next)
			}
		})
	}
	return linearizable
}

func (p *Partition) startCheckpointRead(submitted *submission) {
	operation, sampleWeight := submitted.operation, p.countStart(&submitted.operation)
	runningCount, done := &p.checkpointReads.runningCount, submitted.done
	runningCount.Add(1)
	p.options.Machine.ReadCheckpoint(p.interval, operation.Payload, func(reply []byte) {
		p.sampleKeys(&operation, sampleWeight)
		if runningCount.Add(-1) == maxCheckpointReads-1 {
			p.inbox.wakeLoop()
		}
		done(reply)
	})
}
