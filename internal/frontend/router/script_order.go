package router

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A script may access any key of its slot, so it keeps its order with all operations of its session in that slot (rule 21).
// Two operations must stay in order if listRecordedKeys of one has a key from listConflictingKeys of the other.

func listRecordedKeys(operation *command.Operation) []order.KeyHash {
	return appendSlotMarkers(operation, true, operation.HasScript)
}

func listConflictingKeys(operation *command.Operation) []order.KeyHash {
	return appendSlotMarkers(operation, operation.HasScript, true)
}

// appendSlotMarkers returns the Keys of operation and, for each of its slots, hashes that stand for any operation or any script in that slot.
func appendSlotMarkers(operation *command.Operation, marksOperations, marksScripts bool) []order.KeyHash {
	keys := slices.Clip(operation.Keys)
	for _, slot := range command.ListSlots(operation.Payload) {
		if marksOperations {
			keys = append(keys, order.GetSlotKey(slot)-slotmap.SlotCount)
		}
		if marksScripts {
			keys = append(keys, order.GetSlotKey(slot))
		}
	}
	return keys
}

// needsOrder is that condition for two operations that have their Claims.
func needsOrder(a, b *command.Operation) bool {
	return order.HasCommonKey(a.Keys, b.Keys) || (a.HasScript || b.HasScript) && slices.ContainsFunc(a.Claims, func(run slotmap.Run) bool {
		return slices.ContainsFunc(b.Claims, func(other slotmap.Run) bool { return run.First <= other.Last && other.First <= run.Last })
	})
}
