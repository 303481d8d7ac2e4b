// Package router sends each operation to a replica of its partition, and returns the reply.
//
// The preferred replica is the one at this site: a local call, or one hop to another node. If that
// replica is unreachable or not serving, the operation goes to a peer at a near site whose
// replica serves, and that peer passes it on inside its own site only. Three invariants hold:
//
//  1. A write that was handed over is sent again only if its replica replies that it had no effect. If its reply
//     does not come, the reply is ReplyUnknown, once no replica can start an attempt of the write. A refusal by the
//     router proves that the write has no effect.
//  2. The operations of one session and partition, a flow, reach a replica in order and without
//     gaps. A flow changes its route only when nothing is outstanding on the old one.
//  3. A reply is delivered only to the request that caused it, across restarts too.
//
// A table of hints gives each slot's partition. A replica refuses an operation whose hint is outdated,
// which proves that it had no effect, and replies with its own table. See hold for the order of such operations.
package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/platform/version"
)

// Local is the replica of a partition on this node. No method may block, and each may be
// called from inside a done callback. Its dynamic type must be comparable.
type Local interface {
	// Submit runs an operation and calls done exactly once, from any goroutine, by its Deadline. Calls
	// of one session are made in order.
	Submit(session operation.Session, operation command.Operation, done func(operation.Reply))
	// IsServing reports whether the replica expects to complete operations. It is called for every
	// operation, with the router's lock held, so it should be an atomic load.
	IsServing() bool
	// IsRedirecting reports whether the replica does not serve only because it is slow. It is called like IsServing.
	IsRedirecting() bool
	// GetClientDelay returns what the replica's load has recently added to an operation. It is called like IsServing.
	GetClientDelay() time.Duration
	// GetKeyCount returns a recent number of the replica's keys. It is called with the router's lock held.
	GetKeyCount() int64
}

// Options configures a Router.
type Options struct {
	Cluster   *config.Cluster
	Placement *placement.Map
	Self      config.NodeID
	// Transport must not be serving yet, and must have the peers that Placement gives Self.
	Transport *transport.Transport
	Monitor   *clock.Monitor
	Locals    map[placement.PartitionID]Local
	// ReadListing answers a KEYS or DBSIZE from a cut. It never blocks, and calls done once, by the operation's deadline.
	ReadListing func(operation command.Operation, done func(reply []byte))
	// RecordDetour receives each executed operation that this node sent to another site. It may be nil, and runs with the router's lock held.
	RecordDetour func(isWrite bool, latency time.Duration)
	// ClusterVersion is the node's. Nil selects the latest.
	ClusterVersion *version.Active
}

// Router implements server.Backend. It drives a core, which has no I/O, and performs the core's
// effects outside the lock.
type Router struct {
	transport     *transport.Transport
	origin        uint64
	flushInterval time.Duration
	flusher       *fiber.Fiber
	replies       replyQueue
	readListing   func(operation command.Operation, done func(reply []byte))
	// hasThrottles saves ShouldRefuse the lock.
	hasThrottles atomic.Bool

	mutex sync.Mutex
	core  *core
	// isSubmitting is set while one goroutine passes the core's submissions to local replicas.
	isSubmitting     bool
	spareSubmissions []submission
}

// New returns a Router whose handlers are registered with options.Transport.
func New(options Options) *Router {
	r := &Router{
		transport:     options.Transport,
		origin:        rand.Uint64(),
		flushInterval: min(options.Cluster.StatusInterval/2, maxFlushInterval),
		flusher:       fiber.NewPrioritized(),
		readListing:   options.ReadListing,
	}
	r.core = newCore(options, options.Monitor.GetPeerRoundTrip, options.Transport.Connect, r.newLocalCallback)
	r.core.startTime = time.Now()
	r.core.readClock = func() time.Duration { return time.Since(r.core.startTime) }
	r.core.readStepCount = options.Monitor.GetStepCount
	r.replies.fiber = fiber.NewUrgent()
	r.replies.fiber.Start(r.deliverLocalReplies)
	r.transport.Handle(transport.ChannelRouter, r.handleFrame)
	r.transport.HandleConnectionChange(func(peer config.NodeID, isConnected bool) {
		r.lockCore().changeConnection(peer, isConnected)
		r.unlockCore()
	})
	return r
}

// Submit routes an operation, and never blocks. While Run runs, done is called exactly once, at most
// tickInterval after the Deadline, from any goroutine, possibly before Submit returns.
func (r *Router) Submit(session uint64, compiled command.Operation, done func(reply []byte)) {
	r.lockCore().submitOperation(operation.Session{Origin: r.origin, Number: session}, compiled, requester{done: done})
	r.unlockCore()
}

// SubmitFrom is Submit for an operation of a client's connection.
func (r *Router) SubmitFrom(connection *Connection, compiled command.Operation, done func(reply []byte)) {
	r.lockCore().submitOperation(operation.Session{Origin: r.origin, Number: connection.Session}, compiled, requester{done: done, connection: connection})
	r.unlockCore()
}

// SubmitTo is Submit for an operation of the cluster's own, which goes to partition whatever slots that owns.
func (r *Router) SubmitTo(partition placement.PartitionID, session uint64, compiled command.Operation, done func(reply []byte)) {
	compiled.Partition = partition
	r.lockCore().submitOperation(operation.Session{Origin: r.origin, Number: session}, compiled, requester{done: done, isAddressed: true})
	r.unlockCore()
}

// Run sends forwarded operations, replies and heartbeats, and enforces timeouts, until ctx ends.
func (r *Router) Run(ctx context.Context) {
	r.flusher.Start(func() { r.flushMessages(ctx) })
	defer r.flusher.Wait()
	defer r.flusher.Resume()
	ticker := fiber.NewPrioritized() // A runtime timer would wake two more threads.
	defer context.AfterFunc(ctx, ticker.Resume)()
	ticker.Run(func() {
		for tickTime := time.Now(); ctx.Err() == nil; ticker.SuspendUntilCoalesced(tickTime) {
			if arrivalDelay := time.Since(tickTime); arrivalDelay >= 0 {
				tickTime = tickTime.Add(arrivalDelay.Truncate(tickInterval) + tickInterval)
				r.runTick()
			}
		}
	})
}

// flushMessages sends what the links have queued: at once when the node is idle, and once each
// flushInterval or batching delay under load, so that one system call carries many operations.
func (r *Router) flushMessages(ctx context.Context) {
	var links []*link
	var message outgoingMessage
	var nextFlushTime time.Time
	for ; ; r.flusher.Suspend() {
		for time.Until(nextFlushTime) > 0 {
			r.flusher.SuspendUntilCoalesced(nextFlushTime)
		}
		if ctx.Err() != nil {
			return
		}
		if links = r.lockCore().takeDirtyLinks(links[:0]); len(links) > 0 {
			// Coalescing lengthens the interval by half a poll interval on average.
			nextFlushTime = time.Now().Add(max(r.flushInterval, fiber.GetBatchingDelay()) - fiber.PollInterval/2)
		}
		for _, link := range links {
			hasMore := true
			if len(link.waitingFlows) > 0 {
				r.unlockCore()
				capacity := r.transport.MeasureCapacity(link.peer)
				hasMore = r.lockCore().resumeFlows(link, capacity)
			}
			for hasMore {
				r.core.buildMessage(link, &message)
				isRemote := link.isRemote
				r.unlockCore()
				var capacity transport.Capacity
				if isRemote {
					capacity = r.transport.MeasureCapacity(link.peer)
				}
				wasSent := r.transport.Send(link.peer, transport.ChannelRouter, message.payload)
				hasMore = r.lockCore().finishMessage(link, &message, wasSent)
				link.congestion.recordCapacity(r.core.now, capacity, len(message.payload))
			}
		}
		r.unlockCore()
	}
}

func (r *Router) lockCore() *core {
	r.mutex.Lock()
	r.core.now = r.core.readClock()
	return r.core
}

// unlockCore releases the lock and performs the effects that the core has queued. Callbacks run
// without the lock, so they may call the router.
func (r *Router) unlockCore() {
	c := r.core
	if len(c.deferredSteps) > 0 {
		c.runDeferredSteps()
	}
	if hasThrottles := len(c.throttles) > 0; hasThrottles != r.hasThrottles.Load() {
		r.hasThrottles.Store(hasThrottles)
	}
	if c.needsFlush {
		c.needsFlush = false
		r.flusher.Resume()
	}
	var completions []completion
	if len(c.completions) > 0 {
		completions = append(make([]completion, 0, replyBatchSize), c.completions...)
		clear(c.completions)
		c.completions = c.completions[:0]
	}
	if !r.isSubmitting {
		r.submitToLocalsLocked()
	}
	r.mutex.Unlock()
	for group := range slices.Chunk(completions, replyBatchSize) {
		deliverCompletions(group)
	}
}

// deliverCompletions overlaps the cache misses of the callbacks, which were last used a round trip ago.
func deliverCompletions(completions []completion) {
	const clientRequestBytes = 384
	for _, completed := range completions {
		cacheline.PrefetchCallback(completed.done)
	}
	for _, completed := range completions {
		cacheline.PrefetchReceiver(completed.done, clientRequestBytes)
	}
	for _, completed := range completions {
		completed.done(completed.reply)
	}
}

// submitToLocalsLocked releases the lock during the calls. One goroutine at a time runs it, which
// preserves the order of submissions.
func (r *Router) submitToLocalsLocked() {
	r.isSubmitting = true
	for len(r.core.submissions) > 0 {
		submissions := r.core.submissions
		r.core.submissions = r.spareSubmissions
		r.mutex.Unlock()
		for index := range submissions {
			r.submitToLocal(&submissions[index])
		}
		clear(submissions)
		r.mutex.Lock()
		r.spareSubmissions = submissions[:0]
	}
	r.isSubmitting = false
}
