package sim

import "time"

// This file checks that a write precedes every command that is submitted after its deadline (rules 7 and 22).

// drawTimeout returns zero unless Options.HasDeadlines is set. Most results are short, so that many writes time out.
func (c *Cluster) drawTimeout() time.Duration {
	if !c.options.HasDeadlines {
		return 0
	}
	return drawMilliseconds(c.random, 300, 400, 600, 1000, 1400)
}

// checkTimeoutOrder checks that write, which follows predecessor on key, had not timed out when predecessor was submitted.
func (h *history) checkTimeoutOrder(write, predecessor *Operation, key Key) {
	if h.cluster.options.HasDeadlines && predecessor != nil && write.Timeout != 0 && predecessor.submittedAt >= write.submittedAt+write.Timeout {
		h.cluster.failf("%v at %s follows %v on key %d, which was submitted after its deadline", write, formatPosition(write.position), predecessor, key)
	}
}

// recordPredecessor follows the first execution of a write, or the answer to a read, that has seen length writes on key.
func (h *history) recordPredecessor(operation *Operation, key Key, length int) {
	if operation.Timeout == 0 { // Only a client's read waits for timed-out writes.
		return
	}
	for _, write := range h.lists[key][length:] {
		h.checkTimeoutOrder(write, operation, key)
	}
	if last := h.lastSubmitted[key]; last == nil || last.submittedAt < operation.submittedAt {
		h.lastSubmitted[key] = operation
	}
}
