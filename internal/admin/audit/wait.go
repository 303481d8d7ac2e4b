package audit

import (
	"fmt"
	"time"
)

// writeTimeout bounds each wait for the output. The records stay pending after it.
const writeTimeout = 2 * time.Second

var errOutputBlocked = fmt.Errorf("the audit log has accepted no record for %v, since the node's standard error is full or closed", writeTimeout)

// WriteEvent records event, and returns nil once the output has it or its first occurrence. An action must not run
// after an error for its OutcomeStarted. While the output is blocked it fails at once, omits OutcomeStarted,
// and sums the other events, which bounds the pending records.
func (l *Log) WriteEvent(event Event) error {
	if !l.isOutputBlocked() {
		l.RecordEvent(event)
		return l.waitUntilWritten(startInBackground(l.writePending), 0)
	}
	if event.Aggregation = AggregateAll; event.Outcome != OutcomeStarted {
		l.RecordEvent(event)
	}
	return errOutputBlocked
}

// WriteSummary also writes the repetitions, and ends the summaryInterval. A node calls it before it exits.
func (l *Log) WriteSummary() {
	_ = l.waitUntilWritten(startInBackground(l.endInterval), 0) // No other output exists for this error.
}

func startInBackground(write func()) <-chan struct{} {
	written := make(chan struct{})
	go func() {
		defer close(written)
		write()
	}()
	return written
}

// waitUntilWritten waits for a write that starts within startDelay.
func (l *Log) waitUntilWritten(written <-chan struct{}, startDelay time.Duration) error {
	if !l.isOutputBlocked() {
		select {
		case <-written:
			return nil
		case <-time.After(startDelay + writeTimeout):
		}
	}
	return errOutputBlocked
}

func (l *Log) isOutputBlocked() bool {
	start := l.writeStartTime.Load()
	return start != nil && time.Since(*start) >= writeTimeout
}
