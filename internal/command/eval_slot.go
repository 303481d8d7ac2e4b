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

// A script may access keys outside KEYS if they are in the slot of KEYS, and its proposal declares that slot (rule 20).

// These bound the keys and the runs of a program with such a script. Results depend on them, so they are part of the log's format.
const maxScriptKeys, maxScriptRuns = 8192, 3

var errScriptKeyCount = registry.NewLimitError("script", maxScriptKeys, "keys")

// admitKeys returns an error, which aborts the run, unless the script may access all keys of a command.
func (h *scriptHost) admitKeys(spec *registry.Spec, arguments [][]byte) error {
	indexes, _ := spec.AppendKeyIndexes(make([]int, 0, typicalKeyCount), arguments) // The parser reports the error.
	for _, index := range indexes {
		key := arguments[index]
		if _, isListed := slices.BinarySearchFunc(h.sortedKeys, key, bytes.Compare); isListed {
			continue
		}
		if len(h.sortedKeys) == 0 || slotmap.GetSlot(key) != slotmap.GetSlot(h.sortedKeys[0]) {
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

func (x *executor) admitUnlistedKey(key []byte) error {
	if slotKey := order.GetSlotKey(slotmap.GetSlot(key)); x.isReading || !x.isDeclared(slotKey) {
		x.undeclared = append(x.undeclared, slotKey)
		return errUndeclaredCall
	}
	if len(key) > rowformat.MaxKeyBytes {
		return nil // The parser refuses it.
	}
	entryCount := len(x.entries.list)
	e := x.fetchHashedEntry(key, order.HashKey(key))
	if len(x.entries.list) > entryCount {
		if entryCount >= maxScriptKeys {
			return errScriptKeyCount
		}
		if x.copiedBytes += e.GetLength(); x.copiedBytes > maxCopiedBytes {
			return errCopiedSize
		}
	}
	if raisesTime := e.storedTombstone != 0 && e.storedTombstone >= x.now.earliest; raisesTime || e.IsExpired(x.now.earliest) {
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

// declaresScriptSlot reports whether the program has a script, and its proposal declares the slot of its keys.
func (x *executor) declaresScriptSlot() bool {
	slotKeys := order.SelectSlotKeys(x.sortedDeclared)
	if len(slotKeys) > 0 && x.program.hasInvocation {
		for key := range x.program.iterateKeys() {
			return slices.Contains(slotKeys, order.GetSlotKey(slotmap.GetSlot(key)))
		}
	}
	return false
}

// PredictSlotKeys returns the slot key of payload if one of its scripts has needed its slot in this process. It is only a hint.
func PredictSlotKeys(payload []byte) []order.KeyHash {
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	for index := 0; err == nil && index < len(x.program.instructions); index++ {
		if i := &x.program.instructions[index]; hasTrait(i, registry.TraitScript) && len(i.Words) > 0 {
			if cached := executedScripts.findEntry(i.Invocation.Arguments[1]); cached != nil && cached.needsSlot.Load() {
				return []order.KeyHash{order.GetSlotKey(slotmap.GetSlot(i.Words[0]))}
			}
		}
	}
	return nil
}

// ListSlots returns the distinct slots of the client keys of payload. It returns nil for a payload that is malformed,
// or writes rows as such.
func ListSlots(payload []byte) (slots []uint16) {
	x := executorPool.Get().(*executor)
	defer x.returnToPool()
	if x.program = &x.decoded; x.program.decodeParts(payload, false) != nil || x.program.step != nil || x.program.isSingle(registry.OpcodeWriteRows) {
		return nil
	}
	for key := range x.program.iterateKeys() {
		if slot := slotmap.GetSlot(key); len(slots) == 0 || slots[0] != slot {
			slots = append(slots, slot)
		}
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}
