package promises

import (
	"cmp"
	"reflect"
	"slices"
	"strconv"
	"time"
)

// tokenWrite summarizes the attempts and RESOLVEs of one token.
type tokenWrite struct {
	// attempts are those that can have taken effect.
	attempts []*operation
	// The write took effect, if at all, between sent and received. received is infiniteTime without evidence of a commit.
	sent, received time.Duration
	reply          any
	isAborted      bool
}

func (w *tokenWrite) isCommitted() bool { return w.received != infiniteTime }

func (w *tokenWrite) canBeCommitted() bool { return len(w.attempts) > 0 && !w.isAborted }

// checkToken checks that operations, which share a token, report one outcome and one reply.
func checkToken(operations []*operation, v violations) tokenWrite {
	w, hasResolve := tokenWrite{sent: infiniteTime, received: infiniteTime}, false
	for _, o := range operations {
		reply := o.reply
		if o.kind == kindSaleResolve {
			hasResolve = hasResolve || o.canTakeEffect()
		} else if o.canTakeEffect() {
			w.attempts, w.sent = append(w.attempts, o), min(w.sent, o.sent)
		}
		switch {
		case !o.isSuccess():
			w.isAborted = w.isAborted || o.getErrorCode() == "ABORTED"
			continue
		case o.kind != kindSaleResolve:
		case o.getValue(0) == "committed":
			reply = o.reply.([]any)[1]
		case o.getValue(0) == "aborted":
			w.isAborted = true
			continue
		default:
			v.addViolation("no token expires early", "%v", o)
			continue
		}
		if w.isCommitted() && !reflect.DeepEqual(reply, w.reply) {
			v.addViolation("the reply of the first execution", "%v", operations)
		}
		w.reply, w.received = reply, min(w.received, o.received)
	}
	if w.isAborted && (w.isCommitted() || !hasResolve) {
		v.addViolation("RESOLVE is final", "%v", operations)
	}
	if w.received < w.sent {
		v.addViolation("refusals have no effect", "%v", operations)
	}
	if failure := findFailure(operations); failure != nil {
		w.isAborted = true
		if w.isCommitted() || slices.ContainsFunc(operations, func(o *operation) bool { return o.getOutcome() == outcomeRejected && o.reply != failure.reply }) {
			v.addViolation("the reply of the first execution", "%v", operations)
		}
	}
	return w
}

// findFailure returns a copy of the first of a token's operations that got -CHECKFAILED, or nil. That reply can be
// the recorded one, so the copy is sent with the first attempt that can have run.
func findFailure(operations []*operation) (failure *operation) {
	sent := infiniteTime
	for _, o := range operations {
		if o.kind != kindSaleResolve && o.getOutcome() != outcomeRefused {
			sent = min(sent, o.sent)
		}
		if o.getErrorCode() == "CHECKFAILED" && (failure == nil || o.received < failure.received) {
			failure = new(*o)
		}
	}
	if failure != nil {
		failure.sent = sent
	}
	return failure
}

// groupByToken returns, for each write of kind in operations, its attempts followed by its RESOLVEs.
func groupByToken(h *history, kind operationKind) map[string][]*operation {
	groups := map[string][]*operation{}
	for _, o := range h.selectOperations(kind) {
		groups[o.id] = append(groups[o.id], o)
	}
	for _, o := range h.selectOperations(kindSaleResolve) {
		if groups[o.id] != nil {
			groups[o.id] = append(groups[o.id], o)
		}
	}
	return groups
}

// getCounter returns the integer that a successful read saw in keys[index]; a missing key is 0.
func (o *operation) getCounter(index int) int {
	value, _ := strconv.Atoi(o.getValue(index))
	return value
}

// checkStock checks the takes and reads of the stock in h, the history of one sale. The stock only falls,
// so the amount taken orders them as the length of a list orders its appends.
func checkStock(h *history, v violations) {
	var takes, reads []listEvent
	isSettled := true
	for _, operations := range groupByToken(h, kindStockTake) {
		w, o := checkToken(operations, v), operations[0]
		if !w.isCommitted() {
			isSettled = isSettled && !w.canBeCommitted()
			continue
		}
		remaining, added := int(w.reply.([]any)[0].(int64)), int(w.reply.([]any)[1].(int64))
		event := listEvent{operation: o, sent: w.sent, received: w.received, length: saleStock - remaining, isWrite: added != 0}
		switch {
		case added == -o.amount && remaining >= 0:
			takes = append(takes, event)
		case added == 0 && remaining < o.amount:
			reads = append(reads, event)
		default:
			v.addViolation("stock is taken exactly once", "the reply is %v: %v", w.reply, operations)
		}
	}
	for _, o := range h.selectOperations(kindSaleRead, kindCounterRead) {
		if o.isSuccess() && o.getValue(unsoldIndex) != "" {
			reads = append(reads, listEvent{operation: o, sent: o.sent, received: o.received, length: saleStock - o.getCounter(stockIndex)})
		}
	}
	slices.SortFunc(takes, func(a, b listEvent) int { return cmp.Compare(a.length, b.length) })
	previous, isTotal := listEvent{}, map[int]bool{0: true}
	for _, take := range takes {
		if start := take.length - take.operation.amount; start < previous.length || start > previous.length && isSettled {
			v.addViolation("stock is taken exactly once", "%d were taken after %v, and %d before %v", previous.length, previous.operation, start, take.operation)
		}
		previous, isTotal[take.length] = take, true
	}
	for _, read := range reads {
		if isSettled && !isTotal[read.length] {
			v.addViolation("stock is taken exactly once", "no committed take makes a total of %d: %v", read.length, read.operation)
		}
	}
	checkRealTimeOrder("the stock taken", append(takes, reads...), v)
}
