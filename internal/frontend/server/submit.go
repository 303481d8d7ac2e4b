package server

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/operation"
)

// spanningKeysPerOperation keys of a read of several slots count as one operation in flight. That bounds their entries in the router.
const spanningKeysPerOperation = 16

// submitCommand compiles and submits a data command. After an error nothing has been queued.
func (c *connection) submitCommand(spec *registry.Spec, arguments [][]byte) error {
	if err := c.unqueuedGuards.checkCommands(spec); err != nil {
		return err
	}
	if spec.Name == "once" {
		c.writeDigest = computeWriteDigest(arguments[1])
	} else if spec.Traits&registry.TraitScript != 0 && spec.IsWrite() {
		c.writeDigest = computeWriteDigest(arguments...) // Only the compilation finds a token.
	}
	isReplicated := spec.Class == registry.ClassRead || spec.Class == registry.ClassWrite
	if isReplicated && spec.FirstKey > 0 && spec.FirstKey < len(arguments) && c.shouldShed(slotmap.GetSlot(arguments[spec.FirstKey])) {
		c.shedCommand(arguments)
		return nil
	}
	operation, err := command.CompileWithSpec(spec, arguments, c.getCompileOptions())
	if err == nil {
		err = c.checkRouting(spec)
	}
	switch isListing := operation.Kind == command.KindPartitionRead; {
	case err != nil, isListing && !c.confineLateListing(&operation):
	case isListing && c.permissions.compiled != nil:
		c.submitKeyListing(operation)
	default:
		c.submitOperation(operation, false)
	}
	return err
}

// submitCall is submitCommand for FCALL and FCALL_RO.
func (c *connection) submitCall(spec *registry.Spec, arguments [][]byte) error {
	c.writeDigest = computeWriteDigest(arguments...) // Only the compilation finds a token.
	if slot, isReplicated := command.FindCallSlot(arguments); isReplicated && c.shouldShed(slot) {
		c.shedCommand(arguments)
		return nil
	}
	call, err := command.CompileCall(spec, arguments, c.getCompileOptions(), func(specs []*registry.Spec) error {
		if err := c.authorizeTransaction(specs); err != nil {
			return err
		}
		return c.unqueuedGuards.checkCommands(specs...)
	})
	if err == nil {
		c.submitOperation(call.Operation, call.NeedsArrayHeader)
	}
	return err
}

// shouldShed reports whether the current command, which is on slot, must get operation.ReplyOverloaded.
func (c *connection) shouldShed(slot uint16) bool {
	return c.arrivals.isExpired || c.server.options.Backend.ShouldRefuse(c.routing.Session, slot)
}

// refuseIfOverloaded queues the reply to operation if the backend sheds it, and reports whether it did.
func (c *connection) refuseIfOverloaded(compiled *command.Operation) bool {
	isRefused := c.shouldShed(compiled.Slot)
	if isRefused {
		c.refuseOperation(compiled, operation.ReplyOverloaded.Data)
	}
	return isRefused
}

// waitForCapacity reports whether operation, which is of the current request, may be submitted.
func (c *connection) waitForCapacity(operation *command.Operation) bool {
	return c.waitForOrder(operation) && (!operation.IsPublication || c.waitToStart(c.pipeline.publications.hasCapacity)) &&
		(c.hasCapacity || c.waitToStart(c.pipeline.canSubmitLocked))
}

// waitToStart reports whether isReadyLocked holds by the start deadline of the current request.
func (c *connection) waitToStart(isReadyLocked func() bool) bool {
	return c.pipeline.waitUntil(c.getStartDeadline(), func() bool {
		c.arrivals.recordProgress(c.pipeline.answeredArrivalTime, time.Now())
		return isReadyLocked()
	})
}

func (c *connection) submitOperation(compiled command.Operation, needsArrayHeader bool) {
	if c.refuseIfOvertaken(&compiled) {
		return
	}
	if !c.waitForCapacity(&compiled) {
		c.refuseOperation(&compiled, operation.ReplyOverloaded.Data)
		return
	}
	if refusal := c.findEarlierRefusal(&compiled); refusal != nil {
		c.refuseOperation(&compiled, refusal)
		return
	}
	var sampleStart time.Time
	if compiled.Kind == command.KindWrite {
		sampleStart = c.paceWrite(computeWriteCost(&compiled))
	}
	if compiled.IsPublication {
		sampleStart = time.Now()
	}
	compiled.Deadline = c.getDeadline()
	r := c.queueOperations(nil, compiled)
	r.sampleStart, r.needsArrayHeader = sampleStart, needsArrayHeader
	c.server.options.Backend.SubmitFrom(&c.routing, compiled, r.done)
}

// submitFanOut submits operations as one request, whose reply is their first error or else the
// result of merge.
func (c *connection) submitFanOut(operations []command.Operation, merge func(replies [][]byte) []byte) *fanOut {
	if !c.waitForCapacity(&operations[0]) {
		refusal, r := &fanOut{replies: [][]byte{operation.ReplyOverloaded.Data}}, c.startRequest()
		r.fanOut = refusal
		c.call.recordReply(operation.ReplyOverloaded.Data)
		c.pipeline.appendComplete(r, operation.ReplyOverloaded.Data)
		return refusal
	}
	results := &fanOut{merge: merge, replies: make([][]byte, len(operations)), pendingCount: len(operations)}
	r := c.queueOperations(results, operations...)
	for index, operation := range operations {
		operation.Deadline = c.getDeadline()
		c.server.options.Backend.SubmitFrom(&c.routing, operation, func(reply []byte) {
			c.pipeline.completeOperation(r, index, reply)
		})
	}
	return results
}

// queueOperations appends the request for operations to the pipeline.
func (c *connection) queueOperations(results *fanOut, operations ...command.Operation) *request {
	mayBeResent := c.mayResendWrite() // startRequest clears writeDigest.
	r := c.startRequest()
	r.call, r.mayBeResent = c.call.cloneRecord(), mayBeResent
	r.arrivalTime, r.receiverCounts = c.arrivals.arrivalTime, c.transaction.receiverCounts
	r.fanOut, r.isRead = results, operations[0].Kind != command.KindWrite
	r.isListing, r.hasScript = operations[0].Kind == command.KindPartitionRead, operations[0].HasScript
	r.slot, r.isConfined, r.isPublication = operations[0].Slot, operations[0].IsConfined, operations[0].IsPublication
	c.mayHaveListings = c.mayHaveListings || r.isListing
	r.returnsValues = r.isRead || operations[0].ReturnsValues
	if r.hasCredit = operations[0].CostClass != 0 && (!r.isRead || operations[0].HasScript); r.hasCredit {
		c.pipeline.credits.TakeCredit(r.arrivalTime)
	}
	for _, operation := range operations {
		r.inFlightBytes += len(operation.Payload)
		r.routedBytes += router.GetOperationBytes(&operation)
		if operation.IsMultiSlot { // One pipeline on hot keys is then slowed down instead of refused.
			r.extraPartCount += maxInFlightCount/replica.InitialPieceWindow - 1
			r.multiSlotPayload = operation.Payload
		}
		if !r.isRead {
			r.writeCost += computeWriteCost(&operation)
		} else if len(operation.Keys) > 1 && operation.MaySpanSlots() {
			r.extraPartCount += len(operation.Keys) / spanningKeysPerOperation
		}
	}
	recordedBytes := c.server.replySizes.predictSize(r, &operations[0])
	if lengths := c.server.options.StoredLengths; !lengths.IsEmpty() {
		for index := range operations {
			recordedBytes = max(recordedBytes, c.pipeline.chargeStoredValues(r, &operations[index], lengths))
		}
	}
	c.pipeline.appendPending(r, len(operations), recordedBytes)
	return r
}
