package promises

import (
	"cmp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

// checkReadOrder checks that successful reads of two counters of one slot agree on one order of their increments.
func checkReadOrder(reads []*operation, v violations) {
	getCount := func(read *operation, index int) int {
		count, _ := strconv.Atoi(read.getValue(index)) // A missing key is 0.
		return count
	}
	slices.SortFunc(reads, func(a, b *operation) int {
		return cmp.Or(cmp.Compare(getCount(a, 0), getCount(b, 0)), cmp.Compare(getCount(a, 1), getCount(b, 1)))
	})
	for index := 1; index < len(reads); index++ {
		if getCount(reads[index], 1) < getCount(reads[index-1], 1) {
			v.addViolation("a slot is read at one instant", "%v and %v", reads[index-1], reads[index])
		}
	}
}

// Each site increments one of two counters, and reads both.
func TestReadsOfOneSlotAgreeOnOrderOfWrites(t *testing.T) {
	t.Parallel()
	const readsPerClient = 40
	r := startRun(t, scenario{name: "read-order", nodesPerSite: 1}, *maxClockError)
	keys := []string{"{slot}first", "{slot}second"}
	var group sync.WaitGroup
	for _, node := range r.nodes {
		for _, o := range []*operation{
			newCommand("INCR", keys[node.index%2]), newOperation(kindListRead, "MGET", keys...), newOperation(kindStaleRead, "STALEGET", keys...),
		} {
			c := r.newClient(node)
			group.Go(func() {
				defer c.closeConnection()
				count := readsPerClient
				if o.kind == kindStaleRead {
					count *= 20 // It takes no round trip.
				}
				for range count {
					r.sendUntilSuccess(c, o)
					time.Sleep(time.Millisecond)
				}
			})
		}
	}
	group.Wait()
	v := violations{}
	checkReadOrder(slices.DeleteFunc(r.history.selectOperations(kindListRead, kindStaleRead), func(o *operation) bool { return !o.isSuccess() }), v)
	for promise, counterexamples := range v {
		t.Errorf("%d violations of %q, such as %s", len(counterexamples), promise, counterexamples[0])
	}
}
