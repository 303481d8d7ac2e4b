package waitqueue

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestWaitersClaimMembersInArrivalOrder(t *testing.T) {
	const slot, key = 3, 7
	var table Table
	signals := ""
	addWaiter := func(name string, takenCount int, keys ...order.KeyHash) *Waiter {
		return table.AddWaiter(slices.Repeat([]uint16{slot}, len(keys)), keys, "list", takenCount, func() { signals += name })
	}
	expectStep := func(description string, isSatisfied bool, expectedSignals string) {
		t.Helper()
		if !isSatisfied || signals != expectedSignals {
			t.Fatalf("%s: isSatisfied is %t and signals is %q, expected true and %q", description, isSatisfied, signals, expectedSignals)
		}
		signals = ""
	}
	isFirst := func(w *Waiter) bool {
		_, isFirst := w.StartProbe(key)
		return isFirst
	}
	claimMembers := func(w *Waiter, memberCount int) bool {
		claimedCount, _ := w.StartProbe(key)
		return w.ClaimMembers(key, memberCount, claimedCount)
	}
	first, second := addWaiter("a", 1, key, key), addWaiter("b", 10, key)
	table.NotifyKeys([]order.KeyHash{key + 1, key + filterSize, order.GetSlotKey(slot + 1)})
	expectStep("other keys change", table.GetWaiterCount() == 2, "")
	table.NotifyKeys([]order.KeyHash{order.GetSlotKey(slot)})
	expectStep("a slot-wide proposal executes", isFirst(first), "a")
	table.NotifyKeys([]order.KeyHash{key})
	expectStep("the key changes", isFirst(first) && !isFirst(second), "a")
	expectStep("the first waiter claims", claimMembers(first, 1) && isFirst(second), "b")
	expectStep("the only member is claimed", !claimMembers(second, 1), "")
	expectStep("a pop of ten could take the claimed member", !claimMembers(second, 10), "")
	expectStep("ten more members exist", claimMembers(second, 11), "")
	first.ReleaseClaim()
	expectStep("the first pop finds nothing", isFirst(first), "a")
	second.LeaveQueues()
	expectStep("the second pop succeeds", isFirst(first) && claimMembers(first, 1), "a")
	first.LeaveQueues()
	expectStep("both have left", len(table.queues)+len(table.queuesByKey) == 0 && table.queueCount.Load() == 0 && table.GetWaiterCount() == 0, "")
}

func TestOneCountServesEveryWaiterThatItHasMembersFor(t *testing.T) {
	const key, otherKey, waiterCount = 7, 8, 5
	for _, test := range []struct{ takenCount, memberCount, expectedCount int }{{1, 3, 3}, {2, 5, 2}, {0, 1, waiterCount}, {1, 0, 0}} {
		var table Table
		var waiters []*Waiter
		isSignaled := make([]bool, waiterCount)
		for index := range waiterCount {
			waiters = append(waiters, table.AddWaiter([]uint16{3, 3}, []order.KeyHash{key, otherKey}, "list", test.takenCount, func() { isSignaled[index] = true }))
		}
		for range 2 { // The second count began before the first one's claims.
			waiters[waiterCount-1].ClaimMembers(key, test.memberCount, 0)
		}
		for index, w := range waiters {
			if expected := index < test.expectedCount; w.HasClaim() != expected || expected && index < waiterCount-1 && !isSignaled[index] {
				t.Errorf("%+v: waiter %d has HasClaim %t and isSignaled %t; expected %t", test, index, w.HasClaim(), isSignaled[index], expected)
			}
		}
		for index := test.expectedCount - 1; index >= 0; index-- {
			waiters[index].ReleaseClaim()
		}
		for index, w := range waiters {
			if _, isFirst := w.StartProbe(otherKey); !isFirst {
				t.Errorf("%+v: waiter %d has lost its position", test, index)
			}
			w.LeaveQueues()
		}
	}
}
