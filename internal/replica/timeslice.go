package replica

import "time"

// A late site or a seal can make the work of a whole second executable at once. A step pauses such work after a time slice,
// so that the replica keeps voting, and its peers do not take it for failed.

// pauseState is the part of a Replica that divides its work among steps.
type pauseState struct {
	readMonotonic func() time.Duration
	// While execution is paused the frontier stands still, so later proposals cannot starve the queue of a hot key.
	isExecutionPaused, areReadsPaused bool
	// isReadLoading means that a waiting read has long rows left to load or copy.
	isReadLoading bool
}

// IsPaused reports whether the last Step has left work. The driver should then call Step again at once.
func (r *Replica) IsPaused() bool {
	return (r.isExecutionPaused || r.areReadsPaused || r.isReadLoading) && !r.stable.IsBefore(r.floor)
}

// startTimeSlice returns the argument of shouldPause.
func (r *Replica) startTimeSlice() (end time.Duration) {
	if r.readMonotonic == nil {
		return 0
	}
	return r.readMonotonic() + r.limits.ActiveInterval
}

func (r *Replica) shouldPause(sliceEnd time.Duration) bool {
	return r.readMonotonic != nil && r.readMonotonic() >= sliceEnd
}
