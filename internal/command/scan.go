package command

import (
	"cmp"
	"encoding/binary"
	"errors"
	"strconv"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	defaultScanCount = 10
	// maxScanCount caps COUNT, because a page is read on the goroutine that also executes writes.
	maxScanCount = 1024
	// maxScannedKeys ends a page early. It counts the deleted keys that no compaction has dropped yet.
	maxScannedKeys = 8192
	// maxScanCost ends a page early. A key costs its length, times that of the pattern if there is one,
	// plus 1 for each valueBytesPerScanCost of its row, which the store reads too.
	maxScanCost, valueBytesPerScanCost = registry.MaxReplyBytes / 2, 4
)

var errPatternTooLarge = registry.NewLimitError("pattern", rowformat.MaxKeyBytes, "bytes (4 KiB)")

// scanFamily has the commands that scan the store, which a registry.Transaction cannot.
var scanFamily = registry.Family{
	Commands: []*registry.Spec{
		{Name: "scan", Class: registry.ClassPartitionRead, Arity: -2, Flags: strings.Fields("readonly"), Parse: parseScan},
		{Name: "keys", Class: registry.ClassPartitionRead, Arity: 2, Flags: strings.Fields("readonly"), Parse: parseListKeys},
		{Name: "dbsize", Class: registry.ClassPartitionRead, Arity: 1, Flags: strings.Fields("readonly fast"), Parse: registry.ParseKeys(registry.OpcodeCountKeys)},
	},
	Opcodes: map[registry.Opcode]registry.Definition{
		registry.OpcodeCountKeys: {Traits: registry.TraitReadOnly | registry.TraitSpansSlots, Run: bindExecutor((*executor).runPartitionRead), Options: registry.OptionPattern},
		registry.OpcodeListKeys: {
			WordCount: 1, Traits: registry.TraitReadOnly | registry.TraitSpansSlots, Run: bindExecutor((*executor).runPartitionRead), Options: registry.OptionPattern,
		},
		registry.OpcodeScan: {
			Traits: registry.TraitReadOnly | registry.TraitSpansSlots, Run: bindExecutor((*executor).runPartitionRead),
			Options: registry.OptionAmount | registry.OptionLowerBound | registry.OptionUpperBound | registry.OptionPattern | registry.OptionType,
		},
	},
}

// cursor is a SCAN position: a slot above the 32-bit hash prefix of a record's storage key. It stays
// below 2^53, which JavaScript clients represent exactly.
type cursor uint64

const cursorLimit cursor = slotmap.SlotCount << 32

// newSlotCursor returns the position before the keys of slot.
func newSlotCursor(slot uint16) cursor { return cursor(slot) << 32 }

func (c cursor) getSlot() uint16 { return uint16(c >> 32) }

func (c cursor) buildStorageKey() []byte {
	return binary.BigEndian.AppendUint32(rowformat.AppendSlotPrefix(nil, rowformat.RowRecord, c.getSlot()), uint32(c))
}

func decodeCursor(storageKey []byte) cursor {
	return cursor(rowformat.DecodeSlot(storageKey))<<32 | cursor(binary.BigEndian.Uint32(storageKey[rowformat.SlotPrefixBytes:]))
}

func parseScan(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	start, err := strconv.ParseUint(string(arguments[1]), 10, 64)
	if err != nil || cursor(start) >= cursorLimit {
		return registry.Instruction{}, errors.New("ERR invalid cursor")
	}
	parsed := registry.Instruction{Opcode: registry.OpcodeScan, Options: registry.OptionAmount | registry.OptionUpperBound, Amount: int64(start), UpperBound: defaultScanCount}
	for rest := arguments[2:]; len(rest) > 0; rest = rest[2:] {
		switch {
		case len(rest) == 1:
			return parsed, registry.ErrSyntax
		case registry.IsKeyword(rest[0], "count"):
			var isInteger bool
			if parsed.UpperBound, isInteger = integer.ParseCanonical(rest[1]); !isInteger {
				return parsed, registry.ErrNotInteger
			} else if parsed.UpperBound < 1 {
				return parsed, registry.ErrSyntax
			}
		case registry.IsKeyword(rest[0], "match"):
			if len(rest[1]) > rowformat.MaxKeyBytes {
				return parsed, errPatternTooLarge
			}
			parsed.Options, parsed.Operand = parsed.Options|registry.OptionPattern, rest[1]
		case registry.IsKeyword(rest[0], "type"):
			parsed.Options, parsed.Type = parsed.Options|registry.OptionType, rowformat.ParseValueType(strings.ToLower(string(rest[1])))
		default:
			return parsed, registry.ErrSyntax
		}
	}
	parsed.Amount = max(parsed.Amount, int64(newSlotCursor(findPatternSlots(parsed.Operand).First)))
	return parsed, nil
}

func (x *executor) runPartitionRead(i *registry.Instruction) {
	switch {
	case !x.isReading:
		x.reply.WriteError(errors.New("ERR SCAN, KEYS and DBSIZE cannot run as a proposal"))
	case i.Opcode == registry.OpcodeListKeys:
		x.reply.WriteConstant(ReplyLongScan)
	case i.Opcode == registry.OpcodeCountKeys:
		x.runCountKeys(i, x.state, firstCountRowLimit)
	default:
		x.runScan(i)
	}
}

// runScan replies with one page. A page ends only between hash prefixes, so that a full iteration
// returns exactly once each key that exists throughout it.
func (x *executor) runScan(i *registry.Instruction) {
	end := newSlotCursor(findPatternSlots(i.Operand).Last + 1)
	next := end
	if i.HasOption(registry.OptionLowerBound) {
		next = min(cursor(i.LowerBound), end)
	}
	var page registry.Reply
	previous := cursor(i.Amount)
	var keyCount, rowCount, cost int
	visitRow := func(storageKey, encoded []byte) bool {
		if len(storageKey) < rowformat.RecordPrefixBytes {
			return true
		}
		current, key := decodeCursor(storageKey), storageKey[rowformat.RecordPrefixBytes:]
		if current != previous && (int64(rowCount) >= min(i.UpperBound, maxScanCount) || cost >= maxScanCost) {
			next = current
			return false
		}
		previous, rowCount, cost = current, rowCount+1, cost+len(key)*max(1, len(i.Operand))+len(encoded)/valueBytesPerScanCost
		if stored, isLive := x.decodeListedRecord(encoded); isLive && (!i.HasOption(registry.OptionType) || stored.Type == i.Type) &&
			(!i.HasOption(registry.OptionPattern) || registry.MatchPattern(i.Operand, key)) {
			page.WriteBulk(key)
			keyCount++
		}
		return x.failure == nil
	}
	for from, to := previous.buildStorageKey(), next.buildStorageKey(); from != nil && previous < end; {
		if from = x.state.ScanBounded(from, to, maxScannedKeys, visitRow); len(from) >= rowformat.RecordPrefixBytes && decodeCursor(from) > previous {
			next, from = decodeCursor(from), nil
		}
	}
	x.reply.WriteArrayHeader(2)
	x.reply.WriteBulk(strconv.AppendUint(nil, uint64(next%end), 10))
	x.reply.WriteArrayHeader(keyCount)
	x.reply.WriteEncoded(page.Buffer)
	x.reply.BulkBytes += page.BulkBytes
}

// decodeListedRecord returns a record, and whether it has a value that has not expired. A malformed one fails the program.
func (x *executor) decodeListedRecord(encoded []byte) (stored rowformat.Record, isLive bool) {
	x.failure = cmp.Or(x.failure, stored.DecodeRecord(encoded))
	x.convertStoredDeadline(&stored)
	return stored, stored.HasValue && !stored.IsExpired(x.now.earliest)
}
