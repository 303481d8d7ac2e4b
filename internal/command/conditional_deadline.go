package command

import "slices"

// getLowestDeadline returns the lowest deadline that a settlement could give the record.
func (r *record) getLowestDeadline() milliseconds { return r.getReportedDeadline(interval{}) }

// applyConditionalDeadline runs GT or LT on a key that has a deadline, with a new one in the future. If either is
// provisional, their order may be unknown, and the command is then refused (rule T14).
func (x *executor) applyConditionalDeadline(i *instruction, e *entry) (isApplied bool) {
	stored := record{deadline: e.deadline, provisional: e.provisional}
	requested := record{deadline: i.getDeadline(x.now.latest, x.now.unixOffset), provisional: i.getProvisional(x.now)}
	switch {
	case !x.refusesUncertainWrites():
		return x.combineDeadlines(i, e, stored, requested)
	case requested.isCertainlyAfter(&stored, true):
		isApplied = i.hasOption(optionIfLater)
	case stored.isCertainlyAfter(&requested, false):
		isApplied = i.hasOption(optionIfEarlier)
	case stored.provisional.minimum != requested.provisional.minimum || !slices.Equal(stored.provisional.terms, requested.provisional.terms):
		x.hasUnknownTime = true
	}
	if isApplied {
		x.applyDeadlineOptions(i, e)
	}
	return isApplied
}

// isCertainlyAfter reports whether the true deadline of r is after that of other. isNewer means that the write of r
// follows the write of other.
func (r *record) isCertainlyAfter(other *record, isNewer bool) bool {
	lowest := r.getLowestDeadline()
	if lowest > other.deadline {
		return true
	}
	// An LT of combineDeadlines can have left a stored deadline below the ends of its terms.
	if !other.isProvisional() || lowest <= other.provisional.minimum || !isNewer && r.deadline <= other.deadline {
		return false
	}
	for _, otherTerm := range other.provisional.terms {
		if !slices.ContainsFunc(r.provisional.terms, func(term deadlineTerm) bool { return term.endsAfter(otherTerm, isNewer) }) {
			return false
		}
	}
	return true
}

// endsAfter reports whether one process's monotonic clock, or else the order of the writes, dates the end of t after that of other.
func (t deadlineTerm) endsAfter(other deadlineTerm, isNewer bool) bool {
	if t.start.Process == other.start.Process {
		return t.duration-other.duration > convertDuration(other.start.Elapsed-t.start.Elapsed)
	}
	return isNewer && t.duration >= other.duration
}

// combineDeadlines is applyConditionalDeadline in a log of release 482090b. The key keeps what the settlement needs of
// both deadlines, and the reply compares them as of the lower end.
func (x *executor) combineDeadlines(i *instruction, e *entry, kept, other record) (isApplied bool) {
	difference, deadline := other.getLowestDeadline()-kept.getLowestDeadline(), max(kept.deadline, other.deadline)
	if i.hasOption(optionIfEarlier) {
		difference, deadline = -difference, min(kept.deadline, other.deadline)
	}
	if isApplied = difference > 0; isApplied {
		e.markModified()
	} else if !kept.isProvisional() && !other.isProvisional() {
		return false
	}
	if !kept.isProvisional() || i.hasOption(optionIfEarlier) && other.isProvisional() && isApplied {
		kept, other = other, kept
	}
	x.setDeadline(e, deadline)
	if e.provisional = kept.provisional; i.hasOption(optionIfLater) {
		e.extendProvisional(other.deadline, other.provisional)
	}
	if e.provisional.minimum >= deadline {
		x.setDeadline(e, deadline)
	}
	return isApplied
}
