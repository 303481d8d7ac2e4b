package command

// getLowestDeadline returns the lowest deadline that a settlement could give the record.
func (r *record) getLowestDeadline() milliseconds { return r.getReportedDeadline(interval{}) }

// combineDeadlines runs GT or LT on a key that has a deadline, with a new one in the future. If either is provisional,
// their order may be unknown, so the key keeps what the settlement needs of both (rule T6). The reply compares them as
// of the lower end, which also decides when each would pass.
func (x *executor) combineDeadlines(i *instruction, e *entry) (isApplied bool) {
	kept := record{deadline: e.deadline, provisional: e.provisional}
	other := record{deadline: i.getDeadline(x.now.latest), provisional: i.getProvisional(x.now)}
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
