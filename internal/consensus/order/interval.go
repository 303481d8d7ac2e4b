package order

import "time"

// Interval bounds the cluster time, which follows no step of the wall clocks. A deadline is set from Latest, and has
// passed once it is before Earliest.
type Interval struct {
	// Each bound is zero while it is unknown.
	Earliest, Latest Timestamp
	// WallTime is the node's wall clock with its known error removed.
	WallTime Timestamp
	// Latest is not before any instant that is over SampleAge old, even if all of the node's clocks have stood still.
	SampleAge time.Duration
	// Uptime is when the interval was read, if it is open: much wider than a round trip. Otherwise it is zero.
	Uptime Uptime
	// BoundTime, unless nil, returns a time that is not before a past instant, or zero if it has no close bound.
	// It is local to a node, so only reads use it.
	BoundTime func(Uptime) Timestamp
	// LegacyDelay converts a deadline that release 358d835 set, on a clock that could be late, to the true time.
	LegacyDelay time.Duration
	// UnixOffset is the Unix time minus the cluster time: the sum of the accepted steps, in whole milliseconds.
	// Every time that leaves or enters the cluster is converted by it.
	UnixOffset time.Duration
	// HasPendingStep means that most wall clocks contradict UnixOffset, so that the Unix time is unknown.
	HasPendingStep bool
	// IsEarliestUnconfirmed means that a rebooted majority may have dated rows by an earlier time than Earliest (rule S8).
	IsEarliestUnconfirmed bool
	// HasAgreedPeer means that the interval is open and the node lacks a holdover, which a peer has. That peer knows the time better.
	HasAgreedPeer bool
	// JumpTime is Earliest at the start of the process, or after its last forward jump. Only the loop of a partition sets it.
	JumpTime Timestamp
}

// Uptime names an instant by the monotonic clock of a process.
type Uptime struct {
	// Process is a random identifier other than zero.
	Process uint64
	Elapsed time.Duration
}

// IsClosed reports whether both bounds are known, and about a round trip apart at most.
func (i Interval) IsClosed() bool { return i.Latest != 0 && i.Uptime.Process == 0 }

// NewInstant returns the Interval that contains only now.
func NewInstant(now Timestamp) Interval { return Interval{Earliest: now, Latest: now} }
