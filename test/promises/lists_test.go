package promises

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// listEvent is a read or a logical write of one list, whose length was length once it took effect.
type listEvent struct {
	operation      *operation
	sent, received time.Duration
	length         int
	isWrite        bool
	// isOrdered means that operation itself, and no other attempt, took effect.
	isOrdered bool
}

// isOrderedAfter reports whether e can take effect after earlier.
func (e listEvent) isOrderedAfter(earlier listEvent) bool {
	return e.length > earlier.length || e.length == earlier.length && !e.isWrite
}

// getAppendedLength returns the length in the reply to an APPEND, or to a transaction that ends with one.
func getAppendedLength(reply any) int {
	if replies, isArray := reply.([]any); isArray {
		reply = replies[len(replies)-1]
	}
	length, _ := reply.(int64)
	return int(length)
}

// getFinalLists returns the longest value that any read saw in each list.
func getFinalLists(h *history) map[string]string {
	finals := map[string]string{}
	for _, o := range h.selectOperations(kindListRead) {
		for index, key := range o.keys {
			if o.isSuccess() && len(o.getValue(index)) > len(finals[key]) {
				finals[key] = o.getValue(index)
			}
		}
	}
	return finals
}

// checkLists checks keys that only receive APPENDs of unique ids. The final value of such a key is the
// order of its writes, so linearizability needs no search.
func checkLists(h *history, v violations) {
	finals := getFinalLists(h)
	events := map[string][]listEvent{}
	for _, o := range h.selectOperations(kindListRead, kindStaleRead) {
		for index, key := range o.keys {
			switch {
			case !o.isSuccess():
			case !strings.HasPrefix(finals[key], o.getValue(index)):
				v.addViolation("one order for all observers", "%s is not a prefix of its final value: %v", key, o)
			case o.kind == kindListRead:
				events[key] = append(events[key], listEvent{o, o.sent, o.received, len(o.getValue(index)), false, true})
			}
		}
	}
	attempts := map[string][]*operation{}
	for _, o := range h.selectOperations(kindAppend, kindResolve) {
		attempts[o.id] = append(attempts[o.id], o)
	}
	lengths := map[[2]string]int{} // The length of a list after an id.
	for key, final := range finals {
		for end := idLength; end <= len(final); end += idLength {
			id := final[end-idLength : end]
			if lengths[[2]string{key, id}] != 0 {
				v.addViolation("at most once", "%s has %s twice: %v", key, id, attempts[id])
			}
			if !slices.ContainsFunc(attempts[id], func(o *operation) bool { return o.canTakeEffect() && slices.Contains(o.keys, key) }) {
				v.addViolation("refusals have no effect", "%s has %s: %v", key, id, attempts[id])
			}
			lengths[[2]string{key, id}] = end
		}
	}
	for id, operations := range attempts {
		index := slices.IndexFunc(operations, func(o *operation) bool { return o.kind == kindAppend })
		if index < 0 {
			continue // The write was never sent.
		}
		for _, key := range operations[index].keys {
			if event := checkAttempts(operations, lengths[[2]string{key, id}], len(finals[key]), v); event.operation != nil && event.length > 0 {
				events[key] = append(events[key], event)
			}
		}
	}
	for key, keyEvents := range events {
		checkRealTimeOrder(key, keyEvents, v)
		checkPipelineOrder(key, keyEvents, v)
	}
}

// checkAttempts checks all attempts and RESOLVEs of one write against length, which is 0 if it took no effect.
func checkAttempts(operations []*operation, length, finalLength int, v violations) listEvent {
	event := listEvent{sent: infiniteTime, received: infiniteTime, length: length, isWrite: true}
	hasResolve := slices.ContainsFunc(operations, func(o *operation) bool { return o.kind == kindResolve && o.canTakeEffect() })
	for _, o := range operations {
		reply, isCommitted := o.reply, o.isSuccess()
		if o.kind == kindResolve && o.isSuccess() {
			if isCommitted = o.getValue(0) == "committed"; isCommitted {
				reply = o.reply.([]any)[1]
			} else if o.getValue(0) != "aborted" || length != 0 {
				v.addViolation("RESOLVE is final", "length %d: %v", length, operations)
			}
		}
		if o.getErrorCode() == "ABORTED" && (length != 0 || !hasResolve) {
			v.addViolation("RESOLVE is final", "length %d: %v", length, operations)
		}
		if isCommitted {
			event.received = min(event.received, o.received)
			if length == 0 {
				v.addViolation("durability", "%v", operations)
			} else if getAppendedLength(reply) != length {
				v.addViolation("the reply of the first execution", "length %d: %v", length, operations)
			}
		}
		if o.kind == kindAppend && o.canTakeEffect() {
			event.isOrdered = event.operation == nil
			event.operation, event.sent = o, min(event.sent, o.sent)
		}
		if o.condition != nil && length != 0 && length != len(*o.condition)+idLength {
			v.addViolation("WATCH and CHECK", "took effect at length %d after reading length %d: %v", length, len(*o.condition), o)
		}
		if o.getErrorCode() == "CHECKFAILED" && finalLength == len(*o.condition) {
			v.addViolation("WATCH and CHECK", "the list never changed: %v", o)
		}
	}
	return event
}

func checkRealTimeOrder(key string, events []listEvent, v violations) {
	completed := slices.SortedFunc(slices.Values(events), func(a, b listEvent) int { return cmp.Compare(a.received, b.received) })
	var longest listEvent
	for _, event := range slices.SortedFunc(slices.Values(events), func(a, b listEvent) int { return cmp.Compare(a.sent, b.sent) }) {
		for ; len(completed) > 0 && completed[0].received < event.sent; completed = completed[1:] {
			if completed[0].length > longest.length {
				longest = completed[0]
			}
		}
		if !event.isOrderedAfter(longest) {
			v.addViolation("linearizability", "%s had length %d at %v, then %d at %v", key, longest.length, longest.operation, event.length, event.operation)
		}
	}
}

// checkPipelineOrder checks the operations of each batch, writes with an unknown outcome included.
func checkPipelineOrder(key string, events []listEvent, v violations) {
	events = slices.DeleteFunc(slices.Clone(events), func(e listEvent) bool { return !e.isOrdered })
	slices.SortStableFunc(events, func(a, b listEvent) int {
		return cmp.Or(a.operation.batch-b.operation.batch, a.operation.batchIndex-b.operation.batchIndex)
	})
	for index := 1; index < len(events); index++ {
		earlier, later := events[index-1], events[index]
		if earlier.operation.batch == later.operation.batch && !later.isOrderedAfter(earlier) {
			v.addViolation("pipeline order", "%s had length %d at %v, then %d at %v", key, earlier.length, earlier.operation, later.length, later.operation)
		}
	}
}
