package router

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/version"
)

const (
	tickInterval = 100 * time.Millisecond
	// maxFlushInterval caps the batching delay, which is otherwise half the status interval.
	maxFlushInterval = 5 * time.Millisecond
)

// core is the state machine of a Router. Its driver sets now before each call, and afterwards
// performs submissions and completions, and flushes if needsFlush is set.
type core struct {
	clusterVersion *version.Active
	forwarded      ForwardCounts
	refusalCounts  RefusalCounts

	// Times are relative to startTime.
	startTime   time.Time
	now         time.Duration
	submissions []submission
	completions []completion
	needsFlush  bool
	// deferredSteps must run before the driver performs those effects.
	deferredSteps []func()
	// readClock returns what now would be set to. It needs no lock.
	readClock func() time.Duration
	// readStepCount is clock.Monitor.GetStepCount. It has returned stepCount since stepTime.
	readStepCount func() uint64
	stepCount     uint64
	stepTime      time.Duration

	placement        *placement.Map
	newLocalCallback func(pending *request) func(operation.Reply)
	recordDetour     func(isWrite bool, latency time.Duration)

	routing
	slotRouting
	dirtyLinks []*link

	// drainTime is when a flow last waited for a slow route. A request that was waiting then may be too late because of load.
	drainTime time.Duration

	throttles map[placement.PartitionID]*throttle

	// keyCounts has the last known count of each partition, and localKeyCounts those of the last tick on this node.
	keyCounts      map[placement.PartitionID]int64
	localKeyCounts []partitionKeyCount

	// unknownWrites has the value of taskCount when a session's write on a key last got ReplyUnknown.
	unknownWrites map[sessionKey]uint64
	lostWrites    []lostWrite
	// hasScheduledDuplicates is set while deferredSteps has sendDuplicates.
	hasScheduledDuplicates bool
	// lostKeyCounts has the number of lostWrites on each key, which is blocked for every task of that session.
	lostKeyCounts map[sessionKey]int
	// refusedLostKeys has those of lostKeyCounts for which a task has been refused.
	refusedLostKeys map[sessionKey]bool

	entryBuffer  []entry
	flows        map[flowKey]*flow
	freeFlows    freeList[flow]
	freeRequests freeList[request]
	requestBytes int
	outboxBytes  int
	// maxHeldBytes bounds each of requestBytes and outboxBytes. Past it, a further request gets ReplyOverloaded, and so
	// does a forwarded read in place of its reply. Past twice as much in the outbox, replies are dropped, and their requests time out.
	maxHeldBytes int
}

// submission is a pending call of Local.Submit.
type submission struct {
	local     Local
	session   operation.Session
	operation command.Operation
	done      func(operation.Reply)
}

// completion is a pending call of a client's callback.
type completion struct {
	done  func(reply []byte)
	reply []byte
}

func newCore(options Options, getRoundTrip func(config.NodeID) (time.Duration, bool), connect func(config.NodeID),
	newLocalCallback func(*request) func(operation.Reply),
) *core {
	c := &core{
		routing: routing{
			self: options.Self, getRoundTrip: getRoundTrip, connect: connect, partitionDemands: map[placement.PartitionID]demand{},
		},
		newLocalCallback: newLocalCallback,
		clusterVersion:   options.ClusterVersion,
		recordDetour:     options.RecordDetour,
		maxHeldBytes:     computeMaxHeldBytes(),
		throttles:        map[placement.PartitionID]*throttle{},
		keyCounts:        map[placement.PartitionID]int64{},
		unknownWrites:    map[sessionKey]uint64{},
		refusedLostKeys:  map[sessionKey]bool{},
		lostKeyCounts:    map[sessionKey]int{},
		flows:            map[flowKey]*flow{},
		slotRouting: slotRouting{
			holds: map[operation.Session]*hold{}, spanningReads: map[operation.Session]map[order.KeyHash]*spanningRead{},
			slotReadIndexes: map[operation.Session]slotReadIndex{},
			affinities:      map[operation.Session]*affinity{}, isInterrupted: map[placement.PartitionID]bool{}, hasServed: map[placement.PartitionID]bool{},
		},
	}
	c.reconfigure(options.Cluster, options.Placement, options.Locals)
	return c
}
