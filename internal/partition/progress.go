package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/replica"
)

// progressTimeout exceeds the deadline of a command, so a replica without progress for that long has failed its clients.
const progressTimeout = 5 * time.Second

// IsHealthy is IsServing for health reports. It also requires that the stable position advances, as it does without load too.
func (p *Partition) IsHealthy() bool { return p.IsServing() && !p.GetGauges().IsStalled }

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
