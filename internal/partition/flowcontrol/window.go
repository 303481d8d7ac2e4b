package flowcontrol

import (
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// Cost is what an operation holds of a Window, in units of about 10 µs of a replica's time.
type Cost struct {
	Slot  uint16
	Total int
	// Local is the part of Total that loads no link.
	Local int
}

// Feedback is what a Window learns in each interval of the DelayMeter.
type Feedback struct {
	Delays
	// RoundTrip is that to the nearest majority, or zero if it is unknown.
	RoundTrip time.Duration
	// WriteShare is this replica's rate of writes divided by the mean of all sites.
	WriteShare float64
	// IsMajoritySaturated is set while the controllers of a majority report IsSaturated.
	IsMajoritySaturated bool
}

// Window limits the cost that a replica has started and that a majority has not executed. It reacts to queueing delays, and
// not to latency, which also rises when a site fails. Its size changes with each released unit, and so at the pace of the replicas.
//
// Invariants:
//  1. minSize <= size.
//  2. 0 <= localCost <= inFlightCost, which is the sum of slotCosts. None of those is negative.
type Window struct {
	size                    float64
	inFlightCost, localCost int
	slotCosts               *[slotmap.SlotCount]int32
	// releasingCost has been executed here, and is not available yet.
	releasingCost float64
	advanceTime   time.Duration

	feedback Feedback
	// gain is the change of size for each released unit.
	gain float64
	// congestion rises with each excess delay, and falls with time.
	congestion time.Duration
	// stallDuration is the time for which the window has been about full without an execution, and quietDuration that without an excess delay.
	stallDuration, quietDuration time.Duration
	// excessDuration is the time for which a delay of processors has exceeded its target without interruption.
	excessDuration time.Duration
	// overdraft is the cost by which the slots that are not hot may exceed size.
	overdraft int
	// isLimitedByLinks is set if the last excess delay was that of the links.
	isLimitedByLinks bool
	// releaseRate is the mean cost released in a second, and provenRate its recent maximum without an excess delay.
	releaseRate, provenRate float64
	// surplusCost is that by which the recent starts have exceeded the rate of restoreRate.
	surplusCost float64

	// These cover the time since updateTime.
	peakCost, startedCost, releasedCost int
	updateTime                          time.Duration
}

func newWindow() Window {
	return Window{size: InitialSize, gain: slowStartGain, slotCosts: new([slotmap.SlotCount]int32)}
}

// GetSize returns the limit on the cost in flight.
func (w *Window) GetSize() int { return int(w.size) }

// GetInFlightCost returns the cost that has been charged and not released.
func (w *Window) GetInFlightCost() int { return w.inFlightCost }

// GetDelays returns those of the last update.
func (w *Window) GetDelays() Delays { return w.feedback.Delays }

// IsCongested reports whether the delays have lately exceeded their targets by more than a little.
func (w *Window) IsCongested() bool { return w.congestion > congestionThreshold }

// getOverdraft returns the cost by which an operation on slot may exceed the size. A hot slot may discount some of the
// other slots' cost, so that their bursts do not interrupt it.
func (w *Window) getOverdraft(slot uint16) int {
	if w.isHot(slot) {
		return min(w.inFlightCost-int(w.slotCosts[slot]), w.overdraft/2)
	}
	return w.overdraft
}

// hasCapacity reports whether an operation with overdraft may start. exemptCost in flight does not count.
func (w *Window) hasCapacity(overdraft, exemptCost int) bool {
	if w.isLimitedByLinks {
		overdraft = min(w.localCost, maxLocalCost)
	}
	return float64(w.inFlightCost-exemptCost-overdraft)+w.releasingCost < w.size && w.feedback.Own <= maxOwnDelay
}

func (w *Window) isHot(slot uint16) bool {
	return int(w.slotCosts[slot]) > max(w.inFlightCost/maxHotSlotCount, minHotCost)
}

// Charge adds the cost of an operation that starts, or a later increase of it.
func (w *Window) Charge(cost Cost) {
	w.inFlightCost, w.localCost = w.inFlightCost+cost.Total, w.localCost+cost.Local
	w.slotCosts[cost.Slot] += int32(cost.Total)
	w.peakCost, w.startedCost = max(w.peakCost, w.inFlightCost), w.startedCost+max(cost.Total, 0)
}

// Release follows the answer to an operation. Only an execution is evidence of capacity.
func (w *Window) Release(cost Cost, isExecuted bool) {
	if w.Charge(Cost{cost.Slot, -cost.Total, -cost.Local}); w.slotCosts[cost.Slot] < 0 || w.localCost < 0 || w.inFlightCost < w.localCost {
		panic(fmt.Sprintf("the release of %+v leaves a cost of %d in flight, with a local part of %d and %d on its slot",
			cost, w.inFlightCost, w.localCost, w.slotCosts[cost.Slot]))
	}
	switch size := w.size + w.gain*float64(cost.Total); {
	case w.gain < 0:
		w.size = min(w.size, max(size, w.getLowestSize()))
	case isExecuted:
		w.size = max(w.size, min(size, idleHeadroom*float64(w.peakCost)))
	}
	if isExecuted {
		w.releasingCost, w.releasedCost = w.releasingCost+float64(cost.Total), w.releasedCost+cost.Total
	}
}

// getLowestSize is below the cost that the recent rate keeps in flight without a queue. An outdated delay thus idles no replica.
func (w *Window) getLowestSize() float64 {
	return max(w.releaseRate*w.feedback.RoundTrip.Seconds()*lowestRoundTripCount-float64(w.overdraft), minSize)
}

// advanceRelease makes answered cost available once the majority has probably executed it too.
func (w *Window) advanceRelease(now, releaseTime time.Duration) {
	timeConstant := releaseTime + max(w.feedback.Majority-w.feedback.Own, 0)
	w.releasingCost *= float64(timeConstant) / float64(timeConstant+now-w.advanceTime)
	w.advanceTime = now
}

func (w *Window) update(now time.Duration, feedback Feedback, shedding sheddingState) {
	w.releaseRate = (w.releaseRate*rateTimeConstant.Seconds() + float64(w.releasedCost)) / (rateTimeConstant + now - w.updateTime).Seconds()
	elapsed, usedCost := min(now-w.updateTime, 2*updateInterval), float64(w.peakCost)+w.releasingCost // A pause shows nothing about the load.
	if w.stallDuration += elapsed; w.releasedCost > 0 || float64(w.inFlightCost)*stallGrowth*stallGrowth < w.size {
		w.stallDuration = 0
	}
	w.provenRate *= 1 - float64(elapsed)/float64(provenRateDecayTime)
	w.surplusCost += float64(w.startedCost)
	w.feedback, w.updateTime, w.peakCost, w.startedCost, w.releasedCost = feedback, now, w.inFlightCost, 0, 0

	targets := regulations[shedding].targets
	if w.overdraft = regulations[shedding].overdraft; !feedback.IsMajoritySaturated {
		targets.Own = max(targets.Own, minorityOwnTarget)
	}
	processorExcess := max(feedback.Majority-targets.Majority, feedback.Own-targets.Own, 0)
	if w.excessDuration += elapsed; processorExcess == 0 {
		w.excessDuration = 0
	} else if w.excessDuration < regulations[shedding].burstDuration {
		processorExcess = max(feedback.Majority-maxBurstDelay, feedback.Own-maxOwnBurstDelay, 0)
	}
	if excess := max(processorExcess, feedback.Link-targets.Link); excess > 0 {
		// A small excess must undo the growth that a small deficit allows, or the delay would settle far above its target.
		smallDecrease := minGain * min(float64(excess)/float64(targets.Majority), 0.5)
		w.gain = -min(smallDecrease+float64(excess)/float64(regulations[shedding].decreaseTime), maxDecrease)
		w.congestion, w.isLimitedByLinks = min(w.congestion+excessWeight*excess, maxCongestion), excess > processorExcess
		w.quietDuration, w.surplusCost = 0, 0
		w.reduceUnusedSize(max(congestedHeadroom*usedCost, w.getLowestSize()), float64(excess)/float64(unusedSizeExcess))
		return
	}
	if w.excessDuration > 0 {
		w.gain, w.quietDuration, w.surplusCost = 0, 0, 0
		w.reduceUnusedSize(max(burstHeadroom*usedCost, w.getLowestSize()), float64(max(feedback.Majority-targets.Majority, 0))/float64(unusedSizeExcess))
		return
	}
	w.congestion, w.quietDuration = max(w.congestion-elapsed, 0), w.quietDuration+elapsed
	w.reduceUnusedSize(max(idleHeadroom*usedCost, InitialSize), float64(elapsed)/float64(idleDecayTime))
	w.provenRate = max(w.provenRate, w.releaseRate)
	usedTargetShare := float64(feedback.Majority) / float64(targets.Majority)
	w.restoreRate((1-restoreDiscount*usedTargetShare)*w.provenRate, elapsed, usedCost)
	// Each site grows by about as many units, which equalizes their shares.
	w.gain = min(minGain+gainPerQuietSecond*w.quietDuration.Seconds(), maxProbingGain) / min(max(feedback.WriteShare, minWriteShare), maxWriteShare)
	w.gain *= 1 - usedTargetShare
	if !w.IsCongested() && shedding == notShedding {
		if w.size, w.isLimitedByLinks = max(w.size, InitialSize), false; w.stallDuration > stallTimeout {
			w.size *= stallGrowth
		}
		w.gain = max(w.gain, slowStartGain*(1-float64(max(feedback.Majority, feedback.Own))/float64(targets.Majority)))
	}
}

// restoreRate adds the size that the starts lack for rate. Most delays on shared machines are pauses, after which
// the capacity is as before. A link that has become slower would need too long to drain a wrong guess.
func (w *Window) restoreRate(rate float64, elapsed time.Duration, usedCost float64) {
	w.surplusCost = min(w.surplusCost-rate*elapsed.Seconds(), rate*maxSurplusDuration.Seconds())
	if !w.isLimitedByLinks && w.quietDuration > filterLength*updateInterval { // One short cycle in a backlog lowers the delay for that long.
		w.size = max(w.size, min(w.size-w.surplusCost, restoredHeadroom*usedCost+rate*elapsed.Seconds()))
	}
	w.surplusCost = max(w.surplusCost, 0)
}

// reduceUnusedSize removes fraction of the size above usableSize.
func (w *Window) reduceUnusedSize(usableSize, fraction float64) {
	w.size -= max(w.size-usableSize, 0) * min(fraction, 1)
}
