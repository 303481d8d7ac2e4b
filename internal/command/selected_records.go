package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// IsRecordOfSlots reports whether storageKey is that of a record in one of slots.
func IsRecordOfSlots(storageKey string, slots slotmap.Table) bool {
	return isRowOfSlots(storageKey, rowRecord, slots)
}

// IsTokenOfSlots reports whether storageKey is that of a token in one of slots.
func IsTokenOfSlots(storageKey string, slots slotmap.Table) bool {
	return isRowOfSlots(storageKey, RowCompactToken, slots) || isRowOfSlots(storageKey, rowToken, slots)
}

func isRowOfSlots(storageKey string, kind byte, slots slotmap.Table) bool {
	return len(storageKey) >= slotPrefixBytes && storageKey[0] == kind && slots.FindRun(decodeSlot([]byte(storageKey[:slotPrefixBytes]))).Version != 0
}

// SelectRecords returns a scanner for ScanRows that has only those records of scanner which are in sortedKeys, no token, and all other rows.
func SelectRecords(scanner RowScanner, sortedKeys []string) ScanFunc {
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		if from[0] == RowCompactToken || from[0] == rowToken {
			return
		} else if from[0] != rowRecord {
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
