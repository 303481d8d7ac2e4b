package partition

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	// pageSweepPeriodFactor is the time between two steps, as a multiple of the time that one takes to execute.
	pageSweepPeriodFactor = 8
	// maxPageStepTime bounds one measurement, which may include a pause of the process. It also stands for a failed step.
	maxPageStepTime = 250 * time.Millisecond
	// pageStepSampleCount is the inverse weight of one measurement in the moving average.
	pageStepSampleCount = 4
)

// proposePageSweeps passes the steps of each search to propose, spread over at least sweepInterval. A step whose
// pages are on disk takes far longer than another, so their rate follows their measured execution time.
func proposePageSweeps(ctx context.Context, searches <-chan []command.Operation, propose func(command.Operation, func(replica.Result))) {
	var meanStepTime atomic.Int64
	recordResult := func(result replica.Result) {
		stepTime := min(result.Usage.Duration, maxPageStepTime)
		if !isSweepAnswered(result) {
			stepTime = maxPageStepTime
		}
		meanStepTime.Add((int64(stepTime) - meanStepTime.Load()) / pageStepSampleCount)
	}
	for steps := range searches {
		nextTime := time.Now()
		for _, step := range steps {
			propose(step, recordResult)
			nextTime = nextTime.Add(max(sweepInterval/time.Duration(len(steps)), pageSweepPeriodFactor*time.Duration(meanStepTime.Load())))
			if timer.SleepFor(ctx, time.Until(nextTime)) != nil {
				return
			}
		}
	}
}

// startPageSweeper returns a function that searches for pages to free in owned, unless the previous search still
// waits for its turn, and one that ends the proposals after ctx has ended.
func (p *Partition) startPageSweeper(ctx context.Context) (searchGarbage func(owned slotmap.Table), stop func()) {
	searches := make(chan []command.Operation, 1)
	var proposer sync.WaitGroup
	proposer.Go(func() {
		proposePageSweeps(ctx, searches, func(step command.Operation, done func(replica.Result)) { p.proposeSweep(step, true, done) })
	})
	searchGarbage = func(owned slotmap.Table) {
		if len(searches) > 0 {
			return
		}
		if steps := p.options.Machine.CollectGarbage(); len(steps) > 0 {
			searches <- claimSlots(steps, owned)
		}
	}
	return searchGarbage, func() {
		close(searches)
		proposer.Wait()
	}
}
