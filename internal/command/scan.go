package command

import (
	"encoding/binary"
	"errors"
	"strconv"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/codec"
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
	maxScanCost, valueBytesPerScanCost = MaxReplyBytes / 2, 4
)

// cursor is a SCAN position: a slot above the 32-bit hash prefix of a record's storage key. It stays
// below 2^53, which JavaScript clients represent exactly.
type cursor uint64

const cursorLimit cursor = slotmap.SlotCount << 32

func (c cursor) getSlot() uint16 { return uint16(c >> 32) }

func (c cursor) buildStorageKey() []byte {
	return binary.BigEndian.AppendUint32(rowformat.AppendSlotPrefix(nil, rowformat.RowRecord, c.getSlot()), uint32(c))
}

func decodeCursor(storageKey []byte) cursor {
	return cursor(rowformat.DecodeSlot(storageKey))<<32 | cursor(binary.BigEndian.Uint32(storageKey[rowformat.SlotPrefixBytes:]))
}

func parseScan(_ *Spec, arguments [][]byte) (instruction, error) {
	start, err := strconv.ParseUint(string(arguments[1]), 10, 64)
	if err != nil || cursor(start) >= cursorLimit {
		return instruction{}, errors.New("ERR invalid cursor")
	}
	parsed := instruction{opcode: opcodeScan, options: optionAmount | optionUpperBound, amount: int64(start), upperBound: defaultScanCount}
	for rest := arguments[2:]; len(rest) > 0; rest = rest[2:] {
		switch {
		case len(rest) == 1:
			return parsed, errSyntax
		case isKeyword(rest[0], "count"):
			var isInteger bool
			if parsed.upperBound, isInteger = integer.ParseCanonical(rest[1]); !isInteger {
				return parsed, errNotInteger
			} else if parsed.upperBound < 1 {
				return parsed, errSyntax
			}
		case isKeyword(rest[0], "match"):
			if len(rest[1]) > rowformat.MaxKeyBytes {
				return parsed, newLimitError("pattern", rowformat.MaxKeyBytes, "bytes (4 KiB)")
			}
			parsed.options, parsed.operand = parsed.options|optionPattern, rest[1]
		case isKeyword(rest[0], "type"):
			parsed.options = parsed.options&^optionOtherType | codec.SelectFlag(!isKeyword(rest[1], "string"), optionOtherType)
		default:
			return parsed, errSyntax
		}
	}
	return parsed, nil
}

func (x *executor) runPartitionRead(i *instruction) {
	switch {
	case !x.isReading:
		x.reply.writeError(errors.New("ERR SCAN and DBSIZE cannot run as a proposal"))
	case i.opcode == opcodeCountKeys:
		x.runCountKeys(i, x.state, firstCountRowLimit)
	default:
		x.runScan(i)
	}
}

// runScan replies with one page. A page ends only between hash prefixes, so that a full iteration
// returns exactly once each key that exists throughout it.
func (x *executor) runScan(i *instruction) {
	next := cursorLimit
	if i.hasOption(optionLowerBound) {
		next = cursor(i.lowerBound)
	}
	var page replyWriter
	previous := cursor(i.amount)
	var keyCount, rowCount, cost int
	visitRow := func(storageKey, encoded []byte) bool {
		if len(storageKey) < rowformat.RecordPrefixBytes {
			return true
		}
		current, key := decodeCursor(storageKey), storageKey[rowformat.RecordPrefixBytes:]
		if current != previous && (int64(rowCount) >= min(i.upperBound, maxScanCount) || cost >= maxScanCost) {
			next = current
			return false
		}
		previous, rowCount, cost = current, rowCount+1, cost+len(key)*max(1, len(i.operand))+len(encoded)/valueBytesPerScanCost
		var stored rowformat.Record
		if x.failure = stored.DecodeRecord(encoded); x.failure != nil {
			return false
		}
		stored.DelayLegacyDeadline(x.now.legacyDelay)
		if stored.HasValue && !stored.IsExpired(x.now.earliest) && !i.hasOption(optionOtherType) &&
			(!i.hasOption(optionPattern) || matchPattern(i.operand, key)) {
			page.writeBulk(key)
			keyCount++
		}
		return true
	}
	for from, to := previous.buildStorageKey(), next.buildStorageKey(); from != nil; {
		if from = x.state.ScanBounded(from, to, maxScannedKeys, visitRow); len(from) >= rowformat.RecordPrefixBytes && decodeCursor(from) > previous {
			next, from = decodeCursor(from), nil
		}
	}
	x.reply.writeArrayHeader(2)
	x.reply.writeBulk(strconv.AppendUint(nil, uint64(next%cursorLimit), 10))
	x.reply.writeArrayHeader(keyCount)
	x.reply.writeEncoded(page.buffer)
	x.reply.bulkBytes += page.bulkBytes
}
