package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// BytesPerCostUnit is the payload that costs about as much as one key.
const BytesPerCostUnit = 1024

// partitionReadCost is that of a page of SCAN, which examines up to maxScanCount rows.
const partitionReadCost = maxScanCount / 8

// GetCost returns the work of the operation in units of a small command.
func (o *Operation) GetCost() int {
	if o.Kind == KindPartitionRead {
		return partitionReadCost * (1 + len(o.Payload)/BytesPerCostUnit)
	}
	return max(len(o.Keys), 1) + len(o.Payload)/BytesPerCostUnit + int(o.scriptCost)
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
// of a key, and its record stays cached, so further operations on it are free, unless they have CopiesValues. The zero value is empty.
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

// VisitWrittenValues visits each value or suffix of at least minLength bytes that a client's write may store. It decodes the payload.
func (o *Operation) VisitWrittenValues(minLength int, visit func(key order.KeyHash, length int)) {
	var decoded program
	if decoded.decodePayload(o.Payload) != nil {
		return
	}
	for _, i := range decoded.instructions {
		if length := estimateStoredLength(&i); length >= max(minLength, 1) {
			visit(order.HashKey(i.Words[0]), length)
		}
		if !hasTrait(&i, registry.TraitStoresPairs) {
			continue
		}
		for index := 0; index < len(i.Words); index += 2 {
			if length := len(i.Words[index+1]); length >= minLength {
				visit(order.HashKey(i.Words[index]), length)
			}
		}
	}
}
