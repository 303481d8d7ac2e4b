package partition

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/replica"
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
