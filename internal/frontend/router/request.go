package router

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/platform/limits"
)

const (
	// The bound on the memory of requests is an eighth of the heap limit, within this range.
	minRequestBytes = 8 << 20
	maxRequestBytes = 256 << 20
	// requestOverheadBytes is what a request is charged in addition to its payload and keys.
	requestOverheadBytes = 512
)

func computeMaxHeldBytes() int {
	return min(max(limits.GetHeapLimit()/8, minRequestBytes), maxRequestBytes)
}

type requestState uint8

const (
	stateWaiting requestState = iota
	stateOutstanding
	stateReturned // by its replica, while other requests of its flow are outstanding
	stateAnswered
)

// requester is where a reply goes: to done, over link, or to receiveReply.
type requester struct {
	// receiveReply runs inside the core, and must not modify a flow.
	receiveReply func(operation.Reply)
	done         func(reply []byte)
	link         *link
	peerToken    token
	number       requestNumber
	// echoedSendTime is that of the message in which the operation arrived over link.
	echoedSendTime time.Duration
	// isAddressed is set if the requester has chosen the partition.
	isAddressed bool
	// mayPassOn is set if the peer of link lets this node pass the operation to another node of its site.
	mayPassOn bool
	// connection is nil unless a client of this node sent the operation.
	connection *Connection
}

// task is an operation and its origin. It gets a new request each time that it is routed.
type task struct {
	operation  command.Operation
	requester  requester
	submitTime time.Duration
	deadline   time.Duration
	// index orders the tasks that started at this node. The parts of a split read share one.
	index uint64
	// wasHeld is set once the task has waited for a slot move.
	wasHeld bool
	// isMerged is set in the task of mergeReads, which its session's spanningReads already have.
	isMerged bool
	// mergedIndex is the index of the merged read that a deferred write follows, which can exceed its own.
	mergedIndex uint64
}

type request struct {
	task
	state requestState
	// number identifies the request while it is outstanding on a link.
	number       requestNumber
	queueTime    time.Duration // when it joined its flow, which for a step of a spanningRead is after submitTime
	dispatchTime time.Duration // to its latest route
	wasThrottled bool          // it has taken a credit, or waited for the budget of a link

	flow *flow // nil once the request has left its flow
	next *request
	// hold waits for this request, or is nil. isMoved is set once the request's task has gone there; its reply is then ignored.
	hold    *hold
	isMoved bool
	// isRefusedRead is set if the request is a read that was answered without a result, and no piece. It has overtaken nothing.
	isRefusedRead bool
	// transaction is nil unless the request is a piece of one that started at this node.
	transaction *transaction
	// returnReason is that with which a replica last returned the request, or NotRefused.
	returnReason operation.RefusalReason
	// isHeldByLocal keeps a request from being reused until its replica has called localCallback.
	isHeldByLocal bool
	localCallback func(operation.Reply)
}

func (r *request) isWrite() bool { return r.operation.Kind == command.KindWrite }

// getLostReply returns the reply to a request that is outstanding at its deadline.
func (c *core) getLostReply(r *request) operation.Reply {
	if r.isWrite() {
		return operation.ReplyUnknown
	}
	return c.getRouteRefusal(r)
}

// getRouteRefusal returns the reply to a request that its route has lost, or that has waited too long for a route.
// Only a throttle or a replica's refusal shows that load was the cause.
func (c *core) getRouteRefusal(r *request) operation.Reply {
	if r.wasThrottled || r.followsOverload() {
		return c.refuseForLoad(flowcontrol.CauseStall)
	}
	return c.getNoRouteRefusal(r)
}

// getNoRouteRefusal returns the reply to a request that no replica has started, and that no replica has refused for its load.
func (c *core) getNoRouteRefusal(r *request) operation.Reply {
	if r.state != stateOutstanding && c.isDelayedByPartner(r) && c.isTooLateToStart(&r.task) ||
		c.getOwnSiteRoute(r.flow.key.partition).isRedirecting(r.flow.key.partition) || // That replica has a majority.
		r.submitTime < c.drainTime && c.canRunAtSomeSite(r) {
		return c.refuseForLoad(flowcontrol.CauseStall)
	}
	return operation.ReplyNoQuorum
}

// isLateAfterWaiting reports whether r waited for its route, and a replica may since have refused it for its deadline.
// A wait for a slot move shows no lack of a route.
func (c *core) isLateAfterWaiting(r *request) bool {
	return r.dispatchTime > r.queueTime && (!r.wasHeld || r.wasReturned()) && r.isLateForDispatch(c.now)
}

func getChargedBytes(operation *command.Operation) int {
	return requestOverheadBytes + len(operation.Payload) + 8*len(operation.Keys)
}

// releaseRequest reuses a request that has left its flow, once its replica has finished with it too.
func (c *core) releaseRequest(r *request) {
	if !r.isHeldByLocal {
		c.requestBytes -= getChargedBytes(&r.operation)
		*r = request{localCallback: r.localCallback}
		c.freeRequests.returnItem(r)
	}
}
