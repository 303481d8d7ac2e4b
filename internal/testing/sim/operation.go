package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// Command is what a client asks for.
type Command struct {
	// Session, unless zero, names a connection to the node's current run.
	Session uint64
	IsRead  bool
	// Keys are distinct. A read with none observes every key at a checkpoint.
	Keys []Key
	// UndeclaredKeys, disjoint from Keys, are also written if the first of Keys has had an even number of
	// writes. They are not declared (rule 9).
	UndeclaredKeys []Key
	// IsScript makes the command need its slot key for UndeclaredKeys, which are in the slot of its one key. A read
	// observes them. With DeclaresSlot, the first attempt has that key (rules 20 and 21).
	IsScript, DeclaresSlot bool
	// Claims is passed to the replica. A key is the slot with its number.
	Claims slotmap.Table
	// NeedsProposal makes StateMachine.Read return false.
	NeedsProposal bool
	// IsGlobal makes a write declare order.GlobalKey too (rule 17).
	IsGlobal bool
	// PaddingKeyCount is the number of further declared keys, which no other operation has.
	PaddingKeyCount int
	// PaddingBytes is added to the size of the payload.
	PaddingBytes int
	// Timeout, unless zero, is the time that the request has left when it reaches the replica.
	Timeout time.Duration
	// IsAbandoned is passed to the replica.
	IsAbandoned func() bool

	transaction *transaction // nil unless the command is a piece
}

// Operation is a submitted Command and what has become of it.
type Operation struct {
	Command
	// IsAnswered stays false if the node crashed first. The other fields are valid once it is set.
	IsAnswered bool
	Result     replica.Result
	Latency    time.Duration
	// Lengths holds, for each observed key, the number of writes through this operation.
	Lengths []int

	number       int // order of submission
	node         *Node
	session      replica.SessionID
	submittedAt  time.Duration
	observedKeys []Key
	minLengths   []int          // of observedKeys, when the operation was submitted
	position     order.Position // zero until a replica executes the write
	indexes      map[Key]int    // of the write in each list that has it
	// hasCheckedTimeBounds is set once a replica has found the time bounds of any attempt not to be outdated.
	hasCheckedTimeBounds bool
	// These are results of countEvent. revealEvent is zero until the write is revealed.
	submitEvent, revealEvent uint64
	forecasts                []lengthForecast
}

// IsAcknowledged reports whether the operation was answered with OutcomeExecuted.
func (o *Operation) IsAcknowledged() bool {
	return o.IsAnswered && o.Result.Outcome == replica.OutcomeExecuted
}

// HasTakenEffect reports whether any replica has executed the write.
func (o *Operation) HasTakenEffect() bool { return o.position.Epoch != 0 }

func (o *Operation) isRefused() bool {
	return o.IsAnswered && !o.IsAcknowledged() && o.Result.Outcome != replica.OutcomeUnknown
}

// String identifies the operation in traces and errors.
func (o *Operation) String() string {
	return fmt.Sprintf("operation %d (site %d, session %d, read %t, keys %v)", o.number, o.node.site, o.Session, o.IsRead, o.Keys)
}

// outcomeNames holds the name in Counts of each replica.Outcome.
var outcomeNames = [...]string{
	replica.OutcomeExecuted:   "ExecutedAnswers",
	replica.OutcomeNoQuorum:   "NoQuorumAnswers",
	replica.OutcomeOverloaded: "OverloadedAnswers",
	replica.OutcomeUnknown:    "UnknownAnswers",
	replica.OutcomeMoved:      "MovedAnswers",
}

// Submit sends command to the node's replica. A node that is not running never answers.
func (n *Node) Submit(command Command) *Operation {
	c := n.cluster
	operation := &Operation{Command: command, node: n}
	if command.Session != 0 {
		operation.session = replica.SessionID{Source: uint64(n.runNumber)<<8 | uint64(n.site), Connection: command.Session}
	}
	payload := c.history.addOperation(operation)
	n.deliverInput(func() {
		c.tracef("submit %v", operation)
		operation.submittedAt = c.now
		n.operations = append(n.operations, operation)
		now, deadline := n.getClock(), time.Duration(0)
		if command.Timeout != 0 {
			deadline = now.Monotonic + command.Timeout
		}
		request := replica.Request{
			Session: operation.session, IsRead: command.IsRead, Keys: operation.listDeclaredKeys(), Payload: payload,
			Claims: command.Claims, Deadline: deadline, Done: operation.recordAnswer, MayBecomeSlotWide: command.IsScript, IsAbandoned: command.IsAbandoned,
		}
		if command.transaction != nil {
			request.Transaction = &command.transaction.Transaction
		}
		n.replica.Submit(now, request)
	})
	return operation
}

func (o *Operation) listDeclaredKeys() []Key {
	keys := slices.Clone(o.Keys)
	if o.DeclaresSlot {
		keys = append(keys, o.getSlotKey())
	}
	if o.IsGlobal {
		keys = append(keys, order.GlobalKey)
	}
	for index := range o.PaddingKeyCount {
		keys = append(keys, Key(o.number+1)<<32|Key(index))
	}
	return keys
}

func (o *Operation) recordAnswer(result replica.Result) {
	c := o.node.cluster
	if o.IsAnswered {
		c.failf("%v is answered twice", o)
	}
	o.IsAnswered, o.Result, o.Latency = true, result, c.now-o.submittedAt
	for reply := result.Reply; len(reply) > 0; {
		length, size := binary.Uvarint(reply)
		o.Lengths, reply = append(o.Lengths, int(length)), reply[size:]
	}
	c.counts[outcomeNames[result.Outcome]]++
	if c.isTracing() {
		c.tracef("answer %v: %s %v after %d attempts and %v", o, outcomeNames[result.Outcome], o.Lengths, result.AttemptCount, o.Latency)
	}
	c.history.checkAnswer(o)
	if o.transaction != nil && !o.IsAcknowledged() {
		o.reportRefusal()
	}
}

// checkTimeouts checks that a Step has left no request unanswered past its timeout. Steps are at most
// one IdleInterval apart, unless the node is paused.
func (n *Node) checkTimeouts() {
	for len(n.operations) > 0 && n.operations[0].IsAnswered {
		n.operations = n.operations[1:]
	}
	c := n.cluster
	if len(n.operations) > 0 && c.now > n.operations[0].submittedAt+c.options.Limits.GetMaxRequestTimeout() {
		c.failf("%v is unanswered after its timeout", n.operations[0])
	}
	interval := c.options.Limits.IdleInterval
	if n.replica.IsQuiescent() {
		interval = c.options.Limits.QuiescentInterval
	}
	if n.deadline > c.now+max(c.options.Limits.IdleInterval, interval) {
		c.failf("site %d has the deadline %v, more than IdleInterval ahead", n.site, n.deadline)
	}
}
