// Package flowcontrol decides which of a replica's client operations start, wait or are refused. A DelayMeter measures the one
// signal, a Window limits the cost in flight by it, and a Controller queues and refuses the excess. The package is pure, and
// affects no safety rule. This file has all its limits, and journal/design/flow-control.md the measurements behind them.
package flowcontrol

import "time"

// The signal.
const (
	// updateInterval is the period at which the signal and the window change.
	updateInterval = 25 * time.Millisecond
	// The signal is the lowest mean of filterLength intervals.
	filterLength = 3
	// OverloadDelay is a backlog delay at which replicas can miss each other's timeouts.
	OverloadDelay = 50 * time.Millisecond
	// linkTarget is the wait for a link above which the window shrinks.
	linkTarget = 30 * time.Millisecond
	// minorityOwnTarget is the lowest target for the own delay while no majority is saturated. The other sites' writes cause most of that delay.
	minorityOwnTarget = 250 * time.Millisecond
	// maxOwnDelay stops all starts. A write behind a longer backlog would often time out, with an unknown outcome.
	maxOwnDelay = 600 * time.Millisecond
	// maxRunQueueDelay bounds the part of client connections in the signal. Their wait alone must not stop all starts.
	maxRunQueueDelay = maxOwnDelay / 2
)

// regulation says how a Controller follows the delays.
type regulation struct {
	targets Delays
	// Each released unit shrinks the window by the excess over a target, divided by decreaseTime. That exceeds the time until the effect shows.
	decreaseTime time.Duration
	// A delay that has exceeded its target for less than burstDuration only stops the growth, up to maxBurstDelay.
	burstDuration time.Duration
	// releaseTime spreads the starts that a batch of replies allows. A burst would otherwise recur in each round trip.
	releaseTime time.Duration
	// minQueueLength is the lowest limit on the number of waiting operations.
	minQueueLength int
	// overdraft is the cost by which the slots that are not hot may exceed the window.
	overdraft int
}

// regulations has one for each sheddingState.
var regulations = [...]regulation{
	// A slow replica has the time to redirect its clients.
	notShedding: {
		targets:      Delays{Majority: 40 * time.Millisecond, Own: 300 * time.Millisecond, Link: linkTarget},
		decreaseTime: 500 * time.Millisecond, burstDuration: time.Second, releaseTime: 40 * time.Millisecond, minQueueLength: MaxWaitingCount,
	},
	sheddingAllSlots: {
		targets:      Delays{Majority: 20 * time.Millisecond, Own: 40 * time.Millisecond, Link: linkTarget},
		decreaseTime: 400 * time.Millisecond, burstDuration: 500 * time.Millisecond, releaseTime: 40 * time.Millisecond,
		minQueueLength: 8 * quantum, overdraft: 2 * minSize,
	},
	// The processors keep idle moments and the hot slots start evenly, so the other slots wait for no backlog.
	sheddingHotSlots: {
		targets:      Delays{Majority: 7800 * time.Microsecond, Own: 40 * time.Millisecond, Link: linkTarget},
		decreaseTime: time.Second, releaseTime: 80 * time.Millisecond, minQueueLength: 24 * quantum, overdraft: 1024,
	},
}

// The window. Its sizes are in units of Cost.
const (
	// InitialSize may start without evidence of capacity. minSize keeps a saturated partition committing.
	InitialSize, minSize = 2048, 64
	// maxDecrease is below 1, so that operations keep starting while the window shrinks.
	maxDecrease = 0.75
	// An operation takes more than lowestRoundTripCount round trips, with its flushes and its release.
	lowestRoundTripCount = 1.2
	// Without an excess, each executed unit adds minGain, and gainPerQuietSecond for each second since the last excess, up to
	// maxProbingGain. It adds up to slowStartGain while there is neither congestion nor shedding.
	minGain, gainPerQuietSecond, maxProbingGain, slowStartGain = 0.04, 0.15, 0.5, 5
	// The size then also allows the highest rate of about provenRateDecayTime, less restoreDiscount of it at the target, up to
	// restoredHeadroom times the cost in flight. A burst of starts counts for up to maxSurplusDuration.
	restoreDiscount, restoredHeadroom       = 0.6, 1.5
	provenRateDecayTime, maxSurplusDuration = 8 * time.Second, 100 * time.Millisecond
	// Operations that fill the window for stallTimeout without a delay wait for a site, a partition or a clock. Each interval then multiplies the size by stallGrowth.
	stallTimeout, stallGrowth = 250 * time.Millisecond, 1.06
	// The growth is divided by Feedback.WriteShare, within these bounds.
	minWriteShare, maxWriteShare = 1.0 / 3, 2
	// Each interval adds excessWeight times its excess to the congestion, which counts from congestionThreshold on.
	excessWeight, congestionThreshold, maxCongestion = 10, 500 * time.Millisecond, 2500 * time.Millisecond
	// The size tends to at most idleHeadroom times the cost in flight, which covers a failover. It does so in idleDecayTime,
	// so a recurring burst keeps its window. An excess of unusedSizeExcess removes all above congestedHeadroom times that cost.
	idleHeadroom, idleDecayTime         = 5, 5 * time.Second
	congestedHeadroom, unusedSizeExcess = 1.25, 100 * time.Millisecond
	// A burst leaves the size burstHeadroom times the cost in flight. The part of the majority's delay above maxBurstDelay is an
	// excess at once, and so is that of the own delay above maxOwnBurstDelay.
	burstHeadroom, maxBurstDelay, maxOwnBurstDelay = 2, 120 * time.Millisecond, 300 * time.Millisecond
	// rateTimeConstant is that of the mean rate of releases.
	rateTimeConstant = 400 * time.Millisecond
	// A slot is hot while its cost exceeds both minHotCost and the cost in flight over maxHotSlotCount.
	maxHotSlotCount, minHotCost = 8, minSize / 2
	// Only hot slots are shed while they have minHotShare of the starts. Each start has the weight hotShareSmoothing.
	minHotShare, hotShareSmoothing = 0.4, 1.0 / 256
	// Slow links do not limit the first maxLocalCost units that cross no link.
	maxLocalCost = 512
)

// The queue.
const (
	// MaxWait is the wait after which an operation is refused. Below that, a bulk load is only slowed down.
	MaxWait = time.Second
	// MaxWaitingCount is the length of the queue at which an operation is refused.
	MaxWaitingCount = 22 << 10
	// expiryInterval is the period of the check of MaxWait, which visits every waiting session.
	expiryInterval = 20 * time.Millisecond
	// A refusal shows that the clients do not slow down, and starts shedding. The wait is then at most sheddingWait.
	sheddingWait = 100 * time.Millisecond
	// A queue that has not been empty for standingQueueDuration is then short: one operation for shortQueueDivisor units in flight.
	standingQueueDuration, shortQueueDivisor = 250 * time.Millisecond, 32
	// Shedding ends once half of the window has been unused for SheddingDuration, or all is answered and none has arrived for idleTimeout.
	SheddingDuration, idleTimeout = 500 * time.Millisecond, 50 * time.Millisecond
	// A read waits for the disk for maxDiskWait, so the later operations of its session do not reach MaxWait.
	maxDiskWait = MaxWait - sheddingWait
	// Reads that have waited start at one unit in diskUnitTime, in bursts of maxDiskBurst.
	diskUnitTime, maxDiskBurst = 10 * time.Microsecond, 10 * time.Millisecond

	// quantum is the cost that a slot, and a session within its slot, may start in one round.
	quantum = 8
	// An operation starts once its session has saved up its cost or maxRequiredDeficit, so the largest do not starve.
	maxRequiredDeficit = 8 * quantum
	// While new sessions keep arriving, one round takes as long as the whole queue, so saving up would outlast sheddingWait.
	// After borrowingDelay, a session with at most maxBorrowerLength operations may therefore owe maxRequiredDeficit.
	borrowingDelay    = sheddingWait / 2
	maxBorrowerLength = quantum / 2
)
