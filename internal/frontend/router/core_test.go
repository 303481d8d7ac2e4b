package router

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

func (s *simulation) submitWrite(key order.KeyHash) *call {
	return s.submitOperation(s.nodes[0], 1, command.KindWrite, key)
}

func (s *simulation) submitRead(key order.KeyHash) *call {
	return s.submitOperation(s.nodes[0], 1, command.KindRead, key)
}

// expectOutcome runs until a call is answered, and checks it. A nil expectedReply means success.
func (s *simulation) expectOutcome(actual *call, expectedReply []byte, timeout time.Duration, expectedReplicas ...config.NodeID) {
	s.t.Helper()
	for actual.reply == nil && s.now < actual.submitTime+timeout {
		s.runFor(simulatedStep)
	}
	if expectedReply == nil {
		expectedReply = actual.operation.Payload
	}
	if !bytes.Equal(actual.reply, expectedReply) || !slices.Equal(actual.replicas, expectedReplicas) {
		s.t.Fatalf("within %v, operation %q reached replicas %v and got %q; expected %v and %q",
			timeout, actual.operation.Payload, actual.replicas, actual.reply, expectedReplicas, expectedReply)
	}
}

// expectUnknownAtDeadline checks that a write gets ReplyUnknown at the first tick from its deadline on.
func (s *simulation) expectUnknownAtDeadline(write *call, expectedReplicas ...config.NodeID) {
	s.t.Helper()
	s.expectOutcome(write, operation.ReplyUnknown.Data, operation.RequestTimeout+tickInterval, expectedReplicas...)
	if latency := write.replyTime - write.submitTime; latency < operation.RequestTimeout {
		s.t.Fatalf("write %q got -UNKNOWN after %v; expected at least %v", write.operation.Payload, latency, operation.RequestTimeout)
	}
}

func TestRoutePrefersOwnSiteThenNearestServingSite(t *testing.T) {
	s := newSimulation(t)
	for _, test := range []struct{ stopped, expected config.NodeID }{{0, 1}, {1, 5}, {5, 3}, {3, 1}} {
		s.nodes[test.stopped].isServing = false
		s.runFor(300 * time.Millisecond)
		for _, origin := range s.nodes[:2] {
			s.expectOutcome(s.submitOperation(origin, 1, command.KindWrite, 1), nil, 300*time.Millisecond, test.expected)
		}
	}
}

func TestFallbackRouteAvoidsSuspectedPeerUntilItsNextMessage(t *testing.T) {
	const nearest, farthest = 5, 3
	s := newSimulation(t)
	origin := s.nodes[1]
	origin.isServing = false
	for origin.core.now-origin.core.getLink(nearest).receiveTime != suspicionMargin {
		s.runFor(simulatedStep)
	}
	origin.core.suspectPeer(nearest)
	s.expectOutcome(s.submitOperation(origin, 1, command.KindWrite, 1), nil, time.Second, farthest)
	s.runFor(remoteHeartbeatInterval)
	s.expectOutcome(s.submitOperation(origin, 1, command.KindWrite, 1), nil, time.Second, nearest)
	origin.core.suspectPeer(nearest) // Its reply has just arrived.
	s.expectOutcome(s.submitOperation(origin, 1, command.KindWrite, 1), nil, time.Second, nearest)
}

func TestKilledNodeMakesWritesUnknownAndReadsMove(t *testing.T) {
	s := newSimulation(t)
	overtakenRead, write, readAfterWrite, otherRead := s.submitRead(1), s.submitWrite(1), s.submitRead(1), s.submitRead(2)
	s.runFor(2 * simulatedStep)
	unsentWrite, unsentWriteAfterWrite := s.submitWrite(2), s.submitWrite(1)
	s.killNode(s.nodes[1])
	s.expectOutcome(overtakenRead, operation.ReplyNoQuorum.Data, 3*simulatedStep, 1)
	s.expectOutcome(readAfterWrite, operation.ReplyBehindUnknown.Data, time.Second, 1)
	s.expectOutcome(unsentWriteAfterWrite, operation.ReplyBehindUnknown.Data, time.Second)
	s.expectOutcome(otherRead, nil, time.Second, 1, 5)
	s.expectOutcome(unsentWrite, nil, 300*time.Millisecond, 5) // It does not wait for the lease.
	s.expectUnknownAtDeadline(write, 1)
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 5)
}

func TestUnknownWriteBlocksItsKeyUntilTheConnectionReleasesIt(t *testing.T) {
	s := newSimulation(t)
	s.connection = &Connection{}
	write := s.submitWrite(1)
	s.runFor(2 * simulatedStep)
	s.killNode(s.nodes[1])
	s.expectUnknownAtDeadline(write, 1)
	s.expectOutcome(s.submitWrite(2), nil, time.Second, 5)
	s.connection.ReleaseKeys(0, func() bool { return true })
	s.expectOutcome(s.submitRead(1), operation.ReplyBehindUnknown.Data, time.Second)
	s.connection.ReleaseKeys(1, func() bool { return false })
	s.expectOutcome(s.submitWrite(1), operation.ReplyBehindUnknown.Data, time.Second)
	s.connection.ReleaseKeys(0, func() bool { return true })
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 5)
}

func TestPausedNodeIsAvoidedAndDropsAbandonedRequests(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].isPaused = true
	abandoned := s.submitWrite(1)
	s.runFor(350 * time.Millisecond)
	sameKey, otherKey := s.submitWrite(1), s.submitWrite(2)
	s.expectOutcome(s.submitOperation(s.nodes[0], 2, command.KindWrite, 1), nil, 300*time.Millisecond, 5)
	s.expectOutcome(sameKey, operation.ReplyBehindUnknown.Data, time.Second)
	s.expectOutcome(otherKey, nil, time.Second, 5)
	s.expectUnknownAtDeadline(abandoned)
	s.nodes[1].isPaused = false
	s.runFor(time.Second)
	s.expectOutcome(abandoned, operation.ReplyUnknown.Data, 0)
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 1)
}

func TestOneWayCutInEitherDirectionMovesTheRoute(t *testing.T) {
	for _, direction := range [][2]int{{0, 1}, {1, 0}} {
		s := newSimulation(t)
		s.nodes[direction[1]].inbound[direction[0]].isCut = true
		lost := s.submitWrite(1)
		s.runFor(400 * time.Millisecond)
		sameKey := s.submitWrite(1)
		s.expectOutcome(s.submitWrite(2), nil, 1200*time.Millisecond, 5)
		s.expectOutcome(sameKey, operation.ReplyBehindUnknown.Data, 0)
		s.expectUnknownAtDeadline(lost, lost.replicas...)
	}
}

func TestRequestBehindLostMessageIsNotRun(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].inbound[0].isCut = true
	lost := s.submitWrite(1)
	s.runFor(simulatedStep)
	s.nodes[1].inbound[0].isCut = false
	s.expectUnknownAtDeadline(s.submitWrite(1))
	s.expectOutcome(lost, operation.ReplyUnknown.Data, 0)
	s.runFor(4 * simulatedStep)
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 1)
}

func TestFullTransportQueueOnlyDelaysRequests(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].inbound[0].isFull = true
	delayed := s.submitWrite(1)
	s.runFor(tickInterval)
	s.nodes[1].inbound[0].isFull = false
	s.expectOutcome(delayed, nil, time.Second, 1)
}

func TestRouteChangesOnlyAfterOutstandingRequestsAreAnswered(t *testing.T) {
	s := newSimulation(t)
	ownSite := s.nodes[1]
	first := s.submitOperation(ownSite, 1, command.KindWrite, 1)
	ownSite.isServing = false
	second := s.submitOperation(ownSite, 1, command.KindWrite, 1)
	s.expectOutcome(second, nil, time.Second, 5)
	if !first.isSuccessful() || second.arrivalTime < first.replyTime {
		t.Errorf("second write arrived at %v; the first got %q at %v", second.arrivalTime, first.reply, first.replyTime)
	}
}

func TestNoReachableReplicaWaitsBrieflyThenRefuses(t *testing.T) {
	s := newSimulation(t)
	for _, id := range []int{1, 3, 5} {
		s.killNode(s.nodes[id])
	}
	s.runFor(300 * time.Millisecond)
	refused := s.submitWrite(1)
	s.runFor(noRouteTimeout / 2)
	rerouted := s.submitWrite(1)
	s.expectOutcome(refused, operation.ReplyNoQuorum.Data, noRouteTimeout+tickInterval)
	s.startNode(s.nodes[1])
	s.expectOutcome(rerouted, nil, time.Second, 1)
}

func TestSilentReplicaTimesOutAndItsLateReplyIsIgnored(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].isSilent = true
	write, read := s.submitOperation(s.nodes[1], 1, command.KindWrite, 1), s.submitRead(1)
	s.expectOutcome(write, operation.ReplyUnknown.Data, replyLimit, 1)
	s.expectOutcome(read, operation.ReplyNoQuorum.Data, replyLimit, 1)
	next := s.submitOperation(s.nodes[1], 1, command.KindWrite, 1)
	s.nodes[1].isSilent = false
	s.expectOutcome(next, nil, time.Second, 1)
}

func TestRequestsPastMemoryBoundAreOverloaded(t *testing.T) {
	s := newSimulation(t)
	c := s.nodes[1].core
	compiled := command.Operation{Slot: testSlot, Payload: make([]byte, 4<<20)}
	for range maxRequestBytes / len(compiled.Payload) {
		c.submitOperation(operation.Session{}, compiled, requester{})
	}
	if len(c.completions) != 1 || !bytes.Equal(c.completions[0].reply, operation.ReplyOverloaded.Data) || c.requestBytes > maxRequestBytes {
		t.Errorf("%d requests were refused with %d bytes held; expected the last one to be overloaded", len(c.completions), c.requestBytes)
	}
}

func TestFaultRow2OldRepliesNeverAnswerRequestsOfRestartedNode(t *testing.T) {
	s := newSimulation(t)
	origin := s.nodes[0]
	origin.inbound[1].isStalled = true
	s.submitRead(1)
	s.runFor(replicaLatency + 4*simulatedStep)
	oldMessages := origin.inbound[1].messages
	origin.inbound[1] = channel{}
	s.nodes[1].isSilent = true
	s.submitRead(1) // its replica answers only after the restart
	s.runFor(2 * simulatedStep)
	s.killNode(origin)
	s.startNode(origin)
	s.runFor(300 * time.Millisecond)

	// These reuse the request numbers of the previous process.
	first, second := s.submitRead(1), s.submitRead(1)
	s.nodes[1].isSilent = false
	s.expectOutcome(first, nil, time.Second, 1)
	s.expectOutcome(second, nil, time.Second, 1)

	s.killNode(origin)
	s.startNode(origin)
	s.runFor(300 * time.Millisecond)
	third := s.submitRead(1)
	origin.inbound[1].messages = oldMessages
	s.runFor(time.Second)
	if !third.isSuccessful() {
		t.Errorf("read %q got reply %q", third.operation.Payload, third.reply)
	}
}

func (s *simulation) injectRandomFault(random *rand.Rand) {
	node := s.nodes[1+random.IntN(nodeCount-1)] // node 0 is the client's, and stays up
	inbound := &s.nodes[random.IntN(nodeCount)].inbound[random.IntN(nodeCount)]
	isFaulty := random.IntN(3) == 0
	switch random.IntN(7) {
	case 0:
		if node.core == nil {
			s.startNode(node)
		} else if isFaulty {
			s.killNode(node)
		}
	case 1:
		node.isPaused = isFaulty
	case 2:
		node.isServing = !isFaulty
	case 3:
		inbound.isCut = isFaulty
	case 4:
		inbound.isStalled = isFaulty
	case 5:
		inbound.isFull = isFaulty
	case 6:
		node.isSilent = isFaulty
	}
}

func checkCall(t *testing.T, seed uint64, checked *call) {
	t.Helper()
	isWrite := checked.operation.Kind == command.KindWrite
	var violation string
	switch {
	case checked.reply == nil || checked.replyTime-checked.submitTime > replyLimit:
		violation = "was not answered in time"
	case isWrite && len(checked.replicas) > 1:
		violation = "ran twice"
	case bytes.Equal(checked.reply, operation.ReplyNoQuorum.Data) || bytes.Equal(checked.reply, operation.ReplyBehindUnknown.Data):
		if isWrite && len(checked.replicas) > 0 {
			violation = "was refused but ran"
		}
	case !checked.isSuccessful() && (!isWrite || !bytes.Equal(checked.reply, operation.ReplyUnknown.Data)):
		violation = "got a wrong reply"
	}
	if violation != "" {
		t.Fatalf("seed %d: operation %q %s: replicas %v, reply %q", seed, checked.operation.Payload, violation, checked.replicas, checked.reply)
	}
}

func TestFaultRow12EachReplyReachesItsOwnRequestDuringFaults(t *testing.T) {
	checkRandomFaults(t, false, 3, (*simulation).injectRandomFault)
}

func checkRandomFaults(t *testing.T, isOnDemand bool, expectedReplicaCount int, injectFault func(*simulation, *rand.Rand)) {
	outcomeCounts := map[string]int{}
	for seed := range uint64(60) {
		s, random := startSimulation(t, isOnDemand), rand.New(rand.NewPCG(seed, 0))
		var histories [3][2][]*call // by session and key
		for range 3000 {
			if random.IntN(8) == 0 {
				injectFault(s, random)
			}
			session, key := random.IntN(3), random.IntN(2)
			submitted := s.submitOperation(s.nodes[0], uint64(session), command.Kind(random.IntN(2)), order.KeyHash(key))
			histories[session][key] = append(histories[session][key], submitted)
			s.runFor(simulatedStep)
		}
		for _, node := range s.nodes {
			if node.core == nil {
				s.startNode(node)
			}
			node.isPaused, node.isSilent, node.isServing = false, false, true
			for index := range node.inbound {
				node.inbound[index] = channel{messages: node.inbound[index].messages}
			}
		}
		for _, node := range s.nodes {
			s.placePartition(node, 1, 3, 5)
		}
		s.runFor(2 * replyLimit)
		for _, history := range slices.Concat(histories[0][:], histories[1][:], histories[2][:]) {
			lastArrivalIndex := 0
			for _, checked := range history {
				checkCall(t, seed, checked)
				if !checked.isSuccessful() {
					outcomeCounts[string(checked.reply)]++
					continue
				}
				if checked.arrivalIndex < lastArrivalIndex {
					t.Fatalf("seed %d: operation %q ran before an earlier one on its key", seed, checked.operation.Payload)
				}
				lastArrivalIndex = checked.arrivalIndex
				outcomeCounts[s.cluster.Nodes[checked.replicas[len(checked.replicas)-1]].Name]++
				if len(checked.replicas) > 1 {
					outcomeCounts["retried read"]++
				}
			}
		}
		for _, node := range s.nodes {
			c := node.core
			if slices.ContainsFunc(c.links, func(l *link) bool { return c.isInUse(l) && !l.isReachable }) {
				t.Fatalf("seed %d: node %d has an unreachable link after all faults ended", seed, node.id)
			}
			if len(c.flows) > 0 || c.requestBytes != 0 || c.outboxBytes != 0 {
				t.Fatalf("seed %d: idle node %d holds %d flows, %d request bytes and %d outbox bytes",
					seed, node.id, len(c.flows), c.requestBytes, c.outboxBytes)
			}
		}
	}
	t.Log(outcomeCounts)
	if len(outcomeCounts) != expectedReplicaCount+4 {
		t.Errorf("expected successes at %d replicas, retried reads, both kinds of refusal and unknown outcomes", expectedReplicaCount)
	}
}

func FuzzMessageDecoder(f *testing.F) {
	encoder := codec.NewEncoder(nil)
	serializeHeader(encoder, formats.MaxCluster, &header{entryCount: 2, advertisement: advertisement{served: partitionSet{3}}})
	serializeEntry(encoder, &entry{isReply: true, reply: operation.NewExecutedReply([]byte("+OK\r\n"))})
	serializeEntry(encoder, &entry{operation: command.Operation{Slot: testSlot, Keys: []order.KeyHash{1}, Payload: []byte("payload")}})
	f.Add(encoder.GetBytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, entries, err := decodeMessage(input, nil)
		isOutOfRange := func(e entry) bool { return e.operation.Slot >= slotmap.SlotCount }
		if err == nil && (len(entries) != int(decoded.entryCount) || slices.ContainsFunc(entries, isOutOfRange)) {
			t.Errorf("accepted header %+v with entries %+v", decoded, entries)
		}
	})
}

func TestSmallReplyDoesNotRetainItsFrame(t *testing.T) {
	encoder := codec.NewEncoder(nil)
	serializeHeader(encoder, formats.MaxCluster, &header{entryCount: 2})
	serializeEntry(encoder, &entry{isReply: true, reply: operation.NewExecutedReply([]byte("+OK\r\n"))})
	serializeEntry(encoder, &entry{isReply: true, reply: operation.NewExecutedReply(make([]byte, batchSize))})
	frame := encoder.GetBytes()
	_, entries, err := decodeMessage(frame, nil)
	if clear(frame); err != nil || string(entries[0].reply.Data) != "+OK\r\n" {
		t.Errorf("after the frame was cleared, the reply is %q with error %v; expected a copy of +OK", entries[0].reply.Data, err)
	}
}
