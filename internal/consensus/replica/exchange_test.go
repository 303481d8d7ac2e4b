package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

func (*logMachine) GetExchangeRow([]byte) []byte { return nil }

// FuzzExchange checks that no exchange message makes a replica panic, and no input the decoders of rows and collections.
func FuzzExchange(f *testing.F) {
	coded := format{siteCount: testSiteCount}
	for kind := range itemKindCount {
		item := exchangeItem{kind: kind, refusal: OutcomeNoQuorum, query: query{attempt: 1, consumer: participant{1, 1}}, answer: answer{input: []byte("input")}}
		f.Add(appendEncoded(nil, &item, coded.serializeExchangeItem))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		a, _, _ := startNodes(t, buildTestPlan(true))
		a.transactions.exchange.send = func(slotmap.PartitionID, knowledge.Site, []byte) bool { return true }
		_ = a.ReceiveExchange(a.now, 1, a.site, input)
		a.StartExecution(a.now)
		_ = decodeInto(input, &inputRow{}, serializeInputRow)
		_ = decodeInto(input, &collection{}, serializeCollection)
		_ = decodeInto(input, &suspendedProposal{}, coded.serializeSuspendedProposal)
		(&proposal{payload: input}).decodeEnvelope()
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
