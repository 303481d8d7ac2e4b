package replica

import (
	"encoding/hex"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func (*logMachine) GetExchangeRow([]byte) []byte { return nil }

// FuzzExchange checks that no exchange message makes a replica panic, and no input the decoder of suspended proposals.
func FuzzExchange(f *testing.F) {
	const offer, query, answer = "000700000000000000010200000000000000030464140e10", "020100000000000000000101028001020506", "03000100000000000000010205696e707574"
	f.Add(EncodeRefusal(7, OutcomeNoQuorum))
	for _, message := range []string{offer, query, answer} {
		encoded, err := hex.DecodeString(message)
		testutil.RequireNoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		a, _, _ := startNodes(t, buildTestPlan(true))
		_ = a.ReceiveExchange(a.now, 1, a.site, input)
		a.StartExecution(a.now)
		_ = codec.DecodeInto(input, &suspendedProposal{}, a.format.serializeSuspendedProposal)
	})
}

func TestSuspendedProposalRetainsFewArrivals(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	suspended := &suspendedProposal{id: proposalID{epoch: 1, sequence: 1}, proposal: proposal{timestamp: 1, keys: []order.KeyHash{1}}}
	a.addSuspendedProposal(suspended)
	for index := range 3 * maxResolvedArrivals {
		p := &proposal{timestamp: order.Timestamp(2 + index), stream: suspended.stream, keys: []order.KeyHash{2}}
		a.enqueueProposal(p)
		a.compactArrivals()
		a.scheduler.Dequeue(&p.schedule)
	}
	requireCondition(t, a.scheduler.CountArrivals() <= maxResolvedArrivals+3, "the resolved arrivals are freed")
	requireCondition(t, a.scheduler.GetQueue(1)[0] == suspended.getItem() && len(a.scheduler.GetQueue(2)) == 0, "only the suspended proposal is queued")
}

// rowMachine counts the deletions of exchange rows before its last checkpoint.
type rowMachine struct {
	*logMachine
	deletionCount, checkpointedCount int
}

func (m *rowMachine) PutExchangeRow(order.Position, []byte, []byte) { m.deletionCount++ }

func (m *rowMachine) Checkpoint(position order.Position, metadata []byte) {
	m.checkpointedCount = m.deletionCount
	m.logMachine.Checkpoint(position, metadata)
}

func TestRuleX13CheckpointAfterLateExecutionDeletesTheRow(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("w")
	exchangeMessages(a, b, c)
	machine := &rowMachine{logMachine: a.state}
	a.executor.machine, a.positions.checkpointed = machine, a.positions.durable
	a.takeBatches()
	for index, payload := range []string{"x", "y"} {
		late := proposal{timestamp: order.Timestamp(1 + index), keys: []order.KeyHash{1}, payload: []byte(payload)}
		a.addSuspendedProposal(&suspendedProposal{id: proposalID{epoch: 1, sequence: sequence(1 + index)}, proposal: late})
		a.StartExecution(a.getClock())
	}
	a.writeCheckpoint()
	a.RunBatch()
	a.NotifyExecuted(true)
	requireCondition(t, a.state.value == "wx" && machine.checkpointedCount == 1, "the checkpoint has the first late result and the deletion of its row")
}
