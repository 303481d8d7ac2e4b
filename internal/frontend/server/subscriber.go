package server

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// This file connects a connection to the pubsub.Hub.

const (
	// maxSubscriberBacklogBytes bounds the unsent output of a subscriber, as Redis does by default.
	maxSubscriberBacklogBytes = 32 << 20
	// pushPrefix replaces the type of an array in RESP3.
	pushPrefix = '>'
)

// subscriber implements pubsub.Client.
type subscriber struct {
	*pubsub.Subscriber
	connection *connection
	memory     memoryAccount
	// permissions is guarded by connection.identityMutex.
	permissions permissionCache
	// shouldRetry is guarded by pipeline.mutex.
	shouldRetry bool
	// unfollowedCount is the number of shard channels that acknowledgeUnfollowed has acknowledged.
	unfollowedCount int
}

func (c *connection) openSubscriber() *subscriber {
	if c.subscriber == nil {
		c.subscriber = &subscriber{connection: c, memory: memoryAccount{budget: &c.server.memory}}
		c.subscriber.Subscriber = c.server.options.PubSub.NewSubscriber(c.subscriber)
	}
	return c.subscriber
}

func (c *connection) closeSubscriber() {
	if c.subscriber != nil {
		c.subscriber.Close()
		c.subscriber.finishChange()
		c.subscriber = nil
	}
}

// finishChange follows each change of the subscriptions. No reply may follow an acknowledgement that a gap has dropped.
func (s *subscriber) finishChange() {
	c := s.connection
	s.memory.setHeldBytes(s.GetHeldBytes())
	c.isSubscribed.Store(s.HasSubscriptions())
	c.isQuitting = c.isQuitting || c.inputState.Load() == inputStopped
}

// newSubscribeHandler returns a handler that ends the connection without a reply after a failure that a retry may not have.
// Libraries subscribe again only when they reconnect, and ioredis forgets a subscription that got an error.
func newSubscribeHandler(kind pubsub.Kind) handler {
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		s := c.openSubscriber()
		heldBytes := s.GetHeldBytes()
		for _, name := range arguments[1:] {
			if heldBytes += pubsub.EstimateBytes(name); len(name) > command.MaxChannelBytes {
				return nil, command.ErrChannelTooLarge
			}
		}
		if c.isQuitting = !s.memory.canHold(heldBytes, 1); c.isQuitting && heldBytes > c.server.memory.limitBytes {
			return nil, errClientMemory
		} else if c.isQuitting {
			c.server.options.Logger.Warn("closing a connection whose subscriptions exceed the free client memory", "client", c.remoteAddress)
			return nil, nil
		}
		defer s.finishChange()
		switch {
		case s.unfollowedCount == 0 && s.subscribeByDeadline(kind, arguments[1:]):
		case kind == pubsub.KindShardChannel && c.hasLibraryName("node-redis"):
			s.acknowledgeUnfollowed(arguments[1:])
		default:
			c.isQuitting = true
		}
		return nil, nil
	}
}

// subscribeByDeadline returns false, without effect, if the node does not receive the events of names by the request's deadline.
func (s *subscriber) subscribeByDeadline(kind pubsub.Kind, names [][]byte) (isSubscribed bool) {
	c := s.connection
	requestPipelinedEvents := sync.OnceFunc(s.requestPipelinedEvents)
	for deadline := c.getDeadline(); !s.Subscribe(kind, names); c.arrivals.startBacklog(time.Now()) {
		requestPipelinedEvents()
		if !c.pipeline.waitUntil(deadline, s.takeRetryLocked) {
			c.server.options.Logger.Debug("closing a subscriber, since the node cannot follow the events of every partition", "client", c.remoteAddress)
			return false
		}
	}
	return true
}

// requestPipelinedEvents lets the subscriptions that directly follow the current one share its wait for the replicas.
func (s *subscriber) requestPipelinedEvents() {
	for arguments := range s.connection.requests.PeekRequests() {
		switch {
		case isKeyword(arguments[0], "subscribe"):
			s.RequestEvents(pubsub.KindChannel, arguments[1:])
		case isKeyword(arguments[0], "psubscribe"):
			s.RequestEvents(pubsub.KindPattern, arguments[1:])
		default:
			return
		}
	}
}

// acknowledgeUnfollowed acknowledges shard channels without subscribing, just before the connection is closed. node-redis
// moves each to a new master with a single SSUBSCRIBE, and repeats only the acknowledged ones when it reconnects.
func (s *subscriber) acknowledgeUnfollowed(names [][]byte) {
	for _, name := range names {
		s.unfollowedCount++
		push := resp.AppendBulk(resp.AppendBulk(resp.AppendArrayHeader(nil, 3), "ssubscribe"), name)
		s.SendPush(resp.AppendInteger(push, int64(s.CountSubscriptions(pubsub.KindShardChannel)+s.unfollowedCount)))
	}
}

// isClosedBefore reports whether the connection ends instead of running the result of ReadRequest. After
// acknowledgeUnfollowed, it runs only the SSUBSCRIBE commands that have already arrived. s may be nil.
func (s *subscriber) isClosedBefore(arguments [][]byte, readError error) bool {
	return s != nil && s.unfollowedCount > 0 && (readError != nil || !isKeyword(arguments[0], "ssubscribe"))
}

func newUnsubscribeHandler(kind pubsub.Kind) handler {
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		c.openSubscriber().Unsubscribe(kind, arguments[1:])
		c.subscriber.finishChange()
		return nil, nil
	}
}

func (s *subscriber) takeRetryLocked() (shouldRetry bool) {
	shouldRetry, s.shouldRetry = s.shouldRetry, false
	return shouldRetry
}

// isRestrictedBySubscriptions reports whether subscribed mode changes the reply to a command.
func (c *connection) isRestrictedBySubscriptions(spec *registry.Spec) bool {
	return c.subscriber.HasSubscriptions() && c.identity.protocol == resp.RESP2 &&
		!strings.HasSuffix(spec.Name, "subscribe") && spec.Name != "quit" && spec.Name != "reset"
}

func (c *connection) runRestrictedCommand(spec *registry.Spec, arguments [][]byte) {
	name := spec.Name
	if hasSubcommands := spec.Class == registry.ClassConnection && len(spec.Flags) == 0 || name == "command"; hasSubcommands && len(arguments) > 1 {
		name += "|" + strings.ToLower(registry.QuoteText(arguments[1], registry.MaxQuotedBytes))
	}
	switch {
	case name != "ping":
		c.rejectCommand(arguments, fmt.Errorf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", name))
	case len(arguments) > 2:
		c.queueError(registry.NewArityError(name))
	default:
		c.queueReply(resp.AppendRequest(nil, []byte("pong"), slices.Concat(arguments[1:]...)))
	}
}

// loadPermissionsLocked precedes each delivery. The account is nil on a server without users.
func (s *subscriber) loadPermissionsLocked() (config.Role, *command.KeyPermissions) {
	if account := s.connection.identity.account; account != nil {
		return s.permissions.loadPermissions(account)
	}
	return config.RoleAdmin, nil
}

// SendPush implements pubsub.Client.
func (s *subscriber) SendPush(array []byte) {
	c := s.connection
	c.identityMutex.Lock()
	protocol := c.identity.protocol
	role, permissions := s.loadPermissionsLocked()
	c.identityMutex.Unlock()
	if role < config.RoleReadOnly {
		c.abortConnection()
	} else if permitsPush(permissions, array) && !c.pipeline.appendPush(protocol, array) {
		c.server.SlowSubscriberCount.Add(1)
		c.abortConnection()
	}
}

// NotifyGap implements pubsub.Client. The client still gets what is queued.
func (s *subscriber) NotifyGap() { s.connection.stopInput() }

// NotifyRetry implements pubsub.Client.
func (s *subscriber) NotifyRetry() {
	s.connection.pipeline.resumeReader(func() { s.shouldRetry = true })
}

// appendPush queues array behind the earlier replies. If that exceeds a limit on memory, it returns false, and drops this and all later pushes.
func (p *pipeline) appendPush(protocol resp.Protocol, array []byte) (isWithinLimits bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isAborted || p.isInputClosed || p.hasDroppedPush {
		return true
	}
	if backlogBytes := p.bufferedBytes + p.sharedBytes + len(array); backlogBytes > maxSubscriberBacklogBytes || !p.memory.canHold(backlogBytes, 1) {
		p.hasDroppedPush = true
		return false
	}
	isShared := len(array) >= pubsub.MinSharedPushBytes
	if isShared || p.head == nil || !p.tail.isPush || len(p.tail.reply)+len(array) > maxBatchBytes {
		r := newRequest(p, resp.RESP2)
		r.isPush, r.isSharedPush, r.isComplete = !isShared, isShared, true
		p.linkLocked(r)
		if p.bufferReplyLocked(r, 0); p.head == r {
			p.writer.Resume()
		}
	}
	r := p.tail
	if isShared {
		r.protocol, r.reply = protocol, array
		p.countSharedPushLocked(r, 1)
		return true
	}
	start := len(r.reply)
	if r.reply = protocol.AppendReply(r.reply, array); protocol == resp.RESP3 {
		r.reply[start] = pushPrefix
	}
	r.bufferedBytes += len(array)
	p.setBufferedBytesLocked(p.bufferedBytes + len(array))
	return true
}
