package promises

import (
	"slices"
	"strconv"
	"time"
)

// clockTolerance bounds the difference between a write's timestamp and the client's clock.
const clockTolerance = 250 * time.Millisecond

// checkHolds checks expiry and refunds. Every snapshot of a show has stock + held seats = initialStock.
func checkHolds(h *history, v violations) {
	holds, isReleased := map[string]*operation{}, map[string]bool{}
	seatHolds := map[string][]*operation{}
	for _, o := range h.selectOperations(kindHold, kindRelease) {
		if o.kind == kindRelease {
			isReleased[o.id] = isReleased[o.id] || o.canTakeEffect()
		} else if o.canTakeEffect() {
			holds[o.id], seatHolds[o.keys[0]] = o, append(seatHolds[o.keys[0]], o)
		}
	}
	seatReads := map[string][]seatRead{}
	for _, o := range h.selectOperations(kindShowRead) {
		if !o.isSuccess() {
			continue
		}
		stock, err := strconv.Atoi(o.getValue(0))
		total := stock
		for index := 1; index < len(o.keys); index++ {
			id := o.getValue(index)
			seatReads[o.keys[index]] = append(seatReads[o.keys[index]], seatRead{o, id})
			if id == "" {
				continue
			}
			total++
			if holds[id] == nil {
				v.addViolation("refusals have no effect", "the hold %s is visible: %v", id, o)
			}
		}
		if err != nil || stock < 0 || total != initialStock {
			v.addViolation("ONEXPIRE exactly once", "stock plus holds is %d, expected %d: %v", total, initialStock, o)
		}
	}
	for seat, reads := range seatReads {
		for _, hold := range seatHolds[seat] {
			checkHoldLifetime(hold, reads, isReleased[hold.id], v)
		}
	}
}

type seatRead struct {
	*operation
	value string
}

// checkHoldLifetime checks that hold is visible for one period, which ends at its deadline unless isReleased.
func checkHoldLifetime(hold *operation, reads []seatRead, isReleased bool, v violations) {
	committed := infiniteTime
	if hold.isSuccess() {
		committed = hold.received
	}
	var lastPresent, firstAbsent *operation
	for _, read := range reads {
		if read.value == hold.id {
			committed = min(committed, read.received)
			if lastPresent == nil || read.sent > lastPresent.sent {
				lastPresent = read.operation
			}
		}
	}
	for _, read := range reads {
		if read.value != hold.id && read.sent > committed && (firstAbsent == nil || read.received < firstAbsent.received) {
			firstAbsent = read.operation
		}
	}
	if firstAbsent != nil && lastPresent != nil && firstAbsent.received < lastPresent.sent {
		v.addViolation("expiry is final", "%v was absent at %v, then present at %v", hold, firstAbsent, lastPresent)
	}
	if firstAbsent != nil && !isReleased && firstAbsent.received < hold.sent+hold.lifetime-clockTolerance {
		v.addViolation("no early expiry", "%v was absent at %v", hold, firstAbsent)
	}
	if index := slices.IndexFunc(reads, func(read seatRead) bool {
		return read.value == hold.id && read.sent > committed+hold.lifetime+clockTolerance
	}); index >= 0 {
		v.addViolation("no late expiry", "%v was present at %v", hold, reads[index].operation)
	}
}
