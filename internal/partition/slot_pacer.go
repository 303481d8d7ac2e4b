package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

const (
	// The replica is congested while its uninterrupted work and the wait of its clients for a thread exceed maxUncongestedDelay.
	maxUncongestedDelay = 10 * time.Millisecond
	// targetCongestion is the fraction of the time for which it may be so. A lower one trades goodput for latency.
	targetCongestion = 0.35
	// slotRateGain is the relative change of the rate in one window, for each unit of deviation from targetCongestion.
	slotRateGain = 0.1
	// A backlog shrinks fast enough if drainingRatio of the finished cost starts. A lower rate would idle the replicas afterwards.
	drainingRatio = 0.85
	// A slot may always have minSlotShare of the started cost. An overload by many slots is thus left to the limiter.
	minSlotShare = 0.125
	// Below minUtilization, the rate stems from an overload that has ended, and would take seconds to reach the capacity.
	minUtilization = 0.25
	// minSlotRate is in units a second.
	minSlotRate = 100
	// rateSmoothing is the weight of one window in a mean rate, and that of the peers' rates in slotRate.
	rateSmoothing = 0.25
)

// slotPacer limits the rate of each slot during an overload of the processors. The limiter alone keeps a backlog at
// every replica, behind which the other slots would wait. See journal/design/hot-slot-isolation.md.
type slotPacer struct {
	// nextStartTimes is nil while no slot is paced.
	nextStartTimes *[slotmap.SlotCount]time.Duration
	// The rates are in units a second. slotRate is the limit, and the others are means over all slots.
	slotRate, startRate, finishRate float64
	// utilization is the mean fraction of the time for which the replica works or is congested.
	utilization float64
	// ownUtilization is the same, except that a saturated window raises it only with hasOwnBacklog.
	ownUtilization float64
	// hasOwnBacklog is set while this replica is saturated itself, or does not serve.
	hasOwnBacklog bool
	// pacingEnd is extended by each saturated window and each delayed operation.
	pacingEnd time.Duration

	// These describe the current window.
	startedCost, finishedCost       int
	workDuration, congestedDuration time.Duration
	hasDelayed                      bool

	windowStart, lastStepEnd, workStart time.Duration
	hasWork                             bool
}

// canStart allows a burst of maxBusyPeriod, so that a long step does not lower the rate.
func (s *slotPacer) canStart(now time.Duration, slot uint16) bool {
	return s.nextStartTimes == nil || s.nextStartTimes[slot] <= now+maxBusyPeriod
}

func (s *slotPacer) chargeSlot(now time.Duration, slot uint16, cost int) {
	if s.startedCost += cost; s.nextStartTimes != nil {
		s.nextStartTimes[slot] = max(s.nextStartTimes[slot], now) + min(time.Duration(float64(cost)/s.slotRate*float64(time.Second)), targetStepDelay)
	}
}

// recordStep notes one step of the loop. hasWork means that it has left work to the next step or to the executor.
func (s *slotPacer) recordStep(start, end time.Duration, hasWork bool, queueDelay time.Duration) {
	if !s.hasWork {
		s.workStart = start
	}
	s.workDuration += end - max(s.workStart, s.lastStepEnd)
	if delay := end - s.workStart + queueDelay; delay > maxUncongestedDelay {
		s.congestedDuration += min(end-s.lastStepEnd, delay-maxUncongestedDelay)
	}
	s.lastStepEnd, s.hasWork = end, hasWork
}

// adjustRate ends a window that is complete. shareRate is Replica.ShareSlotRate. The sites average their rates, so
// they get equal shares, and one site's noise has little effect.
func (s *slotPacer) adjustRate(isSaturated bool, shareRate func(rate uint32, isBusy bool) float64) {
	now, window := s.lastStepEnd, s.lastStepEnd-s.windowStart
	if window < limiterWindow {
		return
	}
	congestion, hasDelayed := float64(s.congestedDuration)/float64(window), s.hasDelayed && s.nextStartTimes != nil
	s.startRate += rateSmoothing * (float64(s.startedCost)/window.Seconds() - s.startRate)
	s.finishRate += rateSmoothing * (float64(s.finishedCost)/window.Seconds() - s.finishRate)
	windowUtilization := min(float64(s.workDuration)/float64(window)+congestion, 1)
	s.ownUtilization += rateSmoothing * (windowUtilization - s.ownUtilization)
	if s.utilization += rateSmoothing * (windowUtilization - s.utilization); isSaturated {
		s.utilization = 1
	}
	if isSaturated && s.hasOwnBacklog {
		s.ownUtilization = 1
	}
	s.windowStart, s.startedCost, s.finishedCost, s.workDuration, s.congestedDuration, s.hasDelayed = now, 0, 0, 0, 0, false
	var reportedRate uint32
	if hasDelayed && s.utilization >= minUtilization {
		reportedRate = uint32(s.slotRate)
	}
	peerRate := shareRate(reportedRate, 2*s.ownUtilization > 1)
	if s.utilization < minUtilization && peerRate == 0 {
		s.pacingEnd = now
	} else if isSaturated || hasDelayed {
		s.pacingEnd = now + maxAdmissionWait
	}
	switch drainingRate := drainingRatio * s.finishRate; {
	case now >= s.pacingEnd:
		s.nextStartTimes = nil
	case s.nextStartTimes == nil:
		s.nextStartTimes, s.slotRate = new([slotmap.SlotCount]time.Duration), s.finishRate
	case max(s.startRate, s.slotRate) < drainingRate:
		s.slotRate += rateSmoothing * (drainingRate - max(s.startRate, s.slotRate))
	default:
		s.slotRate *= 1 + slotRateGain*(targetCongestion-congestion)
	}
	if peerRate > 0 {
		s.slotRate += rateSmoothing * (peerRate - s.slotRate)
	}
	s.slotRate = max(s.slotRate, minSlotShare*s.startRate, minSlotRate)
}
