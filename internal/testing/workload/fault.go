package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Fault is one entry of a workload's fault list.
type Fault struct {
	AtSeconds  float64  `json:"at_s"`
	Kind       string   `json:"kind"`
	Targets    []string `json:"targets"`
	ForSeconds *float64 `json:"for_s"` // nil: the fault is not undone
	Factor     float64  `json:"factor"`
	// A stutter pauses its targets for the first PauseSeconds of every PeriodSeconds.
	PauseSeconds  float64 `json:"pause_s"`
	PeriodSeconds float64 `json:"period_s"`
}

// FaultStep is one action of `onetrip fault`, due at an offset from the start of the load.
type FaultStep struct {
	Offset    time.Duration
	Action    string
	Arguments []string
}

// faultKind maps a kind of fault to the actions that apply and undo it.
type faultKind struct {
	action, undoAction string
	acceptsNodes       bool
}

const (
	kindPartition = "partition_sites"
	kindChangeRTT = "change_rtt"
	kindStutter   = "stutter"
	// KindChangeLoad multiplies every rate by the fault's factor. It has no targets and no action.
	KindChangeLoad = "change_load"
)

// minStutterSeconds is the shortest pause, and the shortest run between two, that a fault action can time.
const minStutterSeconds = 0.01

var faultKinds = map[string]faultKind{
	"kill_node":    {"kill", "start", true},
	"kill_site":    {"kill", "start", false},
	"pause_node":   {"pause", "resume", true},
	"pause_site":   {"pause", "resume", false},
	"wipe_node":    {"wipe", "start", true},
	kindPartition:  {"partition", "heal", false},
	kindChangeRTT:  {"scale-rtt", "scale-rtt", false},
	kindStutter:    {"pause", "resume", true},
	KindChangeLoad: {},
}

func (f Fault) validateAction(sites []string) error {
	kind, isKnown := faultKinds[f.Kind]
	if !isKnown {
		return fmt.Errorf("kind is %q, expected one of %s", f.Kind, listNames(faultKinds))
	}
	if f.Kind == KindChangeLoad && len(f.Targets) > 0 {
		return fmt.Errorf("targets is %v, but %s applies to every site", f.Targets, f.Kind)
	}
	if f.Kind != KindChangeLoad && len(f.Targets) == 0 {
		return errors.New("targets is missing or empty")
	}
	for _, target := range f.Targets {
		site, _, isNode := strings.Cut(target, "/")
		if !slices.Contains(sites, site) {
			return fmt.Errorf("target %q is at none of the sites %s", target, strings.Join(sites, ", "))
		}
		if isNode && !kind.acceptsNodes {
			return fmt.Errorf("target %q is a node, but %s takes sites", target, f.Kind)
		}
	}
	problems := []error{checkRange("at_s", f.AtSeconds, 0, maxSeconds)}
	if f.ForSeconds != nil {
		problems = append(problems, checkRange("for_s", *f.ForSeconds, 0, maxSeconds))
	}
	if f.Kind == kindChangeRTT || f.Kind == KindChangeLoad {
		problems = append(problems, checkRange("factor", f.Factor, 0.001, 1000))
	}
	if f.Kind == kindStutter {
		problems = append(problems, checkRange("pause_s", f.PauseSeconds, minStutterSeconds, maxSeconds),
			checkRange("period_s", f.PeriodSeconds, f.PauseSeconds+minStutterSeconds, maxSeconds))
	}
	return errors.Join(problems...)
}

// getInterval returns when the fault is in force. Undoing it never waits past the end of the load.
func (f Fault) getInterval(duration time.Duration) (start, end time.Duration) {
	start = convertSeconds(f.AtSeconds)
	if f.ForSeconds == nil {
		return start, duration + 1
	}
	return start, min(start+convertSeconds(*f.ForSeconds), duration)
}

// getActiveFaults returns the faults that start before the load ends.
func (w *Workload) getActiveFaults() []Fault {
	return slices.DeleteFunc(slices.Clone(w.Faults), func(fault Fault) bool { return fault.AtSeconds >= w.DurationSeconds })
}

// PlanFaults returns the steps that apply and undo the faults, in time order.
func (w *Workload) PlanFaults() []FaultStep {
	var steps []FaultStep
	faults := slices.DeleteFunc(w.getActiveFaults(), func(fault Fault) bool { return fault.Kind == KindChangeLoad })
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.AtSeconds, b.AtSeconds) })
	for _, fault := range faults {
		kind := faultKinds[fault.Kind]
		start, end := fault.getInterval(w.GetDuration())
		apply := FaultStep{start, kind.action, fault.Targets}
		undo := []FaultStep{{end, kind.undoAction, fault.Targets}}
		switch fault.Kind {
		case kindStutter:
			for end = min(end, w.GetDuration()); start < end; start += convertSeconds(fault.PeriodSeconds) {
				resume := min(start+convertSeconds(fault.PauseSeconds), end)
				steps = append(steps, FaultStep{start, kind.action, fault.Targets}, FaultStep{resume, kind.undoAction, fault.Targets})
			}
			continue
		case kindChangeRTT:
			apply.Arguments = append([]string{strconv.FormatFloat(fault.Factor, 'f', -1, 64)}, fault.Targets...)
			undo[0].Arguments = append([]string{"1"}, fault.Targets...)
		case kindPartition:
			// The heal action ends every partition, so those that last longer are applied again.
			undo[0].Arguments = nil
			for _, other := range faults {
				otherStart, otherEnd := other.getInterval(w.GetDuration())
				if other.Kind == kindPartition && otherStart < end && end < otherEnd {
					undo = append(undo, FaultStep{end, kind.action, other.Targets})
				}
			}
		}
		steps = append(steps, apply)
		if fault.ForSeconds != nil {
			steps = append(steps, undo...)
		}
	}
	slices.SortStableFunc(steps, func(a, b FaultStep) int { return cmp.Compare(a.Offset, b.Offset) })
	return steps
}

// IsSurvivingSite reports whether no fault stops a node of site or cuts the site off.
func (w *Workload) IsSurvivingSite(site string) bool {
	for _, fault := range w.getActiveFaults() {
		for _, target := range fault.Targets {
			if targetSite, _, _ := strings.Cut(target, "/"); targetSite == site && fault.Kind != kindChangeRTT {
				return false
			}
		}
	}
	return true
}

func listNames[Value any](table map[string]Value) string {
	return strings.Join(slices.Sorted(maps.Keys(table)), ", ")
}
