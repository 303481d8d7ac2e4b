package partition

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestServingReplicaWithoutProgressIsStalled(t *testing.T) {
	var detector stallDetector
	for _, step := range []struct {
		now                 time.Duration
		stable              order.Timestamp
		isServing, expected bool
	}{
		{time.Minute, 1, false, false},
		{2 * time.Minute, 1, false, false},
		{2*time.Minute + progressTimeout/2, 1, true, false},
		{2*time.Minute + progressTimeout, 1, true, true},
		{3 * time.Minute, 2, true, false},
	} {
		status := replica.Status{IsServing: step.isServing, Stable: order.Position{Epoch: 1, Timestamp: step.stable}}
		if actual := detector.checkStall(&status, step.now); actual != step.expected {
			t.Errorf("checkStall returned %v at the step %+v", actual, step)
		}
	}
}

func TestStalledReplicaDoesNotServe(t *testing.T) {
	var p Partition
	p.isServing.Store(true)
	for _, isStalled := range []bool{true, false} {
		if p.observer.gauges.Store(&Gauges{IsStalled: isStalled}); p.IsServing() == isStalled {
			t.Errorf("with IsStalled %t, IsServing is %t", isStalled, p.IsServing())
		}
	}
}

func TestMaintenanceEndsServiceOfStalledReplica(t *testing.T) {
	p := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	var wasServing, isServing bool
	testutil.WaitUntil(t, "the replica serves", func() bool {
		testutil.RequireNoError(t, p.callOnLoop(t.Context(), func() error {
			if wasServing = p.IsServing() && p.GetStatus().IsServing; wasServing {
				p.observer.stallDetector = stallDetector{stable: p.GetStatus().Stable, progressTime: p.now.Monotonic - progressTimeout}
				p.publishMetrics()
				isServing = p.IsServing()
			}
			return nil
		}))
		return wasServing
	})
	if isServing {
		t.Errorf("IsServing is true after %v at one stable position", progressTimeout)
	}
}
