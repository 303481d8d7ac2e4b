package command

// A legacy deadline is one that release 358d835 set, or that a payload from its log sets. It refers to that
// release's clock, which could be behind the true time.

// delayLegacyDeadline converts a legacy deadline to the true time, and reports whether that changed the record.
func (r *record) delayLegacyDeadline(delay milliseconds) bool {
	if !r.hasLegacyDeadline || delay <= 0 {
		return false
	}
	deadline, _ := addSaturating(int64(r.deadline), int64(delay))
	r.deadline, r.hasLegacyDeadline = milliseconds(deadline), false
	return true
}

// DelayLegacyDeadline returns the row with its key's deadline later by delayMilliseconds, if release 358d835 set
// that deadline. It returns any other row, and a malformed one, unchanged.
func (r Row) DelayLegacyDeadline(delayMilliseconds int64) Row {
	return r.delayDeadline(delayMilliseconds, false)
}

// DelayDeadlineInLegacyFormat is DelayLegacyDeadline with the result that release 358d835 encoded.
func (r Row) DelayDeadlineInLegacyFormat(delayMilliseconds int64) Row {
	return r.delayDeadline(delayMilliseconds, true)
}

func (r Row) delayDeadline(delayMilliseconds int64, isLegacyResult bool) Row {
	if delayMilliseconds <= 0 || !r.hasRecordFlag(recordHasDeadline) {
		return r
	}
	var stored record
	if stored.decodeRecord(r.Value) != nil || !stored.delayLegacyDeadline(milliseconds(delayMilliseconds)) {
		return r
	}
	stored.hasLegacyDeadline = isLegacyResult
	return Row{StorageKey: r.StorageKey, Value: stored.appendTo(nil)}
}
