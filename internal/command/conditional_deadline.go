package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// applyConditionalDeadline runs GT or LT on a key that has a deadline, with a new one in the future. If either is
// provisional, their order may be unknown, and the command is then refused (rule T14).
func (x *executor) applyConditionalDeadline(i *registry.Instruction, e *entry) (isApplied bool) {
	stored := rowformat.Record{Deadline: e.Deadline, Provisional: e.Provisional}
	requested := rowformat.Record{Deadline: i.GetDeadline(x.now.latest, x.now.unixOffset), Provisional: getProvisional(i, x.now)}
	switch {
	case !x.rules.refusesUncertainWrites:
		return x.combineDeadlines(i, e, stored, requested)
	case requested.IsCertainlyAfter(&stored, true):
		isApplied = i.HasOption(registry.OptionIfLater)
	case stored.IsCertainlyAfter(&requested, false):
		isApplied = i.HasOption(registry.OptionIfEarlier)
	case stored.Provisional.Minimum != requested.Provisional.Minimum || !slices.Equal(stored.Provisional.Terms, requested.Provisional.Terms):
		x.hasUnknownTime = true
	}
	if isApplied {
		e.ApplyDeadlineOptions(i)
	}
	return isApplied
}

// combineDeadlines is applyConditionalDeadline in a log of release 482090b. The key keeps what the settlement needs of
// both deadlines, and the reply compares them as of the lower end.
func (x *executor) combineDeadlines(i *registry.Instruction, e *entry, kept, other rowformat.Record) (isApplied bool) {
	difference, deadline := other.GetLowestDeadline()-kept.GetLowestDeadline(), max(kept.Deadline, other.Deadline)
	if i.HasOption(registry.OptionIfEarlier) {
		difference, deadline = -difference, min(kept.Deadline, other.Deadline)
	}
	if isApplied = difference > 0; isApplied {
		e.markModified()
	} else if !kept.IsProvisional() && !other.IsProvisional() {
		return false
	}
	if !kept.IsProvisional() || i.HasOption(registry.OptionIfEarlier) && other.IsProvisional() && isApplied {
		kept, other = other, kept
	}
	x.setDeadline(e, deadline)
	if e.Provisional = kept.Provisional; i.HasOption(registry.OptionIfLater) {
		e.extendProvisional(other.Deadline, other.Provisional)
	}
	if e.Provisional.Minimum >= deadline {
		x.setDeadline(e, deadline)
	}
	return isApplied
}
