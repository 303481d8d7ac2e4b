package replica

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func (n *testNode) takeBatches() { n.executor.startBatch = func(int) bool { return true } }

func TestReplicaVotesButNeitherReadsNorCheckpointsDuringABatch(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.takeBatches()
	a.submitRequest("x")
	a.sendTo(c)
	read := b.submitRequest("")
	exchangeMessages(a, b, c)
	requireCondition(t, b.executor.isBatchRunning && read.Reply == nil, "the read waits for the batch")
	position := b.executor.batch.tasks[0].position
	later := a.submitRequest("y")
	passCloseDeadline(a, b)
	passCloseDeadline(a, b)
	requireCondition(t, later.Reply != nil, "a write commits with the vote of the busy replica")
	requireCondition(t, b.positions.stable.IsBefore(position), "the batch is above the stable position")
	b.RunBatch()
	b.executor.startBatch = nil
	b.NotifyExecuted(true)
	b.StartExecution(b.getClock())
	requireCondition(t, string(read.Reply) == "xy", "the read sees the batch")
	requireCondition(t, !b.state.checkpoint.Position.IsBefore(position), "the due checkpoint follows the batch")
}

// refundMachine needs key 2 for the payload "r".
type refundMachine struct{ *logMachine }

func (m refundMachine) Execute(position order.Position, keys []order.KeyHash, payload []byte, needsReply bool) ([]byte, []order.KeyHash) {
	if string(payload) == "r" && !slices.Contains(keys, 2) {
		return nil, []order.KeyHash{2}
	}
	return m.logMachine.Execute(position, keys, payload, needsReply)
}

func TestRule8BatchEndsAtAProposalWithoutEffect(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	for _, n := range []*testNode{a, b, c} {
		n.executor.machine = refundMachine{n.state}
	}
	for _, payload := range []string{"x", "r", "y"} {
		a.Submit(a.getClock(), Request{Session: SessionID{1, 1}, Keys: []order.KeyHash{1}, Payload: []byte(payload), Done: func(Result) {}})
	}
	exchangeMessages(a, b, c)
	a.requireValue("xry")
	b.requireValue("xry")
}

func (m *logMachine) NeedsPrefetch(_ []order.KeyHash, payload []byte) bool {
	return string(payload) == unloadedPayload
}

func TestProposalThatArrivesDuringABatchWaitsForItsRows(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.takeBatches()
	for _, payload := range []string{"x", unloadedPayload} {
		a.submitRequest(payload)
		exchangeMessages(a, b, c)
	}
	b.executor.startBatch = nil
	b.RunBatch()
	b.NotifyExecuted(true)
	exchangeMessages(a, b, c)
	b.requireValue("x")
	b.state.hasLoadedRows = true
	exchangeMessages(a, b, c)
	b.requireValue("x" + unloadedPayload)
}

func TestFullJournalWaitsForAnUndecidedProposal(t *testing.T) {
	const writeCount = 100
	a, b, c := startNodes(t, buildTestPlan(false, 0b101))
	machine := b.useLongRowMachine()
	a.submitRequest("x")
	a.sendTo(b)
	for index := range writeCount {
		b.Submit(b.getClock(), Request{Keys: []order.KeyHash{order.KeyHash(index + 2)}, Payload: []byte("y"), Done: func(Result) {}})
	}
	exchangeWithoutLink(c, a, b)
	if expected := maxJournalBytes + 1<<20; machine.peakJournalBytes != expected {
		t.Fatalf("the journal reached %d bytes; expected %d", machine.peakJournalBytes, expected)
	}
	exchangeMessages(a, b, c)
	requireCondition(t, len(b.state.value) == writeCount+1, "every write executes")
}

// finishBatches ends the running batch, and executes later ones inside Step.
func (n *testNode) finishBatches() {
	n.executor.startBatch = nil
	n.RunBatch()
	n.NotifyExecuted(true)
	n.StartExecution(n.getClock())
}

// submitInSession is like submitRequest for requests that must stay in order.
func (n *testNode) submitInSession(isRead bool, payload string) *Result {
	result := &Result{}
	n.Submit(n.getClock(), Request{Session: SessionID{1, 1}, IsRead: isRead, Keys: []order.KeyHash{1}, Payload: []byte(payload), Done: func(answer Result) { *result = answer }})
	return result
}

// startTwoBatches leaves firstPayload in the running batch of b, and "y" in the next.
func startTwoBatches(t *testing.T, firstPayload string) (a, b, c *testNode) {
	t.Helper()
	a, b, c = startNodes(t, buildTestPlan(false))
	for _, n := range []*testNode{a, b, c} {
		n.executor.machine = refundMachine{n.state}
	}
	b.takeBatches()
	b.submitInSession(false, firstPayload)
	exchangeMessages(a, b, c)
	b.submitInSession(false, "y")
	exchangeMessages(a, b, c)
	requireCondition(t, len(b.executor.batch.tasks) == 1 && len(b.executor.nextWork.tasks) == 1, "each batch has one proposal")
	return a, b, c
}

func TestNextBatchStartsBeforeResultsAreDelivered(t *testing.T) {
	_, b, _ := startTwoBatches(t, "x")
	first, second := b.executor.batch.tasks[0], b.executor.nextWork.tasks[0]
	b.checkpoints.isDeferred = false
	b.executor.startBatch = func(int) bool { return first.proposal.request != nil }
	b.RunBatch()
	b.NotifyExecuted(true)
	requireCondition(t, b.executor.isBatchRunning && first.proposal.request == nil, "the second batch starts, and then the first is answered")
	requireCondition(t, !b.positions.stable.IsBefore(first.position) && b.positions.stable.IsBefore(second.position), "the stable position is between the batches")
	b.finishBatches()
	b.requireValue("xy")
}

func TestRule8InterruptionCancelsTheNextBatch(t *testing.T) {
	a, b, c := startTwoBatches(t, "r")
	b.finishBatches()
	exchangeMessages(a, b, c)
	a.requireValue("ry")
	b.requireValue("ry")
}

func TestSnapshotCancelsTheNextBatch(t *testing.T) {
	a, b, c := startTwoBatches(t, "x")
	b.executor.startBatch = nil
	b.RunBatch()
	b.NotifyExecuted(false)
	a.makeDurable()
	b.state.value = a.state.value
	requireCondition(t, b.InstallSnapshot(a.state.checkpoint) == nil, "the snapshot is installed")
	exchangeMessages(a, b, c)
	b.requireValue("xy")
}

func TestReadWaitsForProposalOfCanceledBatch(t *testing.T) {
	a, b, c := startTwoBatches(t, "r")
	write := a.submitRequest("z")
	exchangeMessages(a, b, c)
	read := b.submitRequest("")
	requireCondition(t, write.Reply != nil, "z is acknowledged before the read")
	exchangeMessages(a, b, c)
	b.finishBatches()
	requireCondition(t, string(read.Reply) == "z", "the read returns z")
}

func TestRule8ReadInBatchPrecedesTheNextWriteOfItsSession(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.takeBatches()
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	read := b.submitInSession(true, "")
	exchangeMessages(a, b, c)
	requireCondition(t, len(b.executor.nextWork.reads) == 1, "the read is in the next batch")
	b.submitInSession(false, "y")
	b.finishBatches()
	requireCondition(t, read.Reply == nil, "the read waits for its proposal")
	exchangeMessages(a, b, c)
	requireCondition(t, string(read.Reply) == "x" && b.requests.count == 0, "the read returns x, and each request finishes once")
}

// Read needs a proposal for the payload "p".
func (m refundMachine) Read(payload []byte) ([]byte, bool) {
	return []byte(m.value), string(payload) != "p"
}

// A small second read becomes a proposal with the first, and a large one stays a read.
func TestRule8ReadInBatchFollowsItsPredecessor(t *testing.T) {
	for _, payloadSize := range []int{0, 1 << 20} {
		a, b, c := startNodes(t, buildTestPlan(false))
		b.executor.machine = refundMachine{b.state}
		b.takeBatches()
		a.submitRequest("x")
		exchangeMessages(a, b, c)
		b.submitInSession(true, "p")
		read := b.submitInSession(true, string(make([]byte, payloadSize)))
		exchangeMessages(a, b, c)
		requireCondition(t, len(b.executor.nextWork.reads) == 2, "both reads are in the next batch")
		b.finishBatches()
		exchangeMessages(a, b, c)
		requireCondition(t, string(read.Reply) == "xp", "the second read follows the proposal of the first")
	}
}

func TestDueCheckpointDoesNotDelayTheNextBatch(t *testing.T) {
	_, b, _ := startTwoBatches(t, "x")
	first := b.executor.batch.tasks[0]
	b.writeCheckpoint()
	b.RunBatch()
	b.NotifyExecuted(true)
	requireCondition(t, b.executor.isBatchRunning && !b.checkpoints.isDeferred, "the checkpoint is written, and the second batch starts")
	requireCondition(t, b.state.checkpoint.Position.IsBefore(first.position), "the checkpoint is below the first batch")
}
