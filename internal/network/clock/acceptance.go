package clock

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Acceptance is the result of an operator's latest statement that the wall clocks are right.
type Acceptance struct {
	Version uint64 `json:"version"`
	// UnixOffset is that of order.Interval.
	UnixOffset time.Duration `json:"unix_offset"`
	// AlignsPartitions means that the cluster times of the partitions differed, so that some must change.
	AlignsPartitions bool `json:"aligns_partitions,omitempty"`
}

// supersedes also orders two concurrent acceptances, so that all nodes keep the same one.
func (a Acceptance) supersedes(other Acceptance) bool {
	return cmp.Or(cmp.Compare(a.Version, other.Version), cmp.Compare(a.UnixOffset, other.UnixOffset)) > 0
}

// StepReport is one node's view of the steps of the wall clocks.
type StepReport struct {
	Acceptance Acceptance `json:"acceptance"`
	// PendingStep is how far most wall clocks have stepped ahead since Acceptance, or back if negative.
	PendingStep time.Duration `json:"pending_step"`
	// WallTime is what the wall clocks of a majority of the sites show, or zero unless they agree.
	WallTime order.Timestamp `json:"wall_time"`
}

func (e *estimator) reportStep(now reading) StepReport {
	e.detectSuspend(now, false)
	e.updateInterval(now)
	report := StepReport{Acceptance: e.acceptance, PendingStep: e.pendingStep}
	if e.areSystemClocksAgreed {
		report.WallTime = e.interval.readInterval(now).Earliest.Add(e.acceptance.UnixOffset + e.pendingStep)
	}
	return report
}

// PlanAcceptance returns the acceptance after which no step is pending, and the step that it ends, or zero if none was pending.
// reports, which must not be empty, were taken within collectionTime. ownerReports are those from nodes with slots.
func PlanAcceptance(reports, ownerReports []StepReport, collectionTime time.Duration) (_ Acceptance, step time.Duration, _ error) {
	if len(ownerReports) == 0 { // before the bootstrap
		ownerReports = reports
	}
	var latest Acceptance
	var wallTimes []order.Timestamp
	for _, report := range reports {
		if wallTimes = append(wallTimes, report.WallTime); report.Acceptance.supersedes(latest) {
			latest = report.Acceptance
		}
	}
	if spread := slices.Max(wallTimes).Sub(slices.Min(wallTimes)); spread > collectionTime+MaxFollowedStep {
		return Acceptance{}, 0, fmt.Errorf("the nodes report wall clocks that differ by %v", spread.Round(time.Millisecond))
	}
	pendingIndex := slices.IndexFunc(reports, func(r StepReport) bool { return r.Acceptance == latest && r.PendingStep != 0 })
	if pendingIndex < 0 {
		return latest, 0, nil
	}
	// If the cluster times of two partitions differ, the earlier one is kept, so that no key expires early.
	offset := slices.MaxFunc(ownerReports, func(a, b StepReport) int { return cmp.Compare(a.getTotalOffset(), b.getTotalOffset()) }).getTotalOffset()
	alignsPartitions := slices.ContainsFunc(reports, func(r StepReport) bool { return (r.getTotalOffset() - offset).Abs() > MaxFollowedStep })
	return Acceptance{latest.Version + 1, offset, alignsPartitions}, cmp.Or(offset-latest.UnixOffset, reports[pendingIndex].PendingStep), nil
}

// getTotalOffset returns how far most wall clocks are ahead of the node's cluster time.
func (r StepReport) getTotalOffset() time.Duration { return r.Acceptance.UnixOffset + r.PendingStep }

// adoptAcceptance moves a step from the compensation to the offset, unless acceptance is outdated (rule S4). The wall clock
// may have stepped again since, so a holdover that contradicts acceptance is dropped only if it may be of another cluster time.
func (e *estimator) adoptAcceptance(acceptance Acceptance, system reading) {
	if !acceptance.supersedes(e.acceptance) {
		return
	}
	before := e.compensateReading(system)
	e.stepState = stepState{acceptance: acceptance}
	isContradicted := e.interval.readHoldover(before).getCorrection(e.convertReading(system).wall.Sub(before.wall)).Abs() > MaxFollowedStep
	if isContradicted && (acceptance.AlignsPartitions || !e.isMember) {
		e.interval.holdover = holdover{}
	}
	now := e.convertReading(system)
	if e.interval.holdover.isKnown {
		now = e.compensateReading(system)
	}
	e.discardSamples(now) // Each later sample echoes a probe with this acceptance, so its sender has it too.
	e.updateInterval(now)
}

// receiveProbe is observeProbe for a reading of the system's clocks.
func (e *estimator) receiveProbe(from config.NodeID, received *probe, system reading) {
	e.adoptAcceptance(received.acceptance, system)
	e.observeProbe(from, received, e.compensateReading(system))
}
