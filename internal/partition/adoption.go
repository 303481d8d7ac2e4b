package partition

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// adoptionInterval is the period of the scan for imported slots that the partition's table lacks.
const adoptionInterval = time.Second

// slotAdopter adds imported slots to the table if their source has not, for example because it has lost its majority.
// The sweep covers only the slots of the table, and owns the slotAdopter.
type slotAdopter struct {
	scanTime  time.Time
	isRunning atomic.Bool
	running   sync.WaitGroup
}

func (a *slotAdopter) adoptImportedSlots(ctx context.Context, p *Partition) {
	if time.Since(a.scanTime) < adoptionInterval || a.isRunning.Load() {
		return
	}
	a.scanTime = time.Now()
	if imported := p.options.Machine.ListImportedSlots(p.options.ID); !p.GetStatus().Configuration.Ownership.Table.Includes(imported) {
		a.isRunning.Store(true)
		a.running.Go(func() {
			defer a.isRunning.Store(false)
			_ = p.AdoptSlots(ctx, imported) // The next scan repeats a failed attempt.
		})
	}
}
