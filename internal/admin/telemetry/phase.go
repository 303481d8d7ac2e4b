package telemetry

import "time"

// WritePhase is a part of an executed write's time at its replica.
type WritePhase uint8

// The phases, in order. They add up to the write's latency at the replica.
const (
	// PhaseAdmission ends when flow control starts the write.
	PhaseAdmission WritePhase = iota
	// PhaseProposal ends with the flush that issues its last attempt.
	PhaseProposal
	// PhaseCommit ends when the votes commit that attempt.
	PhaseCommit
	// PhaseOrder ends when it joins a batch: after the other origins' closes, the earlier writes of its keys, and the inputs of other partitions.
	PhaseOrder
	// PhaseExecution ends with its result.
	PhaseExecution
	WritePhaseCount
)

// String returns the label value of the phase.
func (p WritePhase) String() string {
	return [WritePhaseCount]string{"admission", "proposal", "commit", "order", "execution"}[p]
}

// RecordWritePhases counts an executed write that arrived at startTime. A phase whose end time precedes its start takes no time.
func (r *Recorder) RecordWritePhases(startTime time.Duration, endTimes [WritePhaseCount]time.Duration) {
	for phase, endTime := range endTimes {
		endTime = max(endTime, startTime)
		r.counts.WritePhases[phase].AddValue(ConvertToMilliseconds(endTime - startTime))
		startTime = endTime
	}
}
