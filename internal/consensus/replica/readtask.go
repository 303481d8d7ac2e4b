package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// readTask is a read that became ready while a batch ran, with the arguments and results of its evaluation.
type readTask struct {
	waitingRead    // RunBatch does not access it.
	keys           []order.KeyHash
	payload, reply []byte
	hasReply       bool
	isMeasured     bool
	usage          Usage
	observeRows    func()
}

// addReadTask is tryRead during a batch.
func (r *Replica) addReadTask(w waitingRead) bool {
	q := w.request
	isBlocked := slices.ContainsFunc(q.predecessors, func(p *request) bool { return !p.isFinished && !p.isInBatch })
	if isBlocked || !r.hasReachedReadLimit(w) {
		return false
	}
	if status := r.checkRequest(q); status != ClaimValid {
		return !q.hasUnfinishedPredecessor() && r.refuseRead(q, status)
	}
	r.executor.nextWork.reads, q.isInBatch = append(r.executor.nextWork.reads, readTask{waitingRead: w, keys: q.Keys, payload: q.Payload, isMeasured: q.IsMeasured, observeRows: q.ObserveRows}), true
	return true
}

// runReadTasks returns false at a read that needs a checkpoint or further steps.
func (x *executor) runReadTasks() bool {
	defer x.endEvaluations()
	for group := range slices.Chunk(x.batch.reads, prefetchBatchSize) {
		for index := range group {
			x.prefetchedPayloads[index] = group[index].payload
			cacheline.PrefetchSlice(group[index].payload)
		}
		x.prefetchDistinctRows(x.prefetchedPayloads[:len(group)])
		for index := range group {
			t := &group[index]
			if len(t.keys) == 0 || x.replyBytes >= maxStepReplyBytes || !x.loadLongRows(t.keys, t.payload, new(0)) {
				return false
			}
			start := x.measureUsage(t.isMeasured, Usage{})
			t.reply, t.hasReply = x.evaluateRead(t.payload, t.observeRows)
			t.usage = x.measureUsage(t.isMeasured, start)
			x.batch.evaluatedCount++
		}
	}
	return true
}

// finishReadTask discards the reply if the read or a predecessor has become a proposal, or a fence may precede the evaluation.
func (r *Replica) finishReadTask(t *readTask) {
	q := t.request
	switch q.isInBatch = false; {
	case q.isProposal:
	case q.hasUnfinishedPredecessor() || r.checkRequest(q) != ClaimValid:
		r.reads.waiting = append(r.reads.waiting, t.waitingRead)
	default:
		q.usage = t.usage
		r.answerRead(q, t.reply, t.hasReply)
	}
}

// cancelReadTasks must follow each return of tasks to their queues, even with no canceled read.
func (r *Replica) cancelReadTasks(canceled []readTask) {
	r.reads.waiting = slices.Insert(r.reads.waiting, 0, make([]waitingRead, len(canceled))...)
	for index := range canceled {
		r.reads.waiting[index], canceled[index].request.isInBatch = canceled[index].waitingRead, false
	}
	for index := range r.reads.waiting {
		if w := &r.reads.waiting[index]; w.limit.IsBefore(w.batchLimit) {
			w.limit = w.batchLimit
		}
	}
}

func (x *executor) evaluateRead(payload []byte, observeRows func()) (reply []byte, ok bool) {
	if observeRows != nil {
		defer observeRows()
	}
	if x.evaluatedReply != nil && string(payload) == string(x.evaluatedPayload) && (x.isReplyReused || !x.machine.IsRandomRead(payload)) {
		x.isReplyReused = true
		return x.evaluatedReply, true
	}
	if reply, ok = x.machine.Read(payload); ok {
		x.evaluatedPayload, x.evaluatedReply, x.isReplyReused = payload, slices.Clip(reply), false
		x.replyBytes += len(reply)
	}
	return slices.Clip(reply), ok
}

// endEvaluations must follow evaluateRead before a proposal executes.
func (x *executor) endEvaluations() {
	x.evaluatedPayload, x.evaluatedReply = nil, nil
	x.replyBytes = 0
}
