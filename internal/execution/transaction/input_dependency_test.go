package transaction

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestRuleX25OnlyProposalsBehindAnUnsyncedSubtransactionRequireItsInput(t *testing.T) {
	var log InputLog
	d := &log.dependencies
	requireInput := func(description string, expected InputNumber, isSubtransaction bool, keys ...order.KeyHash) {
		t.Helper()
		if isSubtransaction {
			d.retained++
		}
		if actual := log.AddProposal(keys, isSubtransaction); actual != expected {
			t.Errorf("%s requires the input %d; expected %d", description, actual, expected)
		}
	}
	requireInput("a subtransaction", 1, true, 1)
	requireInput("a write of another key", 0, false, 2)
	requireInput("a write of both keys", 1, false, 1, 2)
	requireInput("a write behind that one", 1, false, 2)
	d.logged = d.retained
	requireInput("a subtransaction during the sync", 2, true, 3)
	log.RecordSync()
	requireInput("a write behind the synced subtransaction", 0, false, 1)
	requireInput("a write behind the unsynced subtransaction", 2, false, 3)
	requireInput("a slot-wide write", 2, false, order.GetSlotKey(0))
	requireInput("a write behind that one", 2, false, 4)
	d.logged = d.retained
	log.RecordSync()
	requireInput("a write after both syncs", 0, false, 3)
	if len(d.byKey)+len(d.keys) > 0 {
		t.Errorf("byKey is %v and keys is %v after both syncs; expected both empty", d.byKey, d.keys)
	}
}
