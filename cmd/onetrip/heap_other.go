//go:build !linux

package main

// adviseHugeHeap does nothing, because MADV_HUGEPAGE is specific to Linux.
func adviseHugeHeap() {}
