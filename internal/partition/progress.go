package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// progressTimeout exceeds the deadline of a command, so a replica without progress for that long has failed its clients.
const progressTimeout = 5 * time.Second

// isStalled reports whether the stable position, which advances without load too, has stood still for progressTimeout.
func (p *Partition) isStalled() bool {
	gauges := p.observer.gauges.Load()
	return gauges != nil && gauges.IsStalled
}

// stallDetector finds a replica that claims to serve, but completes nothing.
type stallDetector struct {
	stable       order.Position
	progressTime time.Duration
}

// checkStall reports whether the replica has served for progressTimeout at one stable position.
func (d *stallDetector) checkStall(status *replica.Status, now time.Duration) bool {
	if !status.IsServing || status.Stable != d.stable {
		d.stable, d.progressTime = status.Stable, now
	}
	return now-d.progressTime >= progressTimeout
}
