package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/router"
)

// submission is a client's operation on its way to the loop.
type submission struct {
	session   router.Session
	operation command.Operation
	done      func(reply []byte)
}

// Submit runs an operation, and calls done once with its RESP reply. It never blocks.
func (p *Partition) Submit(session router.Session, operation command.Operation, done func(reply []byte)) {
	if !p.inbox.addSubmission(submission{session, operation, done}) {
		done(p.getRefusal(replica.OutcomeOverloaded))
	}
}

func (p *Partition) startOperation(now replica.Clock, submitted *submission) {
	operation, done := &submitted.operation, submitted.done
	isWrite := operation.Kind == command.KindWrite
	switch {
	case operation.Kind == command.KindStaleRead:
		done(p.readStale(now, operation.Payload))
		return
	case isWrite && p.options.Machine.IsBacklogged(), !p.admission.admitRequest(submitted.session):
		done(p.getRefusal(replica.OutcomeOverloaded))
		return
	case isWrite:
		operation.Keys = append(operation.Keys, p.options.Machine.FindHiddenKeys(now.Timestamp, operation.Payload)...)
	}
	start := now.Monotonic
	p.replica.Submit(now, replica.Request{
		Session: replica.SessionID{Source: submitted.session.Origin, Connection: submitted.session.Number},
		IsRead:  !isWrite,
		Keys:    operation.Keys,
		Payload: operation.Payload,
		Done: func(result replica.Result) {
			p.admission.finishRequest()
			if result.Outcome != replica.OutcomeExecuted {
				result.Reply = p.getRefusal(result.Outcome)
			} else if isWrite {
				p.recordWrite(result.AttemptCount, p.now.Monotonic-start)
			}
			done(result.Reply)
		},
	})
}

func (p *Partition) recordWrite(attemptCount int, latency time.Duration) {
	if attemptCount == 1 {
		p.options.Metrics.FirstWrites.Inc()
	} else {
		p.options.Metrics.RetriedWrites.Inc()
	}
	p.answeredWrites.Add(1)
	p.totalWriteLatency.Add(int64(latency))
}

func (p *Partition) readStale(now replica.Clock, payload []byte) []byte {
	if p.replica.GetStaleness(now) > p.options.Cluster.StaleReadLimit {
		return p.getRefusal(replica.OutcomeNoQuorum)
	}
	reply, _ := p.options.Machine.Read(now.Timestamp, payload)
	return reply
}

// getRefusal counts an outcome other than OutcomeExecuted and returns its error reply.
func (p *Partition) getRefusal(outcome replica.Outcome) []byte {
	switch outcome {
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
