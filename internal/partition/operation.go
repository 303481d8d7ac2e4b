package partition

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/router"
)

// submission is a client's operation on its way to the loop.
type submission struct {
	session     router.Session
	operation   command.Operation
	done        func(reply []byte)
	arrivalTime time.Duration // at the loop
	cost        int           // set at the loop
	// isHandoverStep exempts it from admission. Commands on fenced slots use up the limit until the steps have
	// run, and a handover.Writer bounds its steps in flight.
	isHandoverStep bool
}

// Submit runs an operation, and calls done once with its RESP reply. It never blocks.
func (p *Partition) Submit(session router.Session, operation command.Operation, done func(reply []byte)) {
	submitted := submission{session: session, operation: operation, done: done, isHandoverStep: len(operation.Claims) == 0}
	if !p.inbox.addSubmission(submitted) {
		done(p.getRefusal(replica.OutcomeOverloaded))
	}
}

// startOperations answers the stale reads among arrived, starts the handover steps, and passes the rest through admission.
func (p *Partition) startOperations(arrived []submission) {
	remainingCount := 0
	for index := range arrived {
		submitted := &arrived[index]
		if submitted.isHandoverStep {
			p.startHandoverStep(*submitted)
			continue
		}
		if p.wouldOvertakeStaleRead(submitted) {
			p.admitOperations(p.startSessionReads(submitted.session, slices.Clip(arrived[:remainingCount])))
			remainingCount = 0
		}
		if submitted.operation.Kind != command.KindStaleRead || !p.takeStaleRead(submitted) {
			arrived[remainingCount] = *submitted
			remainingCount++
		}
	}
	p.admitOperations(p.startBackgroundReads(arrived[:remainingCount]))
}

func (p *Partition) admitOperations(arrived []submission) {
	if len(arrived) > 1 {
		p.prefetchWrites(arrived)
	}
	p.admission.admitOperations(p.now.Monotonic, arrived, p.startOperation, p.shedOperation)
}

// prefetchWrites prepares for PreviewWrite.
func (p *Partition) prefetchWrites(arrived []submission) {
	var storage [64][]byte
	payloads := storage[:0]
	for index := 0; index < len(arrived) && len(payloads) < len(storage); index++ {
		if operation := &arrived[index].operation; operation.Kind == command.KindWrite {
			payloads = append(payloads, operation.Payload)
		}
	}
	p.options.Machine.PrefetchMemory(payloads)
}

func (p *Partition) startHandoverStep(submitted submission) {
	submitted.arrivalTime, submitted.cost = p.now.Monotonic, submitted.operation.GetCost()
	p.admission.inFlightCost += submitted.cost
	p.startOperation(&submitted)
}

func (p *Partition) shedOperation(submitted *submission) {
	submitted.done(p.getRefusal(replica.OutcomeOverloaded))
}

func (p *Partition) startOperation(submitted *submission) {
	operation := &submitted.operation
	isWrite := operation.Kind == command.KindWrite
	if isWrite && p.options.Machine.IsBacklogged() {
		p.admission.finishRequest(submitted.cost)
		p.shedOperation(submitted)
		return
	}
	var preview command.Preview
	if isWrite {
		preview = p.options.Machine.PreviewWrite(p.interval.Earliest, operation.Payload)
		// The replica sorts the result in place, and the router may submit the original Keys again.
		operation.Keys = append(slices.Clip(operation.Keys), preview.HiddenKeys...)
	}
	started := p.allocateOperation()
	started.charge = p.admission.chargePreview(submitted, preview)
	started.done, started.arrivalTime, started.cost, started.isWrite = submitted.done, submitted.arrivalTime, submitted.cost, isWrite
	p.recordStart(operation)
	// The request's timeout counts from its arrival.
	p.replica.Submit(replica.Clock{Monotonic: submitted.arrivalTime, Timestamp: p.now.Timestamp}, replica.Request{
		Session: replica.SessionID{Source: submitted.session.Origin, Connection: submitted.session.Number},
		IsRead:  !isWrite,
		Keys:    operation.Keys,
		Payload: operation.Payload,
		Claims:  operation.Claims,
		Done:    started.finish,
	})
}

// startedOperation is an operation that the replica has not answered yet.
type startedOperation struct {
	done        func(reply []byte)
	arrivalTime time.Duration
	cost        int
	charge      previewCharge
	isWrite     bool
	// finish is bound once, and reused with the startedOperation.
	finish func(replica.Result)
}

func (p *Partition) allocateOperation() *startedOperation {
	if last := len(p.freeOperations) - 1; last >= 0 {
		reused := p.freeOperations[last]
		p.freeOperations = p.freeOperations[:last]
		return reused
	}
	created := &startedOperation{}
	created.finish = func(result replica.Result) { p.finishOperation(created, result) }
	return created
}

func (p *Partition) finishOperation(started *startedOperation, result replica.Result) {
	p.admission.finishRequest(started.cost)
	p.admission.releaseCharge(started.charge)
	if result.Outcome != replica.OutcomeExecuted {
		result.Reply = p.getRefusal(result.Outcome)
	} else {
		p.recordExecution(started.isWrite, result.HasConflict, result.AttemptCount, p.now.Monotonic-started.arrivalTime)
	}
	started.done(result.Reply)
	started.done, started.charge, p.freeOperations = nil, previewCharge{}, append(p.freeOperations, started)
}

// getRefusal counts an outcome other than OutcomeExecuted and returns its error reply.
func (p *Partition) getRefusal(outcome replica.Outcome) []byte {
	switch outcome {
	case replica.OutcomeMoved:
		return router.EncodeMovedReply(p.replica.GetSlotTable())
	case replica.OutcomeRestoring:
		return router.ReplyRestoring
	case replica.OutcomeNoQuorum:
		p.options.Metrics.NoQuorum.Inc()
		return router.ReplyNoQuorum
	case replica.OutcomeOverloaded:
		p.options.Metrics.Overloaded.Inc()
		return router.ReplyOverloaded
	default:
		p.options.Metrics.Unknown.Inc()
		return router.ReplyUnknown
	}
}
