package server

import (
	"math/big"
	"slices"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

// In a resent pipeline, a refused write runs after a later one that only repeats its recorded reply. So once a write that may have a
// token is refused, so are the pipeline's later ones with a token in its slots. See journal/bugs/resent-pipeline-is-reordered.md.

// pipelineResendingLibraries resend a whole pipeline after a lost reply.
var pipelineResendingLibraries = []string{"go-redis", "redis-py", "valkey-py"}

// refusedSlots has the slots of the refused writes of a client's current pipeline. It needs the pipeline's mutex, except for isNonEmpty.
type refusedSlots struct {
	isNonEmpty atomic.Bool
	slotBits   big.Int
	// reply is the latest refusal.
	reply []byte
}

func (s *refusedSlots) addSlots(slots []uint16, reply []byte) {
	for _, slot := range slots {
		s.slotBits.SetBit(&s.slotBits, int(slot), 1)
	}
	s.reply = reply
	s.isNonEmpty.Store(true)
}

// recordReply adds the slots of a submitted request if reply shows that its write has not run. A script may reply with any error of its own.
func (s *refusedSlots) recordReply(r *request, reply []byte) {
	if r.mayBeResent && isDefiniteRefusal(reply) && (!r.hasScript || isRefusalOfCluster(reply)) {
		s.addSlots(listWriteSlots(r.slot, r.multiSlotPayload != nil, r.multiSlotPayload), reply)
	}
}

func listWriteSlots(firstSlot uint16, isMultiSlot bool, payload []byte) []uint16 {
	slots := []uint16{firstSlot}
	if isMultiSlot {
		groups, _ := command.GroupKeysBySlot(payload) // This node has encoded payload.
		for _, group := range groups {
			slots = append(slots, group.Slot)
		}
	}
	return slots
}

// mayResendWrite reports whether the current command may have a token, and its library may resend it with a pipeline.
func (c *connection) mayResendWrite() bool {
	return c.writeDigest != 0 && slices.ContainsFunc(pipelineResendingLibraries, c.hasLibraryName)
}

func (c *connection) addRefusedSlots(slots []uint16, reply []byte) {
	c.pipeline.mutex.Lock()
	defer c.pipeline.mutex.Unlock()
	c.pipeline.refusedSlots.addSlots(slots, reply)
}

// shedCommand refuses the current command before its compilation.
func (c *connection) shedCommand(arguments [][]byte) {
	if c.mayResendWrite() {
		keys, _ := command.GetKeys(arguments) // An invalid command does not run in a resend either.
		slots := make([]uint16, len(keys))
		for index, key := range keys {
			slots[index] = slotmap.GetSlot(key)
		}
		c.addRefusedSlots(slots, operation.ReplyOverloaded.Data)
	}
	c.queueReply(operation.ReplyOverloaded.Data)
}

// refuseOperation answers the current command, whose operation has not been submitted.
func (c *connection) refuseOperation(operation *command.Operation, reply []byte) {
	if c.mayResendWrite() {
		c.addRefusedSlots(listWriteSlots(operation.Slot, operation.IsMultiSlot, operation.Payload), reply)
	}
	c.queueReply(reply)
}

// findEarlierRefusal returns the reply to the operation of the current command, or nil if it may be submitted.
func (c *connection) findEarlierRefusal(operation *command.Operation) []byte {
	refused := &c.pipeline.refusedSlots
	if !refused.isNonEmpty.Load() || !c.mayResendWrite() {
		return nil
	}
	slots := listWriteSlots(operation.Slot, operation.IsMultiSlot, operation.Payload)
	c.pipeline.mutex.Lock()
	defer c.pipeline.mutex.Unlock()
	if slices.ContainsFunc(slots, func(slot uint16) bool { return refused.slotBits.Bit(int(slot)) != 0 }) {
		return refused.reply
	}
	return nil
}

// releaseRefusedSlots follows each read of the socket. Input that starts a request after a pause is taken as a new pipeline.
// redis-py also pauses inside one, but reads all replies before the next. A full-duplex autopipeline of go-redis may never have all replies.
func (c *connection) releaseRefusedSlots() {
	p := c.pipeline
	if !p.refusedSlots.isNonEmpty.Load() || c.hasPartialRequest.Load() || c.hasFilledBuffer {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.head == nil || c.hasLibraryName("go-redis") {
		p.refusedSlots.slotBits = big.Int{}
		p.refusedSlots.isNonEmpty.Store(false)
	}
}
