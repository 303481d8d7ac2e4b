package router

import (
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

// RefusalCounts counts by flowcontrol.Cause the operations that a router has itself refused for load.
type RefusalCounts [flowcontrol.CauseCount]uint64

// refuseForLoad counts and returns each ReplyOverloaded that this router originates.
func (c *core) refuseForLoad(cause flowcontrol.Cause) operation.Reply {
	c.refusalCounts[cause]++
	return operation.ReplyOverloaded
}

// GetRefusalCounts returns the counts since the start.
func (r *Router) GetRefusalCounts() RefusalCounts {
	defer r.unlockCore()
	return r.lockCore().refusalCounts
}
