package slab

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAppendToQueueKeepsTheOrderAndNoRemovedElement(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue, storage, expected []int
		for step, addedCount := range rapid.SliceOf(rapid.IntRange(0, 500)).Draw(t, "addedCounts") {
			for index := range addedCount {
				element := 1 + 1000*step + index
				queue, expected = AppendToQueue(queue, &storage, element), append(expected, element)
			}
			removedCount := rapid.IntRange(0, len(queue)).Draw(t, "removedCount")
			clear(queue[:removedCount])
			queue, expected = queue[removedCount:], expected[removedCount:]
			stored := slices.DeleteFunc(slices.Clone(storage), func(element int) bool { return element == 0 })
			if !slices.Equal(queue, expected) || !slices.Equal(stored, expected) {
				t.Fatalf("the queue has %v and its storage %v; expected %v", queue, stored, expected)
			}
		}
	})
}
