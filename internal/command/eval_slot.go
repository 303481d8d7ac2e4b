package command

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A script may access keys outside KEYS if they are in a slot of KEYS, and its proposal declares its slots (rule 20).

// maxScriptRuns bounds the runs of a program with such a script. Results depend on it, so it is part of the log's format.
const maxScriptRuns = 3

// admitKeys returns an error, which aborts the run, unless the script may access all keys of a command.
func (h *scriptHost) admitKeys(spec *registry.Spec, arguments [][]byte) error {
	if err := h.permissions.CheckCommand(spec, arguments); err != nil {
		return err
	}
	indexes, _ := spec.AppendKeyIndexes(make([]int, 0, typicalKeyCount), arguments) // The parser reports the error.
	for _, index := range indexes {
		key := arguments[index]
		if _, isListed := slices.BinarySearchFunc(h.sortedKeys, key, bytes.Compare); isListed {
			continue
		}
		if !h.hasSlot(slotmap.GetSlot(key)) {
			return fmt.Errorf("ERR script accessed the key '%s', which is not in the hash slot of KEYS; it had no effect",
				registry.QuoteText(key, registry.MaxQuotedBytes))
		}
		h.needsSlot = true
		if err := h.executor.admitUnlistedKey(key); err != nil {
			return err
		}
	}
	return nil
}

// hasSlot reports whether a key of KEYS is in slot.
func (h *scriptHost) hasSlot(slot uint16) bool {
	if len(h.sortedSlots) == 0 {
		for _, key := range h.sortedKeys {
			h.sortedSlots = append(h.sortedSlots, slotmap.GetSlot(key))
		}
		slices.Sort(h.sortedSlots)
	}
	_, isFound := slices.BinarySearch(h.sortedSlots, slot)
	return isFound
}

func (x *executor) admitUnlistedKey(key []byte) error {
	if slotKey := order.GetSlotKey(slotmap.GetSlot(key)); x.isReading || !x.isDeclared(slotKey) {
		x.undeclared = appendSlotKeys(x.undeclared, x.program.listSlots())
		return errUndeclaredCall
	}
	if len(key) > rowformat.MaxKeyBytes {
		return nil // The parser refuses it.
	}
	entryCount := len(x.entries.list)
	e := x.fetchHashedEntry(key, order.HashKey(key))
	if len(x.entries.list) > entryCount {
		if maxKeyCount := x.getScriptLimits().keyCount; entryCount >= maxKeyCount {
			return registry.NewLimitError("script", maxKeyCount, "keys")
		}
		if x.copiedBytes += e.GetLength(); x.copiedBytes > maxCopiedBytes {
			return errCopiedSize
		}
	}
	if raisesTime := x.now.isRaisedBy(e.storedTombstone); raisesTime || e.IsExpired(x.now.earliest) {
		x.lateKeys = append(x.lateKeys, bytes.Clone(key))
		x.scripts.needsRerun = x.scripts.needsRerun || raisesTime || len(e.Refunds) > 0
	}
	return nil
}

// prepareRerun reports whether the program must run again, after its lateKeys were loaded. Otherwise a script would
// see the time or a counter change between two of its calls.
func (x *executor) prepareRerun(runCount int) bool {
	if !x.scripts.needsRerun || x.failure != nil {
		return false
	}
	if x.reply.ClearBuffer(); runCount == maxScriptRuns {
		x.failure = errRefundBacklog
	}
	return x.failure == nil
}

func (x *executor) appendLateEntries(entries []*entry) []*entry {
	for _, key := range x.lateKeys {
		entries = append(entries, x.fetchHashedEntry(key, order.HashKey(key)))
	}
	return entries
}

// declaresScriptSlot reports whether the program may use any key of its slots, and its proposal declares them all.
func (x *executor) declaresScriptSlot() bool {
	slotKeys := order.SelectSlotKeys(x.sortedDeclared)
	return len(slotKeys) > 0 && (x.program.hasInvocation || x.mayUseAnyCounter()) && !slices.ContainsFunc(x.program.listSlots(), func(slot uint16) bool {
		_, isDeclared := slices.BinarySearch(slotKeys, order.GetSlotKey(slot))
		return !isDeclared
	})
}

// mayUseAnyCounter reports whether the program may refund at once. No retry can predict the counters of concurrent holds.
func (x *executor) mayUseAnyCounter() bool {
	return x.GetClusterVersion() >= 2 && slices.ContainsFunc(x.program.instructions, func(i registry.Instruction) bool { return mayRefundImmediately(&i) })
}

// PredictSlotKeys returns the slot keys of payload if one of its scripts has needed a slot in this process. It is only a hint.
func PredictSlotKeys(payload []byte) []order.KeyHash {
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	for index := 0; err == nil && index < len(x.program.instructions); index++ {
		if i := &x.program.instructions[index]; hasTrait(i, registry.TraitScript) && len(i.Words) > 0 {
			if cached := executedScripts.findEntry(i.Invocation.Arguments[1]); cached != nil && cached.needsSlot.Load() {
				return appendSlotKeys(nil, x.program.listSlots())
			}
		}
	}
	return nil
}

func appendSlotKeys(keys []order.KeyHash, slots []uint16) []order.KeyHash {
	for _, slot := range slots {
		keys = append(keys, order.GetSlotKey(slot))
	}
	return keys
}

// ListSlots returns the distinct slots of the client keys of payload, or of the rows that it writes as such, in ascending order.
// It returns nil for a payload that is malformed.
func ListSlots(payload []byte) (slots []uint16) {
	x := executorPool.Get().(*executor)
	defer x.returnToPool()
	if x.program = &x.decoded; x.program.decodeParts(payload, false) != nil {
		return nil
	}
	if !x.program.isSingle(registry.OpcodeWriteRows) {
		return x.program.listSlots()
	}
	for row := range slices.Chunk(x.program.instructions[0].Words, 2) {
		if len(row[0]) >= rowformat.SlotPrefixBytes { // Execute reports any other.
			slots = append(slots, rowformat.DecodeSlot(row[0]))
		}
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}
