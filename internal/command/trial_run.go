package command

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// RunWithoutEffect runs the scripts and collection commands of payload at now, so that the caller can time them. It calls only
// Get of state, whose rows may be outdated, inconsistent or missing. It skips a piece, whose input is in other partitions.
func RunWithoutEffect(state State, now order.Timestamp, payload []byte) {
	payload, isTimeBounded := AddTimeBounds(formats.MaxCluster, order.NewInstant(now), payload)
	if !isTimeBounded {
		return
	}
	x, err := acquireExecutor(discardingState{state}, order.Interval{}, payload)
	defer x.returnToPool()
	if err == nil && x.program.hasInvocation && x.program.validateProgram(payload) == nil {
		x.rules = *getPayloadRules(payload) // They select the commands and the limits.
		x.fetchProgramEntries()
		if x.evaluateGuards() {
			x.runDiscardingReply()
		}
	}
}

// evaluateGuards reports whether Execute would reach the instructions: the token has no record, and each WATCH and CHECK holds.
func (x *executor) evaluateGuards() bool {
	if x.program.tokenKey != nil {
		if _, isStored := x.findStoredToken(); isStored {
			return false
		}
	}
	return x.evaluateWatches() && x.evaluateChecks()
}

// runDiscardingReply runs the instructions, and does not commit them.
func (x *executor) runDiscardingReply() {
	x.declared, x.reply.IsDiscarding = x.program.hashClientKeys(), true
	x.runInstructions()
}
