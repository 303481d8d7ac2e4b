package partition

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// earlyDryRunner dry runs writes on the goroutine that submits them, if they are large or the loop is busy enough to use its executor.
type earlyDryRunner struct {
	// now is the order.Timestamp of the last step.
	now        atomic.Int64
	isLoopBusy atomic.Bool

	mutex     sync.Mutex
	dryRunner *statemachine.SingleDryRunner
}

func (p *Partition) publishDryRunTime() {
	p.overlap.earlyDryRunner.now.Store(int64(p.interval.Earliest))
	p.overlap.earlyDryRunner.isLoopBusy.Store(time.Since(p.executor.startTime) < maxOverlap)
}

// dryRunEarly leaves to the loop each write whose dry run could raise its cost.
func (p *Partition) dryRunEarly(submitted *submission) {
	e, write := &p.overlap.earlyDryRunner, &submitted.operation
	now := order.Timestamp(e.now.Load())
	if isLarge := len(write.Payload) >= replica.MinOffloadedCost*command.BytesPerCostUnit; !isLarge && !e.isLoopBusy.Load() {
		return
	}
	if now == 0 || !submitted.needsDryRun() || submitted.isSlotMigrationStep || p.mayTouchLongValues(write) || !e.mutex.TryLock() {
		return
	}
	defer e.mutex.Unlock()
	if e.dryRunner == nil {
		e.dryRunner = p.options.Machine.NewSingleDryRunner()
	}
	if dryRun := e.dryRunner.DryRunWrite(now, write); len(dryRun.RewrittenBytes) == 0 && dryRun.ReplyBytes == 0 {
		submitted.applyDryRun(&dryRun)
		submitted.hasDryRun = true
	}
}
