package partition

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

const (
	// A stale read with a payload of minBackgroundReadBytes takes longer than waking another thread, so it is evaluated there.
	minBackgroundReadBytes = 2 << 10
	// minBackgroundReplyBytes is the same threshold for the long values in the reply.
	minBackgroundReplyBytes = 256 << 10
	// maxBackgroundReads bounds those in progress, for which the store's writer waits.
	maxBackgroundReads = 16
	// staleReadSlice is the time after which the stale reads on the loop wait for the next step.
	staleReadSlice = 5 * time.Millisecond
)

// backgroundReads holds the stale reads that wait, and the later operations of their sessions.
type backgroundReads struct {
	queue        flowcontrol.FairQueue[submission]
	runningCount atomic.Int32
	// scanSemaphore lets one DBSIZE or KEYS at a time scan a snapshot.
	scanSemaphore chan struct{}
}

func (p *Partition) isLargeRead(operation *command.Operation) bool {
	return len(operation.Payload) >= minBackgroundReadBytes || operation.EstimateReplyBytes(p.options.Machine.GetLengthTable()) >= minBackgroundReplyBytes
}

func (p *Partition) queueStaleRead(submitted *submission) {
	maxCount := flowcontrol.MaxWaitingCount
	if len(submitted.operation.Payload) < minBackgroundReadBytes { // The end of a time slice can leave nearly the whole inbox.
		maxCount = maxQueuedSubmissions
	}
	submitted.arrivalTime, submitted.cost = p.now.Monotonic, submitted.operation.GetCost()
	if queue, request := &p.backgroundReads.queue, submitted.getRequest(); queue.HasCapacity(&request, maxCount) {
		queue.Push(request, submitted)
	} else {
		submitted.done(p.refuseForLoad(flowcontrol.CauseQueueFull))
	}
}

// startStaleRead returns false for a slot that has left or is arriving, during a restore, and at a replica that serves but
// is too stale, as shortly after a restart, or for a key that is blocked or that only an unconfirmed lower end expires.
// The read must then run as a linearizable one.
func (p *Partition) startStaleRead(submitted *submission) bool {
	compiled := &submitted.operation
	// Only the stable position has a state of several keys on which all replicas agree.
	through, hasSeveralKeys := order.Position{Epoch: math.MaxUint64}, len(compiled.Keys) > 1
	if hasSeveralKeys {
		through = p.replica.GetStaleReadPosition()
	}
	isTooStale := p.replica.GetStaleness(p.now) > p.options.Cluster.StaleReadLimit
	if p.replica.CheckClaims(compiled.Claims, hasSeveralKeys) != replica.ClaimValid || p.replica.CheckRestore() != replica.ClaimValid ||
		isTooStale && p.isServing.Load() || p.replica.IsBlocked(compiled.Keys, compiled.Payload) {
		return false
	}
	sampleWeight := p.countStart(compiled)
	switch {
	case isTooStale:
		submitted.done(p.getRefusal(replica.OutcomeNoQuorum))
	case p.interval.IsEarliestUnconfirmed || !p.isLargeRead(compiled) || !p.startBackgroundRead(*compiled, through, sampleWeight, submitted.done):
		reply := p.options.Machine.ReadThrough(through, p.interval, compiled.Payload)
		if reply == nil {
			return false
		}
		p.sampleKeys(keySample{compiled.Payload, sampleWeight})
		submitted.done(operation.NewExecutedReply(reply))
	}
	return true
}

// wouldOvertakeStaleRead reports whether the session of submitted has a queued stale read, or an operation behind one.
func (p *Partition) wouldOvertakeStaleRead(submitted *submission) bool {
	return p.backgroundReads.queue.HasSession(flowcontrol.Session(submitted.session))
}

// startBackgroundReads starts queued stale reads, and appends to linearizable the operations that must run as such.
func (p *Partition) startBackgroundReads(linearizable []submission) []submission {
	reads := &p.backgroundReads
	isExpired := func(request *flowcontrol.Request) bool { return request.IsExpired(p.now.Monotonic) }
	reads.queue.RemoveOldest(isExpired, func(request *flowcontrol.Request, expired *submission) {
		expired.done(p.refuseForLoad(request.GetExpiryCause(p.now.Monotonic)))
	})
	for sliceStart := time.Now(); reads.queue.GetLength() > 0 && reads.runningCount.Load() < maxBackgroundReads; {
		reads.queue.ServeNext(p.now.Monotonic, func(uint16) bool { return true }, func(*flowcontrol.Request, *submission) bool { return true }, func(_ *flowcontrol.Request, next *submission) {
			if next.operation.Kind != command.KindStaleRead || !p.startStaleRead(next) {
				linearizable = append(linearizable, *next)
			}
		})
		if time.Since(sliceStart) >= staleReadSlice {
			p.inbox.wakeLoop()
			break
		}
	}
	return linearizable
}

func (p *Partition) startBackgroundRead(compiled command.Operation, through order.Position, sampleWeight int, done func(operation.Reply)) (isStarted bool) {
	runningCount := &p.backgroundReads.runningCount
	runningCount.Add(1)
	isStarted = p.options.Machine.ReadInBackground(through, p.interval, compiled.Payload, compiled.Claims, func(reply []byte) {
		p.sampleKeys(keySample{compiled.Payload, sampleWeight})
		if runningCount.Add(-1) == maxBackgroundReads-1 {
			p.inbox.wakeLoop()
		}
		if reply == nil { // Only the loop could start a linearizable read instead.
			done(operation.ReplyNoQuorum)
			return
		}
		done(operation.NewExecutedReply(reply))
	})
	if !isStarted {
		runningCount.Add(-1)
	}
	return isStarted
}
