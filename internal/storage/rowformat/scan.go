package rowformat

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// RowScanner is an ordered view of a partition's rows, such as a statemachine.Snapshot.
type RowScanner interface {
	Scan(from, to []byte, visit func(storageKey, value []byte) bool)
}

// ScanFunc is a function that implements RowScanner.
type ScanFunc func(from, to []byte, visit func(storageKey, value []byte) bool)

// Scan calls f.
func (f ScanFunc) Scan(from, to []byte, visit func(storageKey, value []byte) bool) {
	f(from, to, visit)
}

// ScanRows visits the rows of the slots from firstSlot through lastSlot until visit returns false:
// the garbage rows, the horizons, the records, the pages and then the tokens, each by slot. A row is valid only during its visit.
// The horizons include the partition's bound, so they account for every token that is omitted. No token has two rows.
// A token that the bound covers is marked as expired, because the bound of the partition that receives it may be lower.
func ScanRows(scanner RowScanner, firstSlot, lastSlot uint16, visit func(Row) bool) {
	record := scanBoundRecord(scanner)
	nextBound := record.Next
	bound, hasLegacyTokens := nextBound.GetDiscardBound(), false
	scanner, shouldContinue := omitCoveredTokens(scanner, bound), true
	for _, kind := range [...]byte{RowGarbage, RowHorizon, RowRecord, RowPage, RowToken, RowCompactToken} {
		if !shouldContinue {
			return
		}
		if kind == RowHorizon {
			shouldContinue = scanHorizons(scanner, firstSlot, lastSlot, Horizon{order.Milliseconds(bound.CreatedAt), record.NextExpiry}, visit)
			continue
		}
		scanner.Scan(AppendSlotPrefix(nil, kind, firstSlot), AppendSlotPrefix(nil, kind, lastSlot+1), func(storageKey, value []byte) bool {
			hasLegacyTokens = hasLegacyTokens || IsLegacyToken(storageKey)
			if kind == RowCompactToken && isTokenExpired(nextBound, value) {
				if hasLegacyTokens && isTokenSuperseded(scanner, Row{storageKey, value}) {
					return true
				}
				value = MarkTokenExpired(value)
			}
			shouldContinue = visit(Row{StorageKey: storageKey, Value: value})
			return shouldContinue
		})
	}
}

// scanHorizons visits the horizon of each slot from firstSlot through lastSlot, raised to minimum unless that is
// zero. It reports false if visit did.
func scanHorizons(scanner RowScanner, firstSlot, lastSlot uint16, minimum Horizon, visit func(Row) bool) bool {
	horizons := map[uint16]Horizon{}
	scanner.Scan(AppendSlotPrefix(nil, RowHorizon, firstSlot), AppendSlotPrefix(nil, RowHorizon, lastSlot+1), func(storageKey, value []byte) bool {
		horizons[DecodeSlot(storageKey)] = DecodeHorizon(value)
		return true
	})
	for slot := firstSlot; slot <= lastSlot; slot++ {
		horizon, isStored := horizons[slot]
		if (isStored || minimum.CreatedAt != 0) && !visit(Row{AppendSlotPrefix(nil, RowHorizon, slot), EncodeHorizon(horizon.Merge(minimum))}) {
			return false
		}
	}
	return true
}

// SelectRecords returns a scanner for ScanRows that has only those records, pages and garbage rows of scanner which are
// in sortedKeys, no token, and all other rows.
func SelectRecords(scanner RowScanner, sortedKeys []string) ScanFunc {
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		if from[0] == RowCompactToken || from[0] == RowToken {
			return
		} else if from[0] != RowRecord && !IsCollectionKind(from[0]) {
			scanner.Scan(from, to, visit)
			return
		}
		index, _ := slices.BinarySearch(sortedKeys, string(from))
		for shouldContinue := true; shouldContinue && index < len(sortedKeys) && sortedKeys[index] < string(to); index++ {
			scanner.Scan([]byte(sortedKeys[index]), []byte(sortedKeys[index]+"\x00"), func(storageKey, value []byte) bool {
				shouldContinue = visit(storageKey, value)
				return shouldContinue
			})
		}
	}
}

// OmitCompactTokens returns a scanner for ScanRows that has no row of kind RowCompactToken.
func OmitCompactTokens(scanner RowScanner) ScanFunc {
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		if from[0] != RowCompactToken {
			scanner.Scan(from, to, visit)
		}
	}
}

// FindFirstRow returns the first storage key in [from, to), or nil.
func FindFirstRow(scanner RowScanner, from, to []byte) (first []byte) {
	scanner.Scan(from, to, func(storageKey, _ []byte) bool {
		first = bytes.Clone(storageKey)
		return false
	})
	return first
}

// ScanRecord returns HasValue, the deadline, the tombstone and the incarnation of key, in a record without other fields.
func ScanRecord(snapshot RowScanner, key []byte) (found Record) {
	storageKey := AppendRecordKey(nil, key, order.HashKey(key))
	snapshot.Scan(storageKey, append(slices.Clip(storageKey), 0), func(_, value []byte) bool {
		if stored := (Record{}); stored.DecodeRecord(value) == nil {
			found = Record{HasValue: stored.HasValue, Deadline: stored.Deadline, Tombstone: stored.Tombstone, Incarnation: stored.Incarnation}
		}
		return false
	})
	return found
}
