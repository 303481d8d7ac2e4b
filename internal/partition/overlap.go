package partition

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// overlapState lets the loop start and answer operations while the executor has the machine.
type overlapState struct {
	dryRunner      statemachine.DryRunner
	earlyDryRunner earlyDryRunner
	// machineInterval is that of the last step which began with the machine.
	machineInterval order.Interval
	// waiting starts with an operation that needs the machine. The later ones must not overtake it.
	waiting []submission
	// results are held from the end of one batch until the start of the next, within one step.
	isHoldingResults bool
	results          []heldResult
}

type heldResult struct {
	started *startedOperation
	replica.Result
}

func (s *startedOperation) receiveResult(result replica.Result) {
	cacheline.PrefetchCallback(s.done)
	if p := s.partition; p.overlap.isHoldingResults {
		p.overlap.results = append(p.overlap.results, heldResult{s, result})
	} else {
		p.finishOperation(s, result)
	}
}

func (p *Partition) releaseResults() {
	for _, held := range p.overlap.results {
		p.finishOperation(held.started, held.Result)
	}
	clear(p.overlap.results)
	p.overlap.results, p.overlap.isHoldingResults = p.overlap.results[:0], false
}

func (p *Partition) getDryRunner() statemachine.DryRunner {
	if p.executor.isBusy {
		return p.overlap.dryRunner
	}
	return p.options.Machine
}

// takeMachine begins a step while the executor is idle. After a batch it starts the next, unless the loop needs the machine.
func (p *Partition) takeMachine(hasExecuted, hasCalls bool) {
	o := &p.overlap
	o.dryRunner, o.machineInterval = p.options.Machine.GetStoreDryRunner(), p.interval
	p.publishDryRunTime()
	if o.isHoldingResults = hasExecuted; hasExecuted {
		p.replica.NotifyExecuted(!hasCalls && len(o.waiting) == 0 && p.backgroundReads.queue.GetLength() == 0)
	}
}

// startArrivals starts the operations of a step. After a large batch another is likely, so it starts that first.
func (p *Partition) startArrivals(arrived []submission, followsLargeBatch bool) {
	arrived = p.queueMigrationSteps(arrived)
	defer p.startMigrationSteps()
	if followsLargeBatch {
		if len(p.overlap.waiting) > 0 {
			p.releaseResults()
			p.startOperations(p.overlap.waiting)
			p.overlap.waiting = nil
		} else if linearizable := p.startBackgroundReads(nil); len(linearizable) > 0 {
			p.releaseResults()
			p.admitOperations(linearizable)
		}
		p.replica.StartExecution(p.now)
		p.releaseResults()
	}
	if !p.executor.isBusy {
		p.startOperations(arrived)
		return
	}
	admissible := arrived[:0]
	for index := range arrived {
		switch submitted := &arrived[index]; {
		case submitted.startsWatch():
			p.startReadWatch(submitted)
		case len(p.overlap.waiting) > 0 || p.needsMachine(submitted):
			p.overlap.waiting = append(p.overlap.waiting, *submitted)
		case submitted.operation.Kind != command.KindStaleRead:
			admissible = append(admissible, *submitted)
		default:
			p.queueStaleRead(submitted)
		}
	}
	p.admitOperations(admissible)
}

func (p *Partition) needsMachine(submitted *submission) bool {
	return submitted.operation.Kind == command.KindStaleRead && !p.isLargeRead(&submitted.operation) ||
		p.wouldOvertakeStaleRead(submitted)
}
