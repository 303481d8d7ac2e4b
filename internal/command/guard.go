package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A guard replaces the proposal of a transaction that will probably fail a check. It has the checks through that one, and the token.
// It gives the transaction's reply if one of them fails, and otherwise has no effect. "Rule GN" cites docs/safety.md.

// guardHeader precedes the result of encodePart. It needs cluster version 3.
const guardHeader = piecePayloadVersion<<payloadVersionShift | pieceFlagIsGuard

// maxGuardedKeys keeps a transaction from reaching MaxRewrittenBytes, whose error would precede that of a check.
const maxGuardedKeys = MaxRewrittenBytes / rowformat.MaxValueBytes

func startsGuard(payload []byte) bool { return len(payload) > 0 && payload[0] == guardHeader }

// isIndependent reports whether the result of a check of e is the same whichever other keys its transaction names (rule G2).
// Another key's tombstone could pass a deadline of e, and its expiry could refund an incarnation.
func (e *entry) isIndependent() bool {
	return e.Deadline == 0 && e.Incarnation == 0 && e.Type == rowformat.TypeString && e.LargeValue == nil
}

// findFailedCheck returns the index of the first check that fails, or -1 if none does before one of a key that is not independent.
func (x *executor) findFailedCheck() (index int) {
	x.fetchProgramEntries()
	for index := range x.program.instructions {
		if check := &x.program.instructions[index]; check.Opcode == registry.OpcodeCheck {
			if e := x.getTableEntry(check.KeyIndex); !e.isIndependent() {
				return -1
			} else if !e.MeetsConditions(check) {
				return index
			}
		}
	}
	return -1
}

// buildGuard returns the DryRun.Guard of the program.
func (x *executor) buildGuard() *order.Guard {
	p := x.program
	if !p.hasOnlyTableKeys() || p.isPiece || len(p.table.keys) > maxGuardedKeys {
		return nil
	}
	failedIndex := x.findFailedCheck()
	if failedIndex < 0 || p.permissions.isRestricted() || p.isReplay() || p.hasScript() {
		return nil
	}
	// A sale that opens would find the guards of its first holds in flight, and delay those.
	failed := x.getTableEntry(p.instructions[failedIndex].KeyIndex)
	if !failed.HasValue || slices.ContainsFunc(x.fetchProgramEntries(), x.needsWholeTransaction) ||
		slices.ContainsFunc(p.instructions, func(i registry.Instruction) bool { return hasUnlistedCounter(&i) }) {
		return nil
	}
	guard := &order.Guard{FailedKey: failed.hash, Keys: make([]order.KeyHash, 0, 4)}
	guard.Payload = p.encodePart([]byte{guardHeader}, true, p.table.hasSeveralSlots, func(index int, i *registry.Instruction) bool {
		isSelected := index <= failedIndex && i.Opcode == registry.OpcodeCheck
		if isSelected {
			guard.Keys = append(guard.Keys, p.table.keys[i.KeyIndex].hash)
		}
		return isSelected
	})
	if p.tokenKey != nil {
		guard.Keys = append(guard.Keys, order.HashKey(p.tokenKey))
	}
	guard.Keys = sortDistinct(guard.Keys)
	return guard
}

// needsWholeTransaction reports whether the transaction would remove e, or e could refund a counter without an incarnation (rule G3).
func (x *executor) needsWholeTransaction(e *entry) bool {
	return e.IsExpired(x.now.earliest) || slices.ContainsFunc(e.Refunds, func(r rowformat.StoredRefund) bool { return !r.IsBound() })
}

// isGuardConclusive reports whether the execution of a guard gives the reply and the token record of its transaction (rule G1).
// It then changes no other row.
func (x *executor) isGuardConclusive() bool {
	if x.program.tokenKey != nil {
		if stored, isStored := x.findStoredToken(); isStored {
			return !needsWholeProgram(&stored)
		}
	}
	return !slices.ContainsFunc(x.fetchProgramEntries(), func(e *entry) bool { return !e.isIndependent() }) && x.findFailedCheck() >= 0
}
