package workload

import (
	"slices"
	"time"
)

// phase is a part of the load in which the rates are multiplied by one factor.
type phase struct {
	endSeconds, factor float64
}

// listPhases splits the load wherever a change_load fault starts or ends. The factors of overlapping faults multiply.
func (w *Workload) listPhases() []phase {
	duration := w.GetDuration()
	faults := slices.DeleteFunc(w.getActiveFaults(), func(fault Fault) bool { return fault.Kind != KindChangeLoad })
	var phases []phase
	for start := time.Duration(0); start < duration; {
		end, factor := duration, 1.0
		for _, fault := range faults {
			if faultStart, faultEnd := fault.getInterval(duration); start < faultStart {
				end = min(end, faultStart)
			} else if start < faultEnd {
				end, factor = min(end, faultEnd), factor*fault.Factor
			}
		}
		phases, start = append(phases, phase{end.Seconds(), factor}), end
	}
	return phases
}

// GetLoadFactors returns the mean over time and the maximum of the factor that change_load faults apply to the rates.
func (w *Workload) GetLoadFactors() (mean, peak float64) {
	var startSeconds float64
	for _, current := range w.listPhases() {
		mean += current.factor * (current.endSeconds - startSeconds) / w.DurationSeconds
		peak, startSeconds = max(peak, current.factor), current.endSeconds
	}
	return mean, peak
}

// LoadChange says that the rates are Factor times the workload's from Offset on.
type LoadChange struct {
	Offset time.Duration
	Factor float64
}

// ListLoadChanges returns the effect of the change_load faults, in time order.
func (w *Workload) ListLoadChanges() []LoadChange {
	var changes []LoadChange
	previous := phase{factor: 1}
	for _, current := range w.listPhases() {
		if current.factor != previous.factor {
			changes = append(changes, LoadChange{convertSeconds(previous.endSeconds), current.factor})
		}
		previous = current
	}
	return changes
}
