package replica

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func (m *logMachine) GetJournalBytes() int                          { return 0 }
func (m *logMachine) WaitForStore() bool                            { return true }
func (m *logMachine) SetCompletePosition(order.Position)            {}
func (m *logMachine) LoadLongRows([]order.KeyHash, []byte, int) int { return 0 }

// longRowMachine writes 1 MiB for each proposal, and loads one row in each call.
type longRowMachine struct {
	*logMachine
	journal          []order.Position
	peakJournalBytes int
	isStoreFull      bool
}

func (n *testNode) useLongRowMachine() *longRowMachine {
	m := &longRowMachine{logMachine: n.state}
	n.executor.machine = m
	return m
}

func (m *longRowMachine) Execute(position order.Position, keys []order.KeyHash, payload []byte, needsReply bool) ([]byte, []order.KeyHash) {
	m.journal = append(m.journal, position)
	m.peakJournalBytes = max(m.peakJournalBytes, m.GetJournalBytes())
	return m.logMachine.Execute(position, keys, payload, needsReply)
}

func (m *longRowMachine) Checkpoint(position order.Position, metadata []byte) {
	m.journal = slices.DeleteFunc(m.journal, func(written order.Position) bool { return !position.IsBefore(written) })
	m.logMachine.Checkpoint(position, metadata)
}

func (m *longRowMachine) GetJournalBytes() int { return len(m.journal) << 20 }
func (m *longRowMachine) WaitForStore() bool   { return !m.isStoreFull }

func (m *longRowMachine) LoadLongRows(keys []order.KeyHash, _ []byte, cursor int) int {
	return (cursor + 1) % len(keys)
}

func TestExecutionWaitsForStoreAndBoundsJournal(t *testing.T) {
	const writeCount = 900
	a, b, c := startNodes(t, buildTestPlan(false))
	nodes, machine := []*testNode{a, b, c}, b.useLongRowMachine()
	machine.isStoreFull = true
	for index := range writeCount {
		n := nodes[index%len(nodes)]
		n.Submit(n.getClock(), Request{Keys: []order.KeyHash{order.KeyHash(index + 2)}, Payload: []byte("x"), Done: func(Result) {}})
	}
	for range 2 * b.getStallTimeout() / flushInterval / 10 {
		exchangeMessages(a, b, c)
	}
	requireCondition(t, b.state.value == "" && len(a.state.value) == writeCount, "only the replica with the full store waits")
	machine.isStoreFull = false
	exchangeMessages(a, b, c)
	b.requireValue(a.state.value)
	requireCondition(t, a.epochs.getLatestNumber() == 1, "the epoch continues")
	b.startReplica(b.site)
	replayed := b.useLongRowMachine()
	b.ExecuteLog(b.getClock())
	b.requireValue(a.state.value)
	if limit := maxJournalBytes + checkpointBytes + 2<<20; max(machine.peakJournalBytes, replayed.peakJournalBytes) > limit {
		t.Fatalf("the journal reached %d bytes, and %d in the replay; expected at most %d", machine.peakJournalBytes, replayed.peakJournalBytes, limit)
	}
}

func TestCommandWithManyLongRowsLoadsThemOverSeveralSteps(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		a, b, c := startNodes(t, buildTestPlan(false))
		a.useLongRowMachine()
		keys, isExecuted := make([]order.KeyHash, 1000), false
		for index := range keys {
			keys[index] = order.KeyHash(index + 2)
		}
		a.Submit(a.getClock(), Request{IsRead: isRead, Keys: keys, Payload: []byte("x"), Done: func(result Result) { isExecuted = result.Outcome == OutcomeExecuted }})
		exchangeMessages(a, b, c)
		requireCondition(t, a.IsPaused() && !isExecuted, "the command waits for its rows")
		for range keys {
			a.processInputs(a.now)
		}
		requireCondition(t, !a.IsPaused() && isExecuted, "the command executes after its last row")
	}
}

func TestStepBuildsOneLongReply(t *testing.T) {
	const readCount = 100
	a, b, c := startNodes(t, buildTestPlan(false))
	a.state.value = string(make([]byte, maxStepReplyBytes))
	replyCount := 0
	for index := range byte(readCount) {
		a.Submit(a.getClock(), Request{IsRead: true, Keys: []order.KeyHash{1}, Payload: []byte{index}, Done: func(result Result) {
			replyCount += len(result.Reply) / maxStepReplyBytes
		}})
	}
	exchangeMessages(a, b, c)
	requireCondition(t, a.IsPaused(), "reads are left")
	for expectedCount := replyCount + 1; expectedCount <= readCount; expectedCount++ {
		a.processInputs(a.now)
		requireCondition(t, replyCount == expectedCount, "each step answers one read")
	}
}
