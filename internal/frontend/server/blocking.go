package server

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/frontend/waitqueue"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file runs the blocking commands on the reader, so that a connection's later commands wait for them. Each attempt is an
// ordinary proposal or read, and nothing is in flight between two. See journal/design/blocking-pops.md.

const (
	// waiterCheckInterval is the period at which a waiter checks its connection, and the first of a key counts its
	// members. That finds a change that this node has not executed, as after a snapshot or a slot migration.
	waiterCheckInterval = time.Second
	// awaitedKeyOverheadBytes is about the memory of an awaited key's arguments, probe and queue, without the probe's payload.
	awaitedKeyOverheadBytes = 1 << 10
)

// blockedCommand is a blocking command whose attempts have found no member.
type blockedCommand struct {
	connection *connection
	wait       command.Wait
	waiter     *waitqueue.Waiter
	// deadline is zero if there is none.
	deadline time.Time
	// isLastProbe is set at the deadline. Each key of another node is then probed once more, since no signal announces its changes.
	isLastProbe bool
	// isSignaled is guarded by pipeline.mutex.
	isSignaled bool
	// remoteKeyCount is its part of Server.polledKeyCount.
	remoteKeyCount int
	// failure is the reply if the wait has ended before its deadline.
	failure error
}

// runBlockingCommand returns once it has queued the reply, has ended the connection, or has an error to queue.
func (c *connection) runBlockingCommand(spec *registry.Spec, arguments [][]byte) error {
	startTime := time.Now()
	defer func() { c.arrivals.startBacklog(time.Now()) }() // The wait counts against no later request.
	arguments, isEmpty, err := c.runFirstAttempt(spec, arguments)
	if !isEmpty {
		return err
	}
	arguments = command.PinLastEntryCursors(spec, arguments)
	wait, err := command.CompileWait(spec, arguments)
	if err != nil {
		return err
	}
	defer c.releaseWaitMemory()
	if err := c.chargeWaitMemory(wait); err != nil {
		return err
	}
	blocked := c.startWait(wait, startTime)
	defer blocked.waiter.LeaveQueues()
	defer blocked.setRemoteKeyCount(0)
	c.publishActivity(true)
	for blocked.waitForClaim() {
		if err := c.authorizeCommand(spec, arguments); err != nil {
			return err
		}
		c.arrivals.startBacklog(time.Now())
		if isEmpty, err := c.runAttempt(spec, arguments, false); !isEmpty {
			return err
		}
		blocked.waiter.ReleaseClaim()
	}
	if !c.isQuitting && blocked.failure == nil {
		c.queueReply([]byte(resp.NullArray))
	}
	return blocked.failure
}

func (c *connection) chargeWaitMemory(wait command.Wait) error {
	for index := range wait.Probes {
		c.waitBytes += cap(wait.Probes[index].Payload) + awaitedKeyOverheadBytes
	}
	if err := c.checkInputMemory(c.requests.GetBufferSize()); err != nil {
		return err
	}
	c.updateInputMemory()
	return nil
}

func (c *connection) releaseWaitMemory() {
	c.waitBytes = 0
	c.updateInputMemory()
}

func isNullReply(reply []byte) bool {
	return string(reply) == resp.Null || string(reply) == resp.NullArray
}

// runFirstAttempt is runAttempt, and also returns the arguments of the later attempts.
func (c *connection) runFirstAttempt(spec *registry.Spec, arguments [][]byte) (_ [][]byte, isEmpty bool, err error) {
	cursorRead, err := command.CompileCursorRead(spec, arguments)
	if err != nil {
		return nil, false, err
	}
	if cursorRead != nil {
		reply := c.runOperation(*cursorRead, func([]byte) bool { return true })
		if reply == nil {
			return nil, false, nil
		}
		arguments, isEmpty = command.ReplaceCursors(arguments, reply)
	}
	if !isEmpty {
		isEmpty, err = c.runAttempt(spec, arguments, true)
	}
	return arguments, isEmpty, err
}

// runAttempt submits the command and waits for its reply. The client gets that reply, unless it is null.
func (c *connection) runAttempt(spec *registry.Spec, arguments [][]byte, isFirst bool) (isEmpty bool, err error) {
	if err := c.unqueuedGuards.checkCommands(spec); err != nil {
		return false, err
	}
	operation, err := command.CompileWithSpec(spec, arguments, c.getCompileOptions())
	if err != nil {
		return false, err
	}
	// Idle workers would otherwise queue as transactions on the same keys.
	if isFirst && operation.IsMultiSlot && spec.Blocking.Type != rowformat.TypeStream && c.areKeysProbablyEmpty(spec, arguments) {
		read, err := command.CompileEmptinessRead(spec, arguments, c.getCompileOptions())
		if err != nil {
			return false, err
		}
		if reply := c.runOperation(read, func([]byte) bool { return true }); reply == nil || string(reply) == ":0\r\n" {
			return reply != nil, nil
		}
	}
	return c.runOperation(operation, isNullReply) != nil, nil
}

// runOperation returns the reply to operation if that is no error and satisfies isWithheld. The client gets any other.
func (c *connection) runOperation(operation command.Operation, isWithheld func(reply []byte) bool) (withheld []byte) {
	if c.refuseIfOverloaded(&operation) {
		return nil
	}
	results := c.submitFanOut([]command.Operation{operation}, func(replies [][]byte) []byte {
		if isWithheld(replies[0]) {
			return nil
		}
		return replies[0]
	})
	// The writer releases blocked keys only while the reader waits for input. A later attempt follows this one, and so keeps its order.
	c.readAvailableInput(1)
	if !c.waitForBackend(func() bool { return results.pendingCount == 0 }) {
		return nil
	}
	if reply := results.replies[0]; len(reply) > 0 && resp.Type(reply[0]) != resp.TypeError && isWithheld(reply) {
		return reply
	}
	return nil
}

// waitForBackend needs no deadline, since the Backend answers each operation. It ends an aborted connection, and then returns false.
func (c *connection) waitForBackend(isAnsweredLocked func() bool) bool {
	p := c.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.isAborted && !isAnsweredLocked() {
		p.readerWake.Wait(p.reader, &p.mutex)
	}
	c.isQuitting = c.isQuitting || p.isAborted
	return !p.isAborted
}

func (c *connection) startWait(wait command.Wait, startTime time.Time) *blockedCommand {
	b := &blockedCommand{connection: c, wait: wait}
	if wait.Timeout > 0 {
		b.deadline = startTime.Add(wait.Timeout)
	}
	var slots []uint16
	var keys []order.KeyHash
	for _, probe := range wait.Probes {
		slots, keys = append(slots, probe.Slot), append(keys, probe.Keys[0])
	}
	b.waiter = c.server.options.Waiters.AddWaiter(slots, keys, wait.QueueName, wait.MaxTakenCount, func() { c.pipeline.resumeReader(func() { b.isSignaled = true }) })
	return b
}

// waitForClaim returns true once an attempt is likely to find a member. It returns false at the deadline, and after endIfAbandoned.
func (b *blockedCommand) waitForClaim() bool {
	defer func() { b.connection.call.StartTime = time.Now() }() // The wait is not latency.
	for isClaimed := false; !b.endIfAbandoned(); {
		if isClaimed = isClaimed || b.waiter.HasClaim(); isClaimed || b.isLastProbe {
			return isClaimed
		}
		b.isLastProbe = !b.deadline.IsZero() && time.Until(b.deadline) <= 0
		var interval time.Duration
		if isClaimed, interval = b.probeKeys(); isClaimed || b.isLastProbe {
			continue
		}
		if !b.deadline.IsZero() {
			interval = min(interval, time.Until(b.deadline))
		}
		b.waitForSignal(time.Now().Add(interval))
	}
	return false
}

// waitForSignal reads the connection's input meanwhile, and also returns at its end, at its limit and at deadline.
func (b *blockedCommand) waitForSignal(deadline time.Time) {
	c, p := b.connection, b.connection.pipeline
	for isFinished := false; !isFinished && c.readAvailableInput(maxReadAheadBytes) && c.readAhead.err == nil; {
		p.mutex.Lock()
		if isFinished = p.isAborted || b.isSignaled || time.Until(deadline) <= 0; !isFinished {
			p.readerWake.WaitUntil(p.reader, &p.mutex, deadline)
		}
		p.mutex.Unlock()
	}
}

// endIfAbandoned consumes the signal. If the client has disconnected or the node drains, it ends the connection
// without a reply and without running later commands, and returns true. If unread input could hide a disconnect, it fails the command.
func (b *blockedCommand) endIfAbandoned() bool {
	c := b.connection
	c.pipeline.mutex.Lock()
	isAborted := c.pipeline.isAborted
	b.isSignaled = false
	c.pipeline.mutex.Unlock()
	isDrained := c.server.isDraining.Load() && !c.hasTransaction.Load() || c.inputState.Load() == inputStopped
	isInputRead := c.readAvailableInput(maxReadAheadBytes)
	hasClosed := c.readAhead.err != nil || fiber.HasPeerClosed(c.socket)
	if c.isQuitting = isAborted || isDrained || hasClosed; !c.isQuitting && !isInputRead {
		b.failure = errReadAheadSize
	}
	return c.isQuitting || b.failure != nil
}
