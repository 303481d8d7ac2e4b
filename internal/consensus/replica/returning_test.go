package replica

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/peerdelay"
)

// The replica is no voter, flushes once a window, and executes nothing. During disconnectedDuration it has no majority, and flushes on time.
func TestStallingReplicaBecomesLearnerOnlyAfterItsReturnDuration(t *testing.T) {
	for name, test := range map[string]struct{ initialLag, disconnectedDuration, earliest, latest time.Duration }{
		"starved":      {initialLag: 200 * time.Millisecond, earliest: 2 * time.Second, latest: 3 * time.Second},
		"paused":       {initialLag: 8 * time.Second, earliest: 24 * time.Second, latest: 30 * time.Second},
		"disconnected": {disconnectedDuration: 8 * time.Second, earliest: 30 * time.Second, latest: 36 * time.Second},
		"long outage":  {initialLag: time.Hour, earliest: time.Minute, latest: 63 * time.Second},
	} {
		r := newSingaporeReplica(t, 7, 0)
		configuration := r.epochs.getLatest().configuration
		configuration.Scheme.Live = configuration.Scheme.Live.Without(r.site)
		stable := order.Position{Epoch: 1, Timestamp: order.Timestamp(time.Hour)}
		r.positions.stable = stable
		var elapsed, interval time.Duration
		for ; !r.IsLearner() && elapsed < 2*flapWindow; elapsed += interval {
			r.now = Clock{Monotonic: elapsed, Timestamp: stable.Timestamp.Add(test.initialLag + elapsed)}
			if elapsed < test.disconnectedDuration {
				r.links.connected, interval = knowledge.NewSiteSet(r.site), time.Millisecond
				r.recordFlush()
				continue
			}
			r.links.connected, interval = knowledge.NewFullSiteSet(len(r.peers)), peerdelay.Window
			for site := 1; site < len(r.peers); site++ {
				r.peers[site].header.stable = order.Position{Epoch: 1, Timestamp: r.now.Timestamp}
			}
			r.recordFlush()
		}
		if elapsed < test.earliest || elapsed > test.latest {
			t.Errorf("%s: the replica becomes a learner after %v; expected %v to %v", name, elapsed, test.earliest, test.latest)
		}
	}
}
