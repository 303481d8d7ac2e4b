package partition

import "github.com/vurelia/onetrip/internal/consensus/replica"

// addClockBounds also serves a node without max_clock_error, while it has an unfinished leased epoch.
func (p *Partition) addClockBounds(now *replica.Clock) {
	if p.options.Cluster.MaxClockError != 0 || p.replica != nil && p.replica.HasLeasedEpoch() {
		now.Earliest, now.Latest = p.options.ReadClockBounds()
	}
}
