package command

import "time"

// HasToken reports whether the operation may store a token.
func (o *Operation) HasToken() bool {
	return o.Kind == KindWrite && len(o.Payload) > 0 && o.Payload[0]>>4 == payloadVersion && o.Payload[0]&payloadHasToken != 0
}

// SetClockLag replaces Payload with one whose token is dated maxLag after its execution. Such a token lasts for its
// retention even if the clock later steps to the true time. It needs HasToken, and leaves a malformed payload to Execute.
func (o *Operation) SetClockLag(maxLag time.Duration) {
	var decoded program
	if maxLag >= time.Millisecond && decoded.decodePayload(o.Payload) == nil {
		decoded.clockLag = convertDuration(maxLag)
		o.Payload = decoded.encodePayload()
	}
}

// DelayDeadline returns the row with its key's deadline later by delayMilliseconds. It returns any other row,
// and a malformed one, unchanged.
func (r Row) DelayDeadline(delayMilliseconds int64) Row {
	if delayMilliseconds <= 0 || !r.hasRecordFlag(recordHasDeadline) {
		return r
	}
	var stored record
	if stored.decodeRecord(r.Value) != nil {
		return r
	}
	deadline, _ := addSaturating(int64(stored.deadline), delayMilliseconds)
	stored.deadline = milliseconds(deadline)
	return Row{StorageKey: r.StorageKey, Value: stored.appendTo(nil)}
}
