package server

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// argumentOverheadBytes is the size of an empty argument on the wire. Counting it bounds the number
// of queued arguments too.
const argumentOverheadBytes = 6

const (
	// itemOverheadBytes is charged for each queued command, argument and watched key, in addition to its bytes.
	itemOverheadBytes = 32
	// A transaction of less than minLargeTransactionBytes may stay open without a timeout. If its connection were
	// closed, a client that reconnects silently would run the rest without its WATCH or MULTI.
	minLargeTransactionBytes = accountingUnitBytes
)

var (
	errQueueingFailed  = errors.New("EXECABORT Transaction discarded because of previous errors.") //nolint:revive,staticcheck // the text of Redis
	errTransactionSize = fmt.Errorf("ERR transaction exceeds the limit of 4 MiB (%d bytes)", command.MaxRequestBytes)
	errWatchCount      = fmt.Errorf("ERR WATCH exceeds the limit of %d keys", command.MaxWriteKeys)
	errWatchKeySize    = fmt.Errorf("ERR key exceeds the limit of %d bytes", rowformat.MaxKeyBytes)
	errReadTooLate     = errors.New("OVERLOADED the deadline of the transaction passed before it was read" + resp.RefusalSuffix)
	errEarlierWatch    = errors.New("OVERLOADED an earlier WATCH of this connection failed" + resp.RefusalSuffix)
	errWatchTimeout    = errors.New("OVERLOADED the deadline of EXEC passed while it waited for WATCH" + resp.RefusalSuffix)
)

// transaction is a connection's MULTI and WATCH state. Nothing but WATCH reaches the Backend before
// EXEC. The zero value is the state outside a transaction.
type transaction struct {
	isOpen bool
	// needsKeyCheck is set if the user's key patterns may have changed since a WATCH or a queued command.
	needsKeyCheck bool
	// commands is nil outside MULTI and after a failure.
	commands    *command.Transaction
	queuedBytes int
	// commandCount is the number of +QUEUED replies.
	commandCount   int
	receiverCounts receiverCounts
	// writeDigest is that of the token, or 0.
	writeDigest writeDigest
	// slots has the queued keys, if the client may have several masters.
	slots slotSet
	// hasRoutableKey is set if libraries find one of those keys.
	hasRoutableKey bool
	// heldBytes is the memory of commands and of the watched keys.
	heldBytes int
	// failure is the reply to the next EXEC, if a WATCH or a queued command was refused.
	failure error

	// watchedKeys maps a key to whether its WATCH has failed, and was removed by removeFailedWatches.
	watchedKeys map[string]bool
	watches     []watchRequest
	// failedKeyCount is the number of true values in watchedKeys. hasCompactedKeys is set once compactFailedWatches has deleted any.
	failedKeyCount   int
	hasCompactedKeys bool
}

func (t *transaction) isLarge() bool { return t.heldBytes >= minLargeTransactionBytes }

// setFailure releases the commands and watches, since the next EXEC only replies with failure.
func (t *transaction) setFailure(failure error) {
	*t = transaction{isOpen: t.isOpen, commandCount: t.commandCount, writeDigest: t.writeDigest, failure: failure}
}

// chargeTransaction adds byteCount to heldBytes. After an error the caller must fail the transaction.
func (c *connection) chargeTransaction(byteCount int) error {
	if c.transaction.heldBytes += byteCount; !c.transaction.isLarge() {
		return nil
	}
	return c.checkInputMemory(c.requests.GetBufferSize())
}

// watchRequest is one WATCH command. results has one reply for each key.
type watchRequest struct {
	keys    [][]byte
	results *fanOut
}

// removeFailedWatches removes the watches whose error has been sent, and marks their keys. A library then returns the
// connection to its pool without UNWATCH, so the next transaction may be unrelated. See journal/bugs/failed-watch-aborts-next-transaction.md.
func (t *transaction) removeFailedWatches() {
	t.watches = slices.DeleteFunc(t.watches, func(watch watchRequest) bool {
		if !watch.results.isErrorSent.Load() {
			return false
		}
		for _, key := range watch.keys {
			t.watchedKeys[string(key)] = true
		}
		t.failedKeyCount += len(watch.keys)
		return true
	})
}

// compactFailedWatches deletes the failed keys once those would make the transaction large. A later WATCH cannot replace them.
func (t *transaction) compactFailedWatches() {
	if t.failedKeyCount == 0 || !t.isLarge() {
		return
	}
	for key, hasFailed := range t.watchedKeys {
		if hasFailed {
			t.heldBytes -= getWatchedBytes(len(key))
			delete(t.watchedKeys, key)
		}
	}
	t.failedKeyCount, t.hasCompactedKeys = 0, true
}

func getWatchedBytes(keyLength int) int { return 2 * (keyLength + itemOverheadBytes) }

// hasFailedWatch reports whether a removed watch has not been replaced. It could have guarded a transaction on any slots.
func (t *transaction) hasFailedWatch() bool { return t.failedKeyCount > 0 || t.hasCompactedKeys }

// isImmediateInTransaction reports whether a command runs at once, not at EXEC.
func isImmediateInTransaction(spec *registry.Spec) bool {
	return spec.Class == registry.ClassTransaction && spec.Name != "unwatch" || spec.Name == "quit" || spec.Name == "reset"
}

const execAbortPrefix = "EXECABORT Transaction discarded because of: "

func newExecAbortError(cause string) error {
	return errors.New(execAbortPrefix + strings.TrimPrefix(cause, "ERR "))
}

// rejectCommand answers an invalid command, and fails the transaction that it belongs to.
// arguments may be incomplete.
func (c *connection) rejectCommand(arguments [][]byte, err error) {
	spec := &registry.Spec{}
	if len(arguments) > 0 {
		spec = cmp.Or(command.Lookup(arguments[0]), spec)
	}
	switch {
	case spec.Name == "exec":
		c.trackStepwiseExec(arguments[0])
		c.transaction = transaction{}
		err = newExecAbortError(err.Error())
	case c.transaction.isOpen && errors.Is(err, errClientMemory):
		c.transaction.setFailure(cmp.Or(c.transaction.failure, err))
	case c.transaction.isOpen:
		c.transaction.setFailure(errQueueingFailed)
	case spec.Class == registry.ClassQueuedOnly:
		c.unqueuedGuards.addGuard(spec)
	case spec.Name == "watch" && (len(arguments) > 1 || errors.As(err, new(resp.LimitError))):
		c.transaction.setFailure(newExecAbortError("WATCH failed: " + err.Error()))
	}
	c.call.isRejected = true
	c.queueError(err)
}

func (c *connection) queueInTransaction(spec *registry.Spec, arguments [][]byte) {
	if spec.Name == "token" {
		c.transaction.writeDigest = computeWriteDigest(arguments[2])
	}
	var err error
	switch {
	case c.arrivals.isExpired:
		c.transaction.setFailure(cmp.Or(c.transaction.failure, errReadTooLate))
	case c.transaction.failure == nil:
		err = c.appendCommand(spec, arguments)
	case spec.Name != "script":
		err = command.CheckQueued(arguments)
	}
	if err != nil {
		c.rejectCommand(arguments, err)
		return
	}
	c.transaction.commandCount++
	c.deferQueuedReply()
}

func (c *connection) appendCommand(spec *registry.Spec, arguments [][]byte) error {
	t, addedBytes := &c.transaction, itemOverheadBytes
	for _, argument := range arguments {
		t.queuedBytes += len(argument) + argumentOverheadBytes
		addedBytes += len(argument) + itemOverheadBytes
	}
	if t.queuedBytes > command.MaxRequestBytes {
		return errTransactionSize
	}
	var err error
	if spec.Name == "script" {
		err = c.appendScriptCommand(arguments)
	} else {
		err = t.commands.AddCommand(spec, arguments)
	}
	if err != nil {
		return err
	}
	c.countReceivers(spec, arguments)
	return c.chargeTransaction(addedBytes)
}

func (c *connection) runTransactionCommand(spec *registry.Spec, arguments [][]byte) {
	isOpen := c.transaction.isOpen
	switch {
	case spec.Name == "multi" && isOpen:
		c.queueError(errors.New("ERR MULTI calls can not be nested"))
	case spec.Name == "multi":
		c.transaction.removeFailedWatches()
		c.transaction.isOpen, c.deferred.hasMultiReply = true, true
		if c.transaction.failure == nil {
			c.transaction.commands = command.NewTransaction(c.getCompileOptions())
		}
	case spec.Name == "watch" && isOpen:
		c.queueError(errors.New("ERR WATCH inside MULTI is not allowed"))
	case spec.Name == "watch":
		if err := c.submitWatch(arguments[1:]); err != nil {
			c.rejectCommand(arguments, err)
		}
	case spec.Name == "exec" && !isOpen:
		c.queueError(errors.New("ERR EXEC without MULTI"))
	case spec.Name == "exec":
		c.trackStepwiseExec(arguments[0])
		c.queueError(c.submitTransaction())
		c.transaction = transaction{}
	case spec.Name == "discard" && !isOpen && len(c.unqueuedGuards) > 0:
		c.unqueuedGuards = nil
		c.queueReply(replyOK)
	case spec.Name == "discard" && !isOpen:
		c.queueError(errors.New("ERR DISCARD without MULTI"))
	default: // DISCARD inside MULTI, or UNWATCH outside
		c.transaction = transaction{}
		c.queueReply(replyOK)
	}
}

// submitWatch submits an operation for each key that is not watched yet.
func (c *connection) submitWatch(keys [][]byte) error {
	state := &c.transaction
	state.removeFailedWatches()
	if state.watchedKeys == nil {
		state.watchedKeys = map[string]bool{}
	}
	var addedKeys [][]byte
	var operations []command.Operation
	for _, key := range keys {
		switch hasFailed, isPresent := state.watchedKeys[string(key)]; {
		case hasFailed && len(state.watchedKeys)-state.failedKeyCount < command.MaxWriteKeys:
			state.failedKeyCount--
		case isPresent && !hasFailed:
			continue
		case len(key) > rowformat.MaxKeyBytes:
			return errWatchKeySize
		case len(state.watchedKeys)-state.failedKeyCount == command.MaxWriteKeys:
			return errWatchCount
		default:
			if err := c.chargeTransaction(getWatchedBytes(len(key))); err != nil {
				return err
			}
		}
		state.watchedKeys[string(key)] = false
		addedKeys = append(addedKeys, slices.Clone(key))
		operations = append(operations, command.CompileWatch(key))
	}
	state.compactFailedWatches()
	if len(operations) == 0 {
		c.queueReply(replyOK)
		return nil
	}
	results := c.submitFanOut(operations, func([][]byte) []byte { return replyOK })
	state.watches = append(state.watches, watchRequest{keys: addedKeys, results: results})
	return nil
}

func (c *connection) submitTransaction() error {
	if c.writeDigest = c.transaction.writeDigest; c.transaction.failure != nil {
		return c.transaction.failure
	}
	if err := c.unqueuedGuards.checkCommands(c.transaction.commands.ListSpecs()...); err != nil {
		return newExecAbortError(err.Error())
	}
	// After a disconnect, ioredis resends a transaction unless one of its replies has arrived.
	if c.hasLibraryName("ioredis") {
		c.flushDeferredReplies()
	}
	watches, err := c.waitForWatches()
	if err != nil {
		return err
	}
	compile := (*command.Transaction).Compile
	if c.server.options.Cluster.MaxClockError != 0 { // With a barrier, a read whose keys change takes two round trips.
		compile = (*command.Transaction).CompileAsRead
	}
	if slices.ContainsFunc(c.transaction.commands.ListSpecs(), func(spec *registry.Spec) bool { return spec.ParseToken != nil }) {
		c.transaction.receiverCounts = nil // The token records the reply of the replicas, which have no count.
	}
	c.transaction.commands.SetPermissions(c.permissions.compiled)
	operation, err := compile(c.transaction.commands, watches)
	if err == nil && c.transaction.needsKeyCheck {
		if err := c.permissions.compiled.CheckPayload(operation.Payload); err != nil {
			return newExecAbortError(err.Error())
		}
	}
	if err == nil {
		err = c.checkKeyPrefix(operation.Payload)
	}
	// redis-py and its fork never pipeline WATCH, so their caller has had the error.
	if err == nil && c.transaction.hasFailedWatch() && !c.hasLibraryName("redis-py") && !c.hasLibraryName("valkey-py") {
		return errEarlierWatch
	}
	if err == nil && !c.refuseIfOverloaded(&operation) {
		c.submitOperation(operation, false)
	}
	return err
}

// waitForWatch reports whether watch has its replies before the connection's backlog has waited for WatchTimeout in all.
func (c *connection) waitForWatch(watch watchRequest) bool {
	startTime, timeout := time.Now(), c.server.options.WatchTimeout
	if c.arrivals.watchWait >= timeout {
		return false
	}
	deadline := startTime.Add(min(timeout-c.arrivals.watchWait, c.getStartDeadline().Sub(startTime)))
	isAnswered := c.pipeline.waitUntil(deadline, func() bool { return watch.results.pendingCount == 0 })
	c.arrivals.recordWatchWait(startTime, time.Now(), timeout)
	return isAnswered
}

// waitForWatches blocks the reader until every WATCH has its replies, which also keeps the commands
// after a pipelined EXEC behind it.
func (c *connection) waitForWatches() ([]command.Watch, error) {
	var watches []command.Watch
	for _, watch := range c.transaction.watches {
		if !c.waitForWatch(watch) {
			return nil, errWatchTimeout
		}
		if failure := watch.results.findError(); failure != nil {
			return nil, newExecAbortError("WATCH failed: " + string(bytes.TrimSpace(failure[1:])))
		}
		for index, key := range watch.keys {
			watches = append(watches, command.Watch{Key: key, Reply: watch.results.replies[index]})
		}
	}
	return watches, nil
}
