package slab

import (
	"slices"
	"testing"
)

func TestSlicesAreZeroedAndDisjoint(t *testing.T) {
	var allocator Allocator[int]
	for index := range 1000 {
		length := index * 7 % 101
		allocated := allocator.AllocateSlice(length, 64)
		if cap(allocated) != length || !slices.Equal(allocated, make([]int, length)) {
			t.Fatalf("slice %v has capacity %d, expected %d zeros", allocated, cap(allocated), length)
		}
		for offset := range allocated {
			allocated[offset] = 1
		}
	}
}
