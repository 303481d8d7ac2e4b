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
	requireInput("a subtransaction in the bucket of a synced key", 3, true, 1+dependencyBucketCount)
	requireInput("a write of that synced key", 0, false, 1)
	requireInput("a subtransaction that evicts an unsynced key", 4, true, 1)
	requireInput("a write of the evicted key", 3, false, 1+dependencyBucketCount)
	requireInput("a write of the key that this write has evicted", 4, false, 1)
}
