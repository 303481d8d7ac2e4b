package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// addClockBounds also serves a node without max_clock_error, while it has an unfinished leased epoch.
func (p *Partition) addClockBounds(now *replica.Clock) {
	if p.options.Cluster.MaxClockError != 0 || p.replica != nil && p.replica.HasLeasedEpoch() {
		now.Earliest, now.Latest = p.options.ReadClockBounds()
	}
}

// executeLog includes the waits for the leases of the log's epochs, so that a salvage finds the writes after them.
func (p *Partition) executeLog() {
	for waitEnd := p.replica.ExecuteLog(p.readClock()); waitEnd != 0; waitEnd = p.replica.ExecuteLog(p.readClock()) {
		for time.Since(p.start) < waitEnd { // Each input resumes the loop.
			p.loop.SuspendUntil(p.start.Add(waitEnd))
		}
	}
}
