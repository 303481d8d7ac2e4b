package command

import (
	"hash/crc32"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// BytesPerCostUnit is the payload that costs about as much as one key.
const BytesPerCostUnit = 1024

// partitionReadCost is that of a page of SCAN, which examines up to maxScanCount rows.
const partitionReadCost = maxScanCount / 8

// CostClass groups the operations whose cost depends on stored data or on a script, by a hash of their command or script.
// It is 0 for those whose cost is their GetCost.
type CostClass uint16

// CostClassCount bounds a CostClass. Scripts have the upper half, and a transaction has the highest class of its commands.
const CostClassCount = 2048

func computeCostClass(i *registry.Instruction) CostClass {
	const firstScriptClass, firstInvocationClass = CostClassCount / 2, uint32(registry.OpcodeCount) + 1
	switch {
	case i.Invocation != nil && isScriptCommand(i.Invocation.Spec):
		return CostClass(firstScriptClass + crc32.ChecksumIEEE(i.Invocation.Arguments[1])%firstScriptClass)
	case i.Invocation != nil:
		return CostClass(firstInvocationClass + uint32(order.HashKey([]byte(i.Invocation.Spec.Name)))%(firstScriptClass-firstInvocationClass))
	case i.Opcode == registry.OpcodeOnExpire: // It nearly always follows the SET of its key.
		return 0
	case i.Opcode == registry.OpcodeResolve, hasTrait(i, registry.TraitRewritesValue), returnsValues(i),
		mayRefundImmediately(i): // An operation with HasScript needs a class.
		return 1 + CostClass(i.Opcode)
	}
	return 0
}

// GetCost returns the work that the size of the operation causes, in units of a small command.
func (o *Operation) GetCost() int {
	if o.Kind == KindPartitionRead {
		return partitionReadCost * (1 + len(o.Payload)/BytesPerCostUnit)
	}
	return max(len(o.Keys), 1) + len(o.Payload)/BytesPerCostUnit
}

// EstimateReplyBytes returns the length of the long values in the reply to the operation.
func (o *Operation) EstimateReplyBytes(lengths *rowformat.LengthTable) (byteCount int) {
	if lengths.IsEmpty() || !o.ReturnsValues && o.Kind != KindStaleRead {
		return 0
	}
	maxLength := 0
	for _, key := range o.Keys {
		length := lengths.GetLength(key)
		byteCount, maxLength = byteCount+length, max(maxLength, length)
	}
	return min(byteCount+int(o.repeatedKeyCount)*maxLength, registry.MaxReplyBytes)
}

// ChargedKeys holds the keys for whose stored value an operation in flight has paid. Checkpoints coalesce the writes
// of a key, and its record stays cached, so further operations on it are free. The zero value is empty.
type ChargedKeys map[order.KeyHash]bool

// ChargeKey adds key, and reports whether it was absent.
func (c *ChargedKeys) ChargeKey(key order.KeyHash) bool {
	if (*c)[key] {
		return false
	}
	if *c == nil {
		*c = ChargedKeys{}
	}
	(*c)[key] = true
	return true
}

// ReleaseKeys removes the keys of a finished operation.
func (c *ChargedKeys) ReleaseKeys(keys []order.KeyHash) {
	for _, key := range keys {
		delete(*c, key)
	}
}
