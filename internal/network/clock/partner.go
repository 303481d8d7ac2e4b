package clock

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// StepToPartner steps the protocol clock forward to that of another partition, if that is over stepThreshold ahead.
// The probes then spread the step.
func (m *Monitor) StepToPartner(partnerTime order.Timestamp) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now, clock := m.readClocks(), &m.estimator.clock; clock.isSynchronized && partnerTime.Sub(clock.readTime(now.monotonic)) > stepThreshold {
		clock.setOffset(now.monotonic, time.Duration(partnerTime)-now.monotonic)
		m.estimator.discardSamples(now) // Rule T3.
	}
}
