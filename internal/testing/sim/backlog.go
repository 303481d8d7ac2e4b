package sim

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// longRowBytes is the size of each written row under Options.HasLongRows. Three of them fill a replica's journal.
const longRowBytes = 6 << 20

// A command with paddingKeyCount further keys loads its rows in loadStepCount steps.
const paddingKeyCount, loadStepCount = 16, 3

// GetJournalBytes implements replica.Backlog.
func (m *machine) GetJournalBytes() int {
	m.checkAccess()
	if !m.node.cluster.options.HasLongRows {
		return 0
	}
	rowCount := 0
	for key, checkpointedLength := range newMachine(m.node, m.checkpoint).lengths {
		rowCount += m.lengths[key] - checkpointedLength
	}
	return rowCount * longRowBytes
}

// WaitForStore implements replica.Backlog. Under Options.HasLongRows it fails a quarter of the calls.
func (m *machine) WaitForStore() bool {
	m.checkAccess()
	return !m.node.IsStoreStalled && (!m.node.cluster.options.HasLongRows || m.node.cluster.drawDuration(100) >= 25)
}

// LoadLongRows implements replica.Backlog. Under Options.HasLongRows it takes loadStepCount calls.
func (m *machine) LoadLongRows(_ []Key, _ []byte, cursor int) int {
	m.checkAccess()
	if !m.node.cluster.options.HasLongRows {
		return 0
	}
	m.node.cluster.counts["LongRowLoads"]++
	return (cursor + 1) % loadStepCount
}

// Prefetch implements replica.StateMachine.
func (m *machine) Prefetch(keys []order.KeyHash, payload []byte) replica.PrefetchTicket {
	if m.checkAccess(); !m.NeedsPrefetch(keys, payload) {
		return 0
	}
	return 1
}

// HasPrefetched implements replica.StateMachine. It fails as often as WaitForStore.
func (m *machine) HasPrefetched(replica.PrefetchTicket, bool) bool { return m.WaitForStore() }

// NeedsPrefetch implements replica.StateMachine. Most reads need no prefetch, so that they join a batch while another runs.
func (m *machine) NeedsPrefetch(_ []order.KeyHash, payload []byte) bool {
	return m.node.cluster.options.HasLongRows || !m.history.getOperation(payload).IsRead
}
