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

// earlyPreviewer previews writes on the goroutine that submits them, if they are large or the loop is busy enough to use its executor.
type earlyPreviewer struct {
	// now is the order.Timestamp of the last step.
	now        atomic.Int64
	isLoopBusy atomic.Bool

	mutex     sync.Mutex
	previewer statemachine.Previewer
	payloads  [1][]byte
}

func (p *Partition) publishPreviewTime() {
	p.overlap.earlyPreviewer.now.Store(int64(p.interval.Earliest))
	p.overlap.earlyPreviewer.isLoopBusy.Store(time.Since(p.executor.startTime) < maxOverlap)
}

// previewEarly leaves to the loop each write whose preview could raise its cost.
func (p *Partition) previewEarly(submitted *submission) {
	e, write := &p.overlap.earlyPreviewer, &submitted.operation
	now := order.Timestamp(e.now.Load())
	if isLarge := len(write.Payload) >= replica.MinOffloadedCost*command.BytesPerCostUnit; !isLarge && !e.isLoopBusy.Load() {
		return
	}
	if now == 0 || !submitted.needsPreview() || submitted.isHandoverStep || p.mayTouchLongValues(write) || !e.mutex.TryLock() {
		return
	}
	defer e.mutex.Unlock()
	if e.previewer == nil {
		e.previewer = p.options.Machine.NewStorePreviewer()
	}
	e.payloads[0] = write.Payload
	e.previewer.PrefetchMemory(e.payloads[:])
	e.payloads[0] = nil
	if preview := e.previewer.PreviewWrite(now, write.Payload); len(preview.RewrittenBytes) == 0 && preview.ReplyBytes == 0 {
		submitted.declareHiddenKeys(&preview)
		submitted.isPreviewed = true
	}
}
