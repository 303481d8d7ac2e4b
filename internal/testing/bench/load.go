package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// maxBatchSize bounds the operations that a site queues before it sends them, if it is behind schedule.
const maxBatchSize = 1024

// getBatchInterval trades lateness for system calls: 0.1 ms under light load, 1 ms at 600,000 operations/s.
func (r *run) getBatchInterval() time.Duration {
	if r.BatchInterval > 0 {
		return r.BatchInterval
	}
	rate := r.Workload.WritesPerSecond + r.Workload.ReadsPerSecond
	return min(100*time.Microsecond+time.Duration(1.5*rate), time.Millisecond)
}

// generateLoad sends the operations of one site when they are due, whatever replies are outstanding.
func (r *run) generateLoad(ctx context.Context, origin *site) error {
	r.runWithSleeper(ctx, func(sleepUntil func(time.Time) bool) { r.sendOperations(ctx, origin, sleepUntil) })
	return ctx.Err()
}

func (r *run) sendOperations(ctx context.Context, origin *site, sleepUntil func(time.Time) bool) {
	generator := workload.NewGenerator(r.Workload, origin.index, r.Seed)
	queueOperation := r.newOperationQueue(origin)
	start, batchInterval := r.epoch.Add(r.loadStart), r.getBatchInterval()
	var earliestSend time.Duration
	for operation, hasNext := generator.GenerateOperation(); hasNext && ctx.Err() == nil; {
		if !sleepUntil(start.Add(max(operation.Due, earliestSend))) {
			break
		}
		now := time.Since(start)
		batchSize := 0
		for ; hasNext && operation.Due <= now && batchSize < maxBatchSize; batchSize++ {
			queueOperation(operation)
			operation, hasNext = generator.GenerateOperation()
		}
		origin.flushConnections()
		if batchSize < maxBatchSize {
			earliestSend = now.Truncate(batchInterval) + batchInterval // The sites share a wake-up.
		}
	}
}

// newOperationQueue returns the function that encodes an operation of origin and queues it on a connection.
func (r *run) newOperationQueue(origin *site) func(workload.Operation) {
	random := rand.New(rand.NewPCG(^r.Seed, uint64(origin.index)))
	if r.booking != nil {
		client := &bookingClient{bookingFlow: r.booking, origin: origin, siteIndex: slices.Index(r.loadSites, origin), random: random, encoder: newBookingEncoder(r.dataset)}
		return client.queueOperation
	}
	encoder := commandEncoder{dataset: r.dataset}
	return func(operation workload.Operation) {
		next := request{Record: r.dataset.newRecord(operation, random), due: operation.Due}
		next.Site = origin.index
		key, command := encoder.encodeCommand(&next.Record)
		next.argumentBytes = encoder.argumentBytes
		if !origin.queueRequest(r.chooseRoute(origin, key, &next, random.IntN), &next, command) {
			r.failRequest(&next, failureNotSent)
		}
	}
}

// completeRequest validates and records the reply to completed.
func (r *run) completeRequest(completed *request, reply []byte) {
	completed.Return = r.getElapsed()
	cause := classifyError(reply)
	if completed.caller != nil {
		completed.caller.completeAttempt(*completed, reply, cause)
		return
	}
	if cause == failureNone {
		if err := r.dataset.decodeReply(&completed.Record, reply); err != nil {
			cause = failureWrongReply
			r.addWrongReply(completed.Record, reply, err)
		}
	}
	r.recordRequest(completed, cause)
}

// failRequest records a request that will get no reply.
func (r *run) failRequest(failed *request, cause failure) {
	failed.Return = r.getElapsed()
	if failed.Call == 0 {
		failed.Call, cause = failed.Return, failureNotSent
	}
	if failed.caller != nil {
		failed.caller.completeAttempt(*failed, nil, cause)
		return
	}
	r.recordRequest(failed, cause)
}

func (r *run) recordRequest(completed *request, cause failure) {
	if cause == failureNone {
		r.dataset.recordValue(&completed.Record)
	} else {
		completed.Outcome = cause.getOutcome()
	}
	if (cause == failureNone || completed.Kind.IsWrite()) && r.sample.hasKey(completed.GetKey()) {
		r.log.AppendRecord(completed.Record)
	}
	r.sites[completed.Site].statistics.addMeasurement(r.newMeasurement(completed, cause))
}

func (r *run) newMeasurement(completed *request, cause failure) measurement {
	return measurement{
		kind:          completed.Kind,
		cause:         cause,
		argumentBytes: completed.argumentBytes,
		due:           completed.due,
		lateness:      completed.Call - r.loadStart - completed.due,
		latency:       completed.Return - r.loadStart - completed.due,
		isApplied:     completed.Outcome == history.OutcomeApplied,
		isHottestKey:  completed.Key == r.hottestKey,
		isWarmup:      completed.due < r.Warmup,
	}
}
