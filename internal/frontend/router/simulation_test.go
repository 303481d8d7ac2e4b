package router

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The simulated cluster has three sites of two nodes, and two partitions. Partition 1, which the
// tests use, is on the odd nodes.
const (
	nodeCount      = 6
	testSlot       = slotmap.SlotCount - 1
	simulatedStep  = 5 * time.Millisecond
	replicaLatency = 100 * time.Millisecond
	replyLimit     = 3300 * time.Millisecond
	// forwardingAllowance is what two hops and the delay of a reply subtract from a deadline.
	forwardingAllowance = 4 * tickInterval
)

// call records what happened to one operation.
type call struct {
	operation  command.Operation
	submitTime time.Duration
	reply      []byte
	replyTime  time.Duration
	// replicas are the nodes whose replica received the operation, last at arrivalTime.
	replicas     []config.NodeID
	arrivalTime  time.Duration
	arrivalIndex int
	isAbandoned  func() bool
	// canStartAttempt reports whether the last of the replicas may propose the operation now. It is nil before any has received it.
	canStartAttempt func() bool
}

func (c *call) isSuccessful() bool { return bytes.Equal(c.reply, c.operation.Payload) }

type messageInFlight struct {
	payload []byte
	dueTime time.Duration
}

// channel is one direction of a simulated connection.
type channel struct {
	messages []messageInFlight
	// A cut channel loses messages, a stalled one holds them, and a full one refuses them.
	isCut, isStalled, isFull bool
	extraDelay               time.Duration
}

type pendingReply struct {
	done    func(operation.Reply)
	reply   operation.Reply
	dueTime time.Duration
}

// simulatedNode is a core and a Local that echoes each payload after replicaLatency.
type simulatedNode struct {
	delay                         time.Duration
	keyCount                      int64
	clockStepCount                uint64
	simulation                    *simulation
	id                            config.NodeID
	core                          *core // nil while the node is down
	startTime                     time.Duration
	isPaused, isServing, isSilent bool
	isRedirecting                 bool
	pendingReplies                []pendingReply
	inbound                       [nodeCount]channel
	dialRequests                  []config.NodeID
	// shouldRefuse, if set, selects the operations that get ReplyOverloaded at once.
	shouldRefuse func() bool
	// measureCapacity, if set, is called by each flush of a link that has waiting flows.
	measureCapacity func() transport.Capacity
}

func (n *simulatedNode) IsServing() bool { return n.isServing }

func (n *simulatedNode) IsRedirecting() bool { return n.isRedirecting }

func (n *simulatedNode) GetClientDelay() time.Duration { return n.delay }

func (n *simulatedNode) GetKeyCount() int64 { return n.keyCount }

func (n *simulatedNode) Submit(_ operation.Session, compiled command.Operation, done func(operation.Reply)) {
	if n.shouldRefuse != nil && n.shouldRefuse() {
		done(operation.ReplyOverloaded)
		return
	}
	s := n.simulation
	received := s.calls[string(compiled.Payload)]
	s.arrivalCount++
	received.isAbandoned = compiled.IsAbandoned
	process, isAnswered := n.core, false
	received.canStartAttempt = func() bool {
		return !isAnswered && n.core == process && process.readClock() < compiled.Deadline.Sub(process.startTime) &&
			(compiled.IsAbandoned == nil || !compiled.IsAbandoned())
	}
	s.checkNoAttemptAfterUnknown(received)
	received.replicas, received.arrivalTime, received.arrivalIndex = append(received.replicas, n.id), s.now, s.arrivalCount
	sendReply := func(reply operation.Reply) {
		isAnswered = true
		done(reply)
	}
	n.pendingReplies = append(n.pendingReplies, pendingReply{sendReply, operation.NewExecutedReply(compiled.Payload), s.now + replicaLatency})
}

type simulation struct {
	t            testing.TB
	cluster      *config.Cluster
	now          time.Duration
	nodes        [nodeCount]*simulatedNode
	calls        map[string]*call
	arrivalCount int
	// connection, if not nil, is the client connection of every operation.
	connection *Connection
	// timeout, if not zero, is the time from the submission of each operation to its deadline.
	timeout time.Duration
	// payloadDigitCount is the least length of the number in each payload.
	payloadDigitCount int
	// If isOnDemand, the links inside a site behave as those of a large one.
	isOnDemand    bool
	messageCounts [nodeCount][nodeCount]int // by sender and receiver
}

// getDelay makes site 2 nearer to site 0 than site 1 is.
func getDelay(from, to config.NodeID) time.Duration {
	if from/2 == to/2 {
		return 0
	}
	return time.Duration(80-20*int(from/2+to/2)) * time.Millisecond
}

func newSimulation(t testing.TB) *simulation { return startSimulation(t, false) }

func startSimulation(t testing.TB, isOnDemand bool) *simulation {
	s := &simulation{t: t, isOnDemand: isOnDemand, cluster: transporttest.NewConfig(3, 2), calls: map[string]*call{}}
	for id := range config.NodeID(nodeCount) {
		s.nodes[id] = &simulatedNode{simulation: s, id: id}
	}
	for _, node := range s.nodes {
		s.startNode(node)
	}
	s.runFor(time.Second)
	return s
}

func (s *simulation) startNode(node *simulatedNode) {
	options := Options{
		Cluster: s.cluster, Placement: placement.New(s.cluster), Self: node.id,
		Locals: map[placement.PartitionID]Local{placement.PartitionID(node.id % 2): node},
	}
	node.core = newCore(options,
		func(peer config.NodeID) (time.Duration, bool) { return 2 * getDelay(node.id, peer), true },
		func(peer config.NodeID) { node.dialRequests = append(node.dialRequests, peer) },
		func(pending *request) func(operation.Reply) {
			return func(reply operation.Reply) { node.core.receiveLocalReply(pending, reply) }
		})
	node.core.readClock = func() time.Duration { return s.now - node.startTime }
	node.core.readStepCount = func() uint64 { return node.clockStepCount }
	s.applyOnDemand(node.core)
	node.core.mergeTable(slotmap.DivideEvenly(options.Placement.GetPartitionIDs()))
	node.startTime, node.isServing, node.isPaused, node.pendingReplies = s.now, true, false, nil
	s.changeConnections(node, true)
}

func (s *simulation) applyOnDemand(c *core) {
	c.hasOnDemandLinks = s.isOnDemand
	for _, l := range c.links {
		l.isOnDemand = s.isOnDemand && !l.isRemote
	}
}

func (s *simulation) killNode(node *simulatedNode) {
	s.changeConnections(node, false)
	node.core = nil
}

func (s *simulation) changeConnections(node *simulatedNode, isConnected bool) {
	for _, l := range node.core.links {
		if peer := s.nodes[l.peer]; peer.core != nil && (!l.isOnDemand || !isConnected) {
			node.core.changeConnection(peer.id, isConnected)
			peer.core.changeConnection(node.id, isConnected)
		}
	}
}

// submitOperation submits at node 0 or 1, whose Session.Origin changes with each restart.
func (s *simulation) submitOperation(node *simulatedNode, session uint64, kind command.Kind, key order.KeyHash) *call {
	payload := fmt.Sprintf("+%0*d\r\n", s.payloadDigitCount, len(s.calls))
	submitted := &call{
		operation:  command.Operation{Kind: kind, Slot: testSlot, Keys: []order.KeyHash{key}, Payload: []byte(payload)},
		submitTime: s.now,
	}
	if s.timeout != 0 {
		submitted.operation.Deadline = node.core.startTime.Add(node.core.now + s.timeout)
	}
	s.calls[payload] = submitted
	origin := uint64(node.startTime) + uint64(node.id)
	node.core.submitOperation(operation.Session{Origin: origin, Number: session}, submitted.operation, requester{connection: s.connection, done: func(reply []byte) {
		if submitted.reply != nil {
			s.t.Fatalf("operation %q was answered twice", payload)
		}
		submitted.reply, submitted.replyTime = reply, s.now
		s.checkNoAttemptAfterUnknown(submitted)
	}})
	return submitted
}

func (s *simulation) checkNoAttemptAfterUnknown(checked *call) {
	if bytes.Equal(checked.reply, operation.ReplyUnknown.Data) && checked.canStartAttempt != nil && checked.canStartAttempt() {
		s.t.Fatalf("replicas %v may propose write %.20q, %v after its -UNKNOWN", checked.replicas, checked.operation.Payload, s.now-checked.replyTime)
	}
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += simulatedStep
		for _, node := range s.nodes {
			if node.core != nil && !node.isPaused {
				s.stepNode(node)
			}
		}
	}
}

func (s *simulation) stepNode(node *simulatedNode) {
	c := node.core
	c.now = s.now - node.startTime
	for _, id := range node.dialRequests {
		if peer := s.nodes[id]; peer.core == nil {
			c.changeConnection(id, false)
		} else if !peer.isPaused && !c.getLink(id).isConnected {
			c.changeConnection(id, true)
			peer.core.changeConnection(node.id, true)
		}
	}
	node.dialRequests = nil
	for from := range config.NodeID(nodeCount) {
		inbound := &node.inbound[from]
		for ; len(inbound.messages) > 0 && inbound.messages[0].dueTime <= s.now && !inbound.isStalled; inbound.messages = inbound.messages[1:] {
			testutil.RequireNoError(s.t, c.receiveMessage(from, inbound.messages[0].payload))
		}
	}
	for ; len(node.pendingReplies) > 0 && node.pendingReplies[0].dueTime <= s.now && !node.isSilent; node.pendingReplies = node.pendingReplies[1:] {
		node.pendingReplies[0].done(node.pendingReplies[0].reply)
	}
	if c.now%tickInterval == simulatedStep {
		c.runTick()
	}
	for _, next := range c.submissions {
		next.local.Submit(next.session, next.operation, next.done)
	}
	for _, completed := range c.completions {
		completed.done(completed.reply)
	}
	c.submissions, c.completions = nil, nil
	for _, l := range c.takeDirtyLinks(nil) {
		outbound := &s.nodes[l.peer].inbound[node.id]
		hasMore := true
		if len(l.waitingFlows) > 0 && node.measureCapacity != nil {
			hasMore = c.resumeFlows(l, node.measureCapacity())
		}
		for hasMore {
			var message outgoingMessage
			c.buildMessage(l, &message)
			wasSent := s.nodes[l.peer].core != nil && !outbound.isFull
			if wasSent && !outbound.isCut {
				s.messageCounts[node.id][l.peer]++
				outbound.messages = append(outbound.messages, messageInFlight{message.payload, s.now + getDelay(node.id, l.peer) + outbound.extraDelay})
			}
			hasMore = c.finishMessage(l, &message, wasSent)
		}
	}
}
