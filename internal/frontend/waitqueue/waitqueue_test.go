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
	addWaiter := func(name string, keys ...order.KeyHash) *Waiter {
		return table.AddWaiter(slices.Repeat([]uint16{slot}, len(keys)), keys, "list", func() { signals += name })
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
	claimMembers := func(w *Waiter, takenCount, memberCount int) bool {
		claimedCount, _ := w.StartProbe(key)
		return w.ClaimMembers(key, takenCount, memberCount, claimedCount)
	}
	first, second := addWaiter("a", key, key), addWaiter("b", key)
	table.NotifyKeys([]order.KeyHash{key + 1, key + filterSize, order.GetSlotKey(slot + 1)})
	expectStep("other keys change", table.GetWaiterCount() == 2, "")
	table.NotifyKeys([]order.KeyHash{order.GetSlotKey(slot)})
	expectStep("a slot-wide proposal executes", isFirst(first), "a")
	table.NotifyKeys([]order.KeyHash{key})
	expectStep("the key changes", isFirst(first) && !isFirst(second), "a")
	expectStep("the first waiter claims", claimMembers(first, 1, 1) && isFirst(second), "b")
	expectStep("the only member is claimed", !claimMembers(second, 1, 1), "")
	expectStep("a pop of ten could take the claimed member", !claimMembers(second, 10, 2), "")
	expectStep("a second member exists", claimMembers(second, 1, 2), "")
	first.ReleaseClaim()
	expectStep("the first pop finds nothing", isFirst(first), "a")
	second.LeaveQueues()
	expectStep("the second pop succeeds", isFirst(first) && claimMembers(first, 1, 1), "a")
	first.LeaveQueues()
	expectStep("both have left", len(table.queues)+len(table.queuesByKey) == 0 && table.queueCount.Load() == 0 && table.GetWaiterCount() == 0, "")
}
