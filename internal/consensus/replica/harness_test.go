package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

const (
	testSiteCount = 3
	// flushInterval is the time that each flush adds to the clocks.
	flushInterval = time.Millisecond
	// testCloseSlack keeps the streams of other sites open until a test calls passCloseDeadline.
	testCloseSlack = time.Minute
)

// logMachine is a state machine of one key, whose value is the concatenation of the executed payloads.
type logMachine struct {
	value         string
	checkpoint    Checkpoint
	hasLoadedRows bool
	PieceMachine  // nil, since these tests have no transactions
}

func (*logMachine) TrimPiece(payload []byte) []byte { return payload }

func (*logMachine) UsesVerdicts([]byte) bool { return false }

func (*logMachine) ScanExchangeRows(_, _ []byte, _ func(key, value []byte) bool) {}

func (m *logMachine) Execute(_ order.Position, _ []order.KeyHash, payload []byte, _ bool) ([]byte, []order.KeyHash) {
	m.value += string(payload)
	return []byte(m.value), nil
}

func (m *logMachine) GetChangeCount() uint32 { return uint32(len(m.value)) }

func (m *logMachine) Read([]byte) ([]byte, bool) { return []byte(m.value), true }

func (m *logMachine) AddTimeBounds(payload []byte, _ time.Duration, _ bool) ([]byte, bool) {
	return payload, true
}

func (m *logMachine) AreTimeBoundsOutdated([]byte) bool { return false }

func (m *logMachine) NeedsTimeBoundsWitnesses([]byte) bool { return false }

// unloadedPayload needs rows that are being read until hasLoadedRows is set.
const unloadedPayload = "unloaded"

func (m *logMachine) Prefetch(_ []order.KeyHash, payload []byte) PrefetchTicket {
	if string(payload) == unloadedPayload {
		return 1
	}
	return 0
}

func (m *logMachine) HasPrefetched(PrefetchTicket, bool) bool { return m.hasLoadedRows }

func (*logMachine) IsRandomRead(payload []byte) bool { return string(payload) == "random" }

func (m *logMachine) PrefetchMemory([][]byte) {}

func (m *logMachine) PrefetchFingerprints([]order.KeyHash) {}

func (m *logMachine) Checkpoint(position order.Position, metadata []byte) {
	m.checkpoint = Checkpoint{position, metadata}
}

// testNode is a replica whose every flush and delivery is one call of the test.
type testNode struct {
	*Replica
	network   *testNetwork
	state     *logMachine
	monotonic time.Duration // advances only with the node's own flushes, so no timeout expires
	skew      time.Duration
	records   []Record
	proof     DiskProof
	outboxes  [testSiteCount][][]byte
}

// testNetwork holds what the nodes of one test share.
type testNetwork struct {
	t         testing.TB
	timestamp order.Timestamp
	lastID    uint64
	messages  [][]byte // every message sent
}

// buildTestPlan returns a plan in which each site commits on any majority. The first len(acceptors)
// sites commit only on the given acceptors instead.
func buildTestPlan(hasEarlyVotes bool, acceptors ...knowledge.SiteSet) Plan {
	template := scheme.Scheme{Roles: make([]scheme.Role, testSiteCount), CloseSlack: testCloseSlack}
	plan := Plan{Scheme: template.DeriveFallback(knowledge.NewFullSiteSet(testSiteCount))}
	plan.Scheme.EarlyVotes = hasEarlyVotes
	for site, set := range acceptors {
		plan.Scheme.Roles[site].Requirement = knowledge.Requirement{{Acceptors: set}}
	}
	return plan
}

func buildTestOptions(site knowledge.Site, machine StateMachine, lastID *uint64) Options {
	limits := NewLimits(flushInterval)
	limits.ActiveInterval, limits.IdleInterval = flushInterval, flushInterval
	dropExchange := func(slotmap.PartitionID, knowledge.Site, []byte) bool { return true }
	return Options{Site: site, SiteCount: testSiteCount, Machine: machine, Limits: limits, SendExchange: dropExchange, Random: func() uint64 {
		*lastID++
		return *lastID
	}}
}

// startNodes returns the serving replicas of sites 0, 1 and 2, with no message in flight.
func startNodes(t testing.TB, plan Plan) (a, b, c *testNode) {
	t.Helper()
	network := &testNetwork{t: t, timestamp: order.Timestamp(time.Hour)}
	var nodes [testSiteCount]*testNode
	for site := range nodes {
		nodes[site] = &testNode{network: network}
		nodes[site].startReplica(knowledge.Site(site))
	}
	exchangeMessages(nodes[:]...)
	if err := nodes[0].Bootstrap(plan); err != nil {
		t.Fatal(err)
	}
	exchangeMessages(nodes[:]...)
	return nodes[0], nodes[1], nodes[2]
}

// startReplica starts a replica from the node's log and an empty store.
func (n *testNode) startReplica(site knowledge.Site) {
	n.state, n.monotonic = &logMachine{}, 0
	var err error
	options := buildTestOptions(site, n.state, &n.network.lastID)
	options.DiskProof = n.proof
	if n.Replica, err = New(options, n.getClock(), Checkpoint{}, n.records); err != nil {
		n.network.t.Fatal(err)
	}
}

func (n *testNode) getClock() Clock {
	return Clock{Monotonic: n.monotonic, Timestamp: n.network.timestamp.Add(n.skew)}
}

// startFlush returns the output of a flush whose record is not synced yet.
func (n *testNode) startFlush() *Output {
	n.monotonic += flushInterval
	n.network.timestamp = n.network.timestamp.Add(flushInterval)
	output := n.Step(n.getClock())
	n.Step(n.getClock())
	return output
}

// sendTo completes one flush, and delivers all of the node's queued messages to receivers.
func (n *testNode) sendTo(receivers ...*testNode) {
	output := n.startFlush()
	offset := LogOffset(len(n.records) + 1)
	n.records, n.proof = append(n.records, Record{offset, slices.Clone(output.Record)}), output.DiskProof
	for site := range n.getOtherSites().All() {
		message := slices.Clone(output.Messages[site])
		n.outboxes[site], n.network.messages = append(n.outboxes[site], message), append(n.network.messages, message)
	}
	n.NotifySynced(n.getClock(), offset)
	n.Step(n.getClock())
	for _, receiver := range receivers {
		for _, encoded := range n.outboxes[receiver.site] {
			receiver.receiveEncoded(receiver.getClock(), n.site, encoded)
			receiver.Step(receiver.getClock())
		}
		n.dropMessagesTo(receiver)
	}
}

func (n *testNode) receiveEncoded(now Clock, from knowledge.Site, encoded []byte) {
	if err := n.Receive(now, from, encoded); err != nil {
		n.network.t.Fatal(err)
	}
}

func decodeTestMessage(encoded []byte) (*Message, error) {
	message := &Message{}
	return message, format{siteCount: testSiteCount}.decodeMessage(encoded, message)
}

func (n *testNode) dropMessagesTo(receiver *testNode) { n.outboxes[receiver.site] = nil }

// exchangeMessages runs enough rounds among nodes for a resend, a relay and a ballot.
func exchangeMessages(nodes ...*testNode) {
	for range 12 {
		for _, n := range nodes {
			n.sendTo(nodes...)
		}
	}
}

// passCloseDeadline makes nodes close every stream above all proposals issued so far.
func passCloseDeadline(nodes ...*testNode) {
	network := nodes[0].network
	network.timestamp = network.timestamp.Add(2 * testCloseSlack)
	exchangeMessages(nodes...)
}

// makeDurable checkpoints the node's stable position, and reports that checkpoint as durable.
func (n *testNode) makeDurable() {
	n.writeCheckpoint()
	n.NotifyDurable(n.state.checkpoint.Position)
}

// submitRequest submits a write of payload, or a read if that is empty. The result's Reply is nil until the
// request is executed.
func (n *testNode) submitRequest(payload string) *Result {
	result := &Result{}
	n.Submit(n.getClock(), Request{
		IsRead: payload == "", Keys: []order.KeyHash{1}, Payload: []byte(payload), Done: func(answer Result) { *result = answer },
	})
	return result
}

func (n *testNode) requireValue(expected string) {
	n.network.t.Helper()
	if n.state.value != expected {
		n.network.t.Fatalf("site %d has executed %q; expected %q", n.site, n.state.value, expected)
	}
}

func requireCondition(t *testing.T, isMet bool, description string) {
	t.Helper()
	if !isMet {
		t.Fatalf("expected that %s", description)
	}
}

func (m *logMachine) HasImported(slotmap.Run, order.Position) bool { return false }
