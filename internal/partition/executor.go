package partition

import (
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// maxOverlap is how long the loop runs beside one batch. It then waits, so that a replica whose disk hangs falls silent.
const maxOverlap = 40 * time.Millisecond

// executor runs large batches of proposals on its own fiber, while the loop receives, votes and flushes.
// It owns the state machine from startBatch until collectBatch returns true. Only the loop calls its methods.
type executor struct {
	fiber                *fiber.Fiber
	hasBatch, isStopping atomic.Bool
	isBusy               bool
	startTime            time.Time
}

// startFiber calls runBatch and then wakeLoop for each batch.
func (e *executor) startFiber(runBatch, wakeLoop func()) {
	e.fiber = fiber.NewUrgent()
	e.fiber.Start(func() {
		for ; !e.isStopping.Load(); e.fiber.Suspend() {
			if e.hasBatch.Load() {
				runBatch()
				e.hasBatch.Store(false)
				wakeLoop()
			}
		}
	})
}

// stopFiber follows the end of the loop, and waits for a running batch.
func (e *executor) stopFiber() {
	e.isStopping.Store(true)
	e.fiber.Resume()
	e.fiber.Wait()
}

// startBatch implements replica.Options.StartBatch.
func (e *executor) startBatch(cost int) bool {
	if cost < replica.MinOffloadedCost {
		return false
	}
	e.isBusy, e.startTime = true, time.Now()
	e.hasBatch.Store(true)
	e.fiber.Resume()
	return true
}

// collectBatch returns true once for each batch, after its end.
func (e *executor) collectBatch() bool {
	isFinished := e.isFinished()
	e.isBusy = e.isBusy && !isFinished
	return isFinished
}

func (e *executor) isFinished() bool { return e.isBusy && !e.hasBatch.Load() }

func (e *executor) isOverdue() bool { return e.hasBatch.Load() && time.Since(e.startTime) > maxOverlap }
