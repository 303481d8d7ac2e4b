package flowcontrol

import "time"

// sheddingState says whose operations a Controller refuses.
type sheddingState uint8

const (
	notShedding sheddingState = iota
	sheddingAllSlots
	sheddingHotSlots
)

// Handler receives each operation of a Controller once.
type Handler[T any] interface {
	// StartOperation must charge the window, and returns the cost that it has charged.
	StartOperation(operation *T) (cost int)
	RefuseOperation(operation *T, cause Cause)
	// NeedsDisk reports whether operation is a read of a row that may be only on disk.
	NeedsDisk(operation *T) bool
}

// Controller starts the operations that its window allows, each session's in order. It queues or refuses the others.
type Controller[T any] struct {
	Window Window
	Queue  FairQueue[T]
	// ExemptCost is the part of the cost in flight that does not count against the window.
	ExemptCost int

	handler  Handler[T]
	shedding sheddingState
	disk     diskGate
	// hotShare is the share of hot slots in the recent starts.
	hotShare float64
	// arrivalTime is that of the last operation, and emptyTime that of the last step which began with an empty queue.
	now, arrivalTime, emptyTime, sheddingEnd, nextExpiryTime time.Duration
	// longestWait is that of the operations that have started since TakeLongestWait.
	longestWait time.Duration
}

// NewController returns a controller with an empty queue.
func NewController[T any](handler Handler[T]) Controller[T] {
	return Controller[T]{Window: newWindow(), handler: handler}
}

// ServeQueue starts or refuses waiting operations. It precedes the calls of Admit at the time now.
func (c *Controller[T]) ServeQueue(now time.Duration, isDiskBehind bool) {
	switch inFlightCost := c.Window.inFlightCost; {
	case !c.isShedding():
	case c.Queue.waitingCount > 0 || 2*inFlightCost > c.Window.GetSize():
		c.sheddingEnd = now + SheddingDuration
	case inFlightCost == 0 && now-c.arrivalTime > idleTimeout && c.getDelay() < OverloadDelay:
		c.sheddingEnd = 0
	}
	if c.now, c.disk.isBehind = now, isDiskBehind; c.Queue.waitingCount == 0 {
		c.emptyTime = now
	}
	if c.Window.advanceRelease(now, regulations[c.shedding].releaseTime); now >= c.nextExpiryTime {
		c.nextExpiryTime = now + expiryInterval
		c.Queue.RemoveOldest(c.isExpired, c.refuseExpired)
	}
	for c.Queue.GetLength() > 0 && c.Window.hasCapacity(c.Window.overdraft, c.ExemptCost) {
		if !c.Queue.ServeNext(now, c.hasCapacity, c.canStart, c.startWaiting) {
			return
		}
	}
}

// Admit starts, queues or refuses an operation that arrives. The queue takes a copy of it.
func (c *Controller[T]) Admit(request Request, operation *T) {
	switch c.arrivalTime = c.now; {
	case c.wouldBeLate(&request):
		c.refuseOperation(operation, CauseDeadline)
	case c.hasCapacity(request.Slot) && !c.Queue.HasSession(request.Session) && c.canStart(&request, operation):
		c.startOperation(&request, operation)
	case c.Queue.HasCapacity(&request, c.getQueueLimit()):
		c.Queue.Push(request, operation)
	case c.disk.isClosed(c.now) && c.hasCapacity(request.Slot): // The next ServeQueue refuses the reads for which the queue waits.
		c.disk.sheddingEnd = c.now + SheddingDuration
		c.Queue.Push(request, operation)
	default:
		c.refuseOperation(operation, CauseQueueFull)
	}
}

// Update adapts the window and the queue. It follows each interval of the DelayMeter.
func (c *Controller[T]) Update(now time.Duration, feedback Feedback) {
	switch {
	case !c.isShedding() && !feedback.IsMajoritySaturated: // A site with a higher target would displace the others.
		c.shedding = notShedding
	case c.hotShare > minHotShare:
		c.shedding = sheddingHotSlots
	default:
		c.shedding = sheddingAllSlots
	}
	c.Window.update(now, feedback, c.shedding)
}

// IsSaturated reports whether the replica has more operations than it can start.
func (c *Controller[T]) IsSaturated() bool {
	return c.isShedding() || c.Window.IsCongested() && c.Queue.waitingCount > 0
}

// IsSheddingAllSlots reports whether the controller refuses operations, and not only those of hot slots.
func (c *Controller[T]) IsSheddingAllSlots() bool { return c.shedding == sheddingAllSlots }

// TakeLongestWait returns the longest wait of the operations that have started since its last call.
func (c *Controller[T]) TakeLongestWait() (wait time.Duration) {
	wait, c.longestWait = c.longestWait, 0
	return wait
}

func (c *Controller[T]) hasCapacity(slot uint16) bool {
	return c.Window.hasCapacity(c.Window.getOverdraft(slot), c.ExemptCost)
}

func (c *Controller[T]) canStart(request *Request, operation *T) bool {
	return !c.disk.mustWait(request, c.now) || !c.handler.NeedsDisk(operation)
}

func (c *Controller[T]) startWaiting(request *Request, operation *T) {
	if c.wouldBeLate(request) {
		c.refuseOperation(operation, CauseDeadline)
		return
	}
	c.longestWait = max(c.longestWait, c.now-request.ArrivalTime)
	if c.startOperation(request, operation) && c.handler.NeedsDisk(operation) {
		c.disk.recordStart(request.Cost, c.now)
	}
}

// startOperation refuses a read for which the disk has no capacity.
func (c *Controller[T]) startOperation(request *Request, operation *T) (isStarted bool) {
	if c.disk.isClosed(c.now) && c.handler.NeedsDisk(operation) {
		c.refuseOperation(operation, CauseDiskBacklog)
		return false
	}
	if c.hotShare *= 1 - hotShareSmoothing; c.Window.isHot(request.Slot) {
		c.hotShare += hotShareSmoothing
	}
	request.Cost = c.handler.StartOperation(operation)
	return true
}

// wouldBeLate counts the delay twice, since the work of a second can take longer than a second.
func (c *Controller[T]) wouldBeLate(request *Request) bool {
	return request.isLate(c.now + 2*c.getDelay())
}

// isExpired keeps MaxWait for hot slots and on slow links, where light sessions wait for long too. It then only removes
// what is left of the long queue.
func (c *Controller[T]) isExpired(request *Request) bool {
	isLimitedByProcessors := c.shedding == sheddingAllSlots && !c.Window.isLimitedByLinks
	hasShortWait := c.isShedding() && c.Window.IsCongested() && (isLimitedByProcessors || c.Queue.waitingCount > 4*c.getQueueLimit())
	return request.IsExpired(c.now) || hasShortWait && c.now-request.ArrivalTime > sheddingWait
}

func (c *Controller[T]) refuseExpired(request *Request, operation *T) {
	c.refuseOperation(operation, request.GetExpiryCause(c.now))
}

func (c *Controller[T]) refuseOperation(operation *T, cause Cause) {
	if cause == CauseDiskBacklog {
		c.disk.sheddingEnd = c.now + SheddingDuration
	} else if cause != CauseDeadline {
		c.sheddingEnd = c.now + SheddingDuration
	}
	c.handler.RefuseOperation(operation, cause)
}

// getDelay returns how long an operation that starts now will wait for processors.
func (c *Controller[T]) getDelay() time.Duration {
	return max(c.Window.feedback.Own, c.Window.feedback.Majority)
}

func (c *Controller[T]) isShedding() bool { return c.now < c.sheddingEnd }

// getQueueLimit relates the short queue to the cost in flight, and so its wait to a round trip.
func (c *Controller[T]) getQueueLimit() int {
	if !c.isShedding() || c.now-c.emptyTime < standingQueueDuration {
		return regulations[notShedding].minQueueLength
	}
	minLength := regulations[max(c.shedding, sheddingAllSlots)].minQueueLength // shedding follows at the next update.
	return max(min(c.Window.GetSize(), c.Window.inFlightCost)/shortQueueDivisor, minLength)
}
