package partition

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// unagreedMonitor has a clock that is behind by freezeDuration, and an open interval that its peers have closed.
type unagreedMonitor struct{ *freezableMonitor }

func (m unagreedMonitor) ReadInterval() order.Interval {
	now := m.Monitor.ReadInterval()
	if now.Latest != 0 {
		now.Earliest, now.Uptime, now.HasAgreedPeer = now.Earliest.Add(-freezeDuration), order.Uptime{Process: 1, Elapsed: m.ReadUptime()}, true
	}
	return now
}

func TestSweeperRequestsResignationOnlyIfAPeerHasAgreedTime(t *testing.T) {
	for _, hasAgreedPeer := range []bool{false, true} {
		monitor := fixedMonitor{interval: order.Interval{HasAgreedPeer: hasAgreedPeer}}
		if isRequested := isResignationRequested(t, monitor, (*Partition).runSweeper); isRequested != hasAgreedPeer {
			t.Errorf("with HasAgreedPeer=%t, isRequested is %t", hasAgreedPeer, isRequested)
		}
	}
}

func TestCoordinatorWithoutAgreedTimeResigns(t *testing.T) {
	testutil.SkipIfShort(t)
	replicas := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))
	replicas[0].options.Monitor = unagreedMonitor{replicas[0].options.Monitor.(*freezableMonitor)}
	runReplicas(t, replicas)
	testutil.WaitUntil(t, "another site coordinates while site 0 is live", func() bool {
		latest := replicas[1].GetStatus().Configuration
		return latest != nil && latest.Coordinator != 0 && latest.Scheme.Live.Has(0)
	})
}
