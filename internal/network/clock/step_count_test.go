package clock

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestStepCountOmitsTheStartAndSlews(t *testing.T) {
	m := &Monitor{estimator: &estimator{}}
	c := &m.estimator.clock
	c.setOffset(0, time.Hour)
	c.startSlew(0, time.Hour, time.Hour+time.Second, siteSlewDivisor)
	if count := m.GetStepCount(); count != 0 {
		t.Errorf("the step count is %d after the start and a slew; expected 0", count)
	}
	c.stepToPeer(0, &peerState{lastProbe: probe{protocolTime: order.Timestamp(2 * time.Hour)}})
	if count := m.GetStepCount(); count != 1 {
		t.Errorf("the step count is %d after a step to a peer; expected 1", count)
	}
}
