package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// pauseAfterEachProposal makes every time slice of n end at once.
func (n *testNode) pauseAfterEachProposal() {
	var now time.Duration
	n.executor.slicer.readMonotonic = func() time.Duration { now += time.Second; return now }
}

func TestReplicaWithLongExecutionKeepsVotingAndSealsNothing(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.pauseAfterEachProposal()
	writeCount := 10 * int(b.getStallTimeout()/flushInterval)
	for range writeCount {
		a.submitRequest("x")
	}
	exchangeMessages(a, b, c)
	later := a.submitRequest("y")
	passCloseDeadline(a, b)
	passCloseDeadline(a, b)
	requireCondition(t, later.Reply != nil && b.IsPaused(), "a write commits with the vote of the busy replica")
	for range writeCount {
		if b.IsPaused() {
			exchangeMessages(a, b, c)
		}
	}
	exchangeMessages(a, b, c)
	b.requireValue(strings.Repeat("x", writeCount) + "y")
	requireCondition(t, a.epochs.getLatestNumber() == 1, "the epoch continues")
}

func TestEpochLearnedDuringAPauseDoesNotBecomeStable(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	a.positions.frontier, a.executor.isPaused = a.epochs.getEpoch(1).getEnd(), true
	a.addConfiguration(a.buildNextConfiguration())
	if a.Step(a.getClock()); a.positions.frontier.IsBefore(a.positions.stable) {
		t.Errorf("the stable position %v is above the frontier %v", a.positions.stable, a.positions.frontier)
	}
}

func TestReadThatTimesOutBehindExecutionIsOverloaded(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.pauseAfterEachProposal()
	b.limits.RequestTimeout = 10 * flushInterval
	for range 1000 {
		a.submitRequest("x")
	}
	exchangeMessages(a, b, c)
	read := b.submitRequest("")
	exchangeMessages(a, b, c)
	requireCondition(t, read.Outcome == OutcomeOverloaded, "the outcome is OutcomeOverloaded")
}

// echoMachine answers a read with its payload and the value.
type echoMachine struct {
	*logMachine
	readCount int
}

func (m *echoMachine) Read(payload []byte) ([]byte, bool) {
	m.readCount++
	return []byte(string(payload) + m.value), true
}

func TestEqualReadsShareAnEvaluationOnlyUntilTheNextWrite(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	machine := &echoMachine{logMachine: a.state}
	a.executor.machine = machine
	var replies []string
	for range 2 {
		for _, payload := range []string{"p", "p", "q", "p"} {
			a.Submit(a.getClock(), Request{
				Session: SessionID{1, 1}, IsRead: true, Keys: []order.KeyHash{1}, Payload: []byte(payload),
				Done: func(result Result) { replies = append(replies, string(result.Reply)) },
			})
		}
		exchangeMessages(a, b, c)
		b.submitRequest("x")
		exchangeMessages(a, b, c)
	}
	if actual, expected := strings.Join(replies, " "), "p p q p px px qx px"; actual != expected || machine.readCount != 6 {
		t.Errorf("%d evaluations replied %q; expected 6 and %q", machine.readCount, actual, expected)
	}
}

// BenchmarkHotKeyRead submits, for each flush, 64 reads of 8 sessions and one write of another site.
func BenchmarkHotKeyRead(b *testing.B) {
	reader, writer, third := startNodes(b, buildTestPlan(false))
	nodes := []*testNode{reader, writer, third}
	read := Request{IsRead: true, Keys: []order.KeyHash{1}, Payload: []byte("read"), Done: func(Result) {}}
	for index := uint64(0); b.Loop(); index++ {
		read.Session = SessionID{1, index % 8}
		reader.Submit(reader.getClock(), read)
		if index%64 == 0 {
			writer.submitRequest("x")
			for _, n := range nodes {
				n.sendTo(nodes...)
				n.state.value, n.records, n.network.messages = "x", nil, nil
			}
		}
	}
}

func TestFlushIfDueLeavesExecutionToNextStep(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("x")
	exchangeMessages(a, c)
	passCloseDeadline(a, c)
	for _, sender := range []*testNode{a, c} {
		for _, encoded := range sender.outboxes[b.site] {
			b.receiveEncoded(b.getClock(), sender.site, encoded)
		}
	}
	requireCondition(t, b.FlushIfDue(b.getClock()) == nil, "no flush starts before its deadline")
	b.monotonic += flushInterval
	requireCondition(t, b.FlushIfDue(b.getClock()) != nil, "a due flush starts")
	b.requireValue("")
	b.Step(b.getClock())
	b.requireValue("x")
}

func TestReadsWithoutKeysAreDividedAmongSteps(t *testing.T) {
	const readCount = 10
	a, b, _ := startNodes(t, buildTestPlan(false))
	a.pauseAfterEachProposal()
	for range readCount {
		a.submitOnKeys(true, "")
	}
	a.sendTo(b)
	b.sendTo(a)
	for expected := uint64(1); expected <= readCount; expected++ {
		if actual := a.counters.BarrierReads; actual != expected || expected < readCount && !a.IsPaused() {
			t.Fatalf("%d reads are answered after %d steps, and IsPaused is %t", actual, expected, a.IsPaused())
		}
		a.Step(a.getClock())
	}
}

func TestOnlyMeasuredRequestsReportTheirUsage(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.pauseAfterEachProposal()
	for _, request := range []Request{{Payload: []byte("x")}, {Payload: []byte("x"), IsMeasured: true}, {IsRead: true}, {IsRead: true, IsMeasured: true}} {
		var result Result
		request.Keys, request.Done = []order.KeyHash{1}, func(answer Result) { result = answer }
		a.Submit(a.getClock(), request)
		exchangeMessages(a, b, c)
		if result.Reply == nil || (result.Usage.Duration == time.Second) != request.IsMeasured {
			t.Errorf("the request %+v has the result %+v", request, result)
		}
	}
}
