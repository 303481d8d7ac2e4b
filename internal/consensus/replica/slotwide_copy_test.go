package replica

import "testing"

// A snapshot adds the copy of a suspended proposal before it resolves the original, which has the same position.
func TestCopyOfAPendingProposalJoinsItsSlotQueueOnce(t *testing.T) {
	table := newSlotTable()
	table.addProposal(2, true, 0)
	original, copied := table.addProposal(1, false, 0), table.addProposal(1, false, 0)
	table.rebuildOwners(len(table.owners.buckets))
	table.addProposal(3, false, 0)
	table.dequeue(original, func(*proposal) {})
	requireCondition(t, copied.leadsAllQueues(), "the copy waits for no proposal")
}
