package order

import (
	"math"
	"slices"
)

// A proposal that declares the slot key of a hash slot is slot-wide. It conflicts with every proposal on a key of that slot.

// firstSlotKey leaves one hash for each of the 16,384 slots.
const firstSlotKey KeyHash = math.MaxUint64 - (1<<14 - 1)

// GetSlotKey returns the slot key of slot.
func GetSlotKey(slot uint16) KeyHash { return firstSlotKey + KeyHash(slot) }

// SelectSlotKeys returns the slot keys among sortedKeys.
func SelectSlotKeys(sortedKeys []KeyHash) []KeyHash {
	start := len(sortedKeys)
	for start > 0 && sortedKeys[start-1] >= firstSlotKey {
		start--
	}
	return sortedKeys[start:]
}

// IsSlotWide reports whether sortedKeys has a slot key.
func IsSlotWide(sortedKeys []KeyHash) bool { return len(SelectSlotKeys(sortedKeys)) > 0 }

// HasCommonKey reports whether one of keys is among sortedKeys.
func HasCommonKey(keys, sortedKeys []KeyHash) bool {
	return slices.ContainsFunc(keys, func(key KeyHash) bool {
		_, isPresent := slices.BinarySearch(sortedKeys, key)
		return isPresent
	})
}
