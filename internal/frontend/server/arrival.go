package server

import "time"

const (
	// maxUnreadBytes bounds a connection's input in the kernel. The rest of a longer pipeline waits at the client, so
	// a bulk load is slowed down without running into its deadlines.
	maxUnreadBytes = 512 << 10
	// arrivalMarkBytes is the least distance between two marks.
	arrivalMarkBytes = maxUnreadBytes / 16
	// progressAllowance exceeds the latency of a cluster without overload. With operation.RequestTimeout it stays well below 4 s.
	progressAllowance = 400 * time.Millisecond
	// defaultWatchTimeout, operation.RequestTimeout and the router's tick add up to less than 4 s.
	defaultWatchTimeout = 650 * time.Millisecond
)

// arrivalMark states that the input after offset was not at the node before time.
type arrivalMark struct {
	offset int
	time   time.Time
}

// arrivalTracker computes the earliest time at which a connection's current request can have reached the node.
// Offsets count from backlogStart, when the kernel last had no unread input.
type arrivalTracker struct {
	arrivalTime, backlogStart time.Time
	offset, lastMarkedOffset  int
	marks                     []arrivalMark
	// isExpired is set once arrivalTime is known to be too early for a start. Requests are then refused without being compiled.
	isExpired bool
	// watchWait is how long the reader has waited for replies to WATCH in this backlog.
	watchWait time.Duration
	// orderWait is how long the reader has waited in waitForOrder since backlogStart. Its last wait ended at orderWaitEnd.
	orderWait    time.Duration
	orderWaitEnd time.Time
}

// recordRead follows each read of size bytes. Input that has waited for maxWait is about to be refused, and does not
// count as progress. So the rest of its backlog, which the client may have sent at the same time, is refused with it.
func (a *arrivalTracker) recordRead(size int, backlogStart time.Time, maxWait time.Duration, readClock func() time.Time) {
	if backlogStart.After(a.backlogStart) {
		previousArrivalTime := a.arrivalTime // Input never counts as older than the input before it.
		a.startBacklog(backlogStart)
		a.postponeArrival(previousArrivalTime)
	}
	for len(a.marks) > 0 && a.marks[0].offset <= a.offset {
		a.postponeArrival(a.marks[0].time)
		a.marks = a.marks[1:]
	}
	if a.offset += size; a.offset-a.lastMarkedOffset < arrivalMarkBytes {
		return
	}
	a.lastMarkedOffset = a.offset
	if now := readClock(); now.Sub(a.arrivalTime) < maxWait {
		a.marks = append(a.marks, arrivalMark{offset: a.offset - size + maxUnreadBytes, time: now})
	} else {
		a.marks, a.isExpired = nil, true
	}
}

// recordProgress lets a request that waits for capacity arrive progressAllowance after one that has been answered.
// From the third round of replies that allowance doubles, so a pipeline that advances steadily never reaches its deadline.
func (a *arrivalTracker) recordProgress(answeredArrivalTime, now time.Time) {
	allowance := max(progressAllowance, answeredArrivalTime.Sub(a.backlogStart))
	a.postponeArrival(answeredArrivalTime.Add(min(allowance, now.Sub(answeredArrivalTime))))
}

// recordWatchWait counts a wait for WATCH against later requests only until their age is maxAge. Input that arrives during
// one backlog's waits then also has those of its own, and their sum could leave an idle cluster no time to start it.
func (a *arrivalTracker) recordWatchWait(startTime, now time.Time, maxAge time.Duration) {
	wait, excessAge := now.Sub(startTime), max(now.Sub(a.arrivalTime)-maxAge, 0)
	a.watchWait += wait
	a.arrivalTime = a.arrivalTime.Add(min(wait, excessAge))
}

func (a *arrivalTracker) recordOrderWait(startTime, now time.Time) {
	a.orderWait, a.orderWaitEnd = a.orderWait+now.Sub(startTime), now
}

func (a *arrivalTracker) postponeArrival(arrivalTime time.Time) {
	if arrivalTime.After(a.arrivalTime) {
		a.arrivalTime, a.isExpired = arrivalTime, false
	}
}

func (a *arrivalTracker) startBacklog(start time.Time) {
	orderWait := a.orderWait
	if orderWait > 0 { // The input of this backlog may have arrived during those waits.
		orderWait = min(orderWait, max(a.orderWaitEnd.Sub(start), 0))
	}
	*a = arrivalTracker{arrivalTime: start, backlogStart: start, orderWait: orderWait, orderWaitEnd: a.orderWaitEnd}
}
