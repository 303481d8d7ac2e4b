package promises

import (
	"slices"
	"time"
)

const (
	replyLimit     = 4 * time.Second
	staleReadLimit = 5 * time.Second
	// detectionMargin is the time allowed for a node to notice that it has no majority.
	detectionMargin = time.Second
	// maxStaleness is the age from which every successful STALEGET must include an acknowledged write.
	maxStaleness = staleReadLimit + detectionMargin
)

// checkReplies checks that a running node answers every command, in time, with a documented reply.
// It also sets isDrained, so it runs first.
func checkReplies(h *history, v violations, hasTimeLimits bool) {
	for _, o := range h.operations {
		if o.getOutcome() == outcomeInvalid {
			v.addViolation("documented errors", "%v", o)
		}
		for index := range o.keys {
			if o.kind == kindStaticRead && o.isSuccess() && o.getValue(index) != staticValue {
				v.addViolation("catch-up before answering", "key %d: %v", index, o)
			}
		}
		overlapsConnection := func(i interval) bool { return i.node == o.node && i.start <= o.received && o.connected <= i.end }
		if o.connectionError != nil && !slices.ContainsFunc(h.crashes, overlapsConnection) {
			if o.isDrained = slices.ContainsFunc(h.drains, overlapsConnection); !o.isDrained {
				v.addViolation("open connection", "%v", o)
			}
		}
		hasFailed := o.connectionError == nil && (o.getOutcome() == outcomeRefused || o.getOutcome() == outcomeUnknown)
		if hasTimeLimits && hasFailed && containsOperation(h.maintenances, o, 0) {
			v.addViolation("no failure during maintenance", "%v", o)
		}
		start := o.sent
		for _, pause := range h.pauses {
			if pause.node == o.node && pause.start <= o.received {
				start = max(start, pause.end)
			}
		}
		if hasTimeLimits && o.node != adminNode && o.received-start > replyLimit {
			v.addViolation("reply within 4 s", "%v", o)
		}
	}
}

// checkIsolations checks the replies of nodes that could not reach a majority.
func checkIsolations(h *history, v violations, hasTimeLimits bool) {
	writeKinds := append([]operationKind{kindAppend, kindRegisterWrite, kindHold, kindRelease}, bookingWriteKinds...)
	for _, isolation := range h.isolations {
		for _, o := range h.operations {
			if o.node != isolation.node || o.sent < isolation.start || o.received > isolation.end || o.connectionError != nil {
				continue
			}
			elapsed := o.sent - isolation.start
			switch {
			case slices.Contains(bookingReadKinds, o.kind) && o.isSuccess():
				v.addViolation("no read without a majority", "%v", o)
			case slices.Contains(writeKinds, o.kind):
				if o.isAnswered() {
					v.addViolation("no commit without a majority", "%v", o)
				} else if hasTimeLimits && elapsed > detectionMargin && o.getOutcome() != outcomeRefused {
					v.addViolation("refusal without a majority", "%v after the cut: %v", elapsed, o)
				}
			case o.kind == kindStaleRead || o.kind == kindStaticRead || o.kind == kindSeatMap:
				if elapsed > maxStaleness && o.getErrorCode() != "NOQUORUM" {
					v.addViolation("STALEGET limit", "%v after the cut: %v", elapsed, o)
				}
			}
		}
	}
}

func checkAtomicReads(h *history, v violations) {
	for _, o := range h.operations {
		if o.isAtomic && o.isSuccess() && o.getValue(0) != o.getValue(1) {
			v.addViolation("atomicity", "%v", o)
		}
	}
}
