package command

import (
	"cmp"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// KEYS examines at most maxExaminedKeys keys and maxExaminedBytes of rows in each partition.
const maxExaminedKeys, maxExaminedBytes = 100_000, 256 << 20

var errExaminedKeys = fmt.Errorf("ERR KEYS exceeds the limit of %d keys or %d MiB to examine in one partition; use SCAN, or a pattern that starts with a {tag}",
	maxExaminedKeys, maxExaminedBytes>>20)

func parseListKeys(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	if len(arguments[1]) > rowformat.MaxKeyBytes {
		return registry.Instruction{}, errPatternTooLarge
	}
	slots := slotmap.Table{findPatternSlots(arguments[1])}
	return registry.Instruction{Opcode: registry.OpcodeListKeys, Options: registry.OptionPattern, Words: arguments[1:], Operand: slots.AppendEncoding(nil)}, nil
}

// runListKeys replies with the matching keys of the slots that a KEYS names. Like SCAN, it omits an expired key without removing it.
// The deadline of such a key counts as a tombstone in bounds, which are those of the matching keys.
func (x *executor) runListKeys(i *registry.Instruction, rows rowformat.RowScanner) (bounds ExpiryBounds) {
	var slots slotmap.Table
	var matches registry.Reply
	var matchCount, examinedCount, examinedBytes int
	var err error
	visitRow := func(storageKey, encoded []byte) bool {
		stored, isLive := x.decodeListedRecord(encoded)
		keyBounds := ExpiryBounds{LatestTombstone: stored.Tombstone}
		if isLive {
			keyBounds.EarliestDeadline = stored.Deadline
			examinedCount++
		} else if stored.HasValue { // Any other deadline is that of a watch marker or a script's time.
			keyBounds.LatestTombstone = max(stored.Tombstone, stored.Deadline)
		}
		if key := rowformat.GetClientKey(storageKey); (isLive || keyBounds.LatestTombstone > bounds.LatestTombstone) && registry.MatchPattern(i.Words[0], key) {
			if bounds.MergeBounds(keyBounds); isLive {
				matches.WriteBulk(key)
				matchCount++
			}
		}
		if examinedBytes += len(storageKey) + len(encoded); examinedCount > maxExaminedKeys || examinedBytes > maxExaminedBytes {
			err = errExaminedKeys
		} else if len(matches.Buffer) > registry.MaxReplyBytes {
			err = errReplySize
		}
		return err == nil
	}
	for slots, x.failure = slotmap.DecodeTable(i.Operand); len(slots) > 0 && cmp.Or(err, x.failure) == nil; slots = slots[1:] {
		scanRecords(rows, slots[0], visitRow)
	}
	if err != nil {
		x.reply.WriteError(err)
		return ExpiryBounds{}
	}
	x.reply.WriteArrayHeader(matchCount)
	x.reply.WriteEncoded(matches.Buffer)
	return bounds
}
