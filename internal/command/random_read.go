package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// IsRandomRead reports whether two calls of Read with payload can have different replies on the same rows and interval.
func IsRandomRead(payload []byte) bool {
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	return err == nil && slices.ContainsFunc(x.program.instructions, func(i registry.Instruction) bool { return hasTrait(&i, registry.TraitRandom|registry.TraitScript) })
}
