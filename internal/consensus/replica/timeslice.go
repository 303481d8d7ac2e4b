package replica

import "time"

// A late site or a seal can make the work of a whole second executable at once. A step pauses such work after a time slice,
// so that the replica keeps voting, and its peers do not take it for failed.

// timeSlicer divides work among steps. Without readMonotonic it never pauses.
type timeSlicer struct {
	readMonotonic func() time.Duration
	duration      time.Duration
}

// startTimeSlice returns the argument of shouldPause.
func (s *timeSlicer) startTimeSlice() (end time.Duration) {
	if s.readMonotonic == nil {
		return 0
	}
	return s.readMonotonic() + s.duration
}

func (s *timeSlicer) shouldPause(sliceEnd time.Duration) bool {
	return s.readMonotonic != nil && s.readMonotonic() >= sliceEnd
}

// IsPaused reports whether the last Step has left work. The driver should then call Step again at once.
func (r *Replica) IsPaused() bool {
	return (r.executor.isPaused || r.reads.isPaused || r.reads.isLoading) && r.positions.canExecute()
}
