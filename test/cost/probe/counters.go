package main

import "unsafe"

// counterRange is internal/coverage/rtcov.CovCounterBlob.
type counterRange struct {
	first  *uint32
	length uint64
}

// listCounterRanges needs the linker flag -checklinkname=0. Package runtime/coverage reads only atomic counters, which are several times slower.
//
//go:linkname listCounterRanges internal/coverage/cfile.getCovCounterList
func listCounterRanges() []counterRange

// visitCounters visits the counters of each function that has run. Their number, a package ID and a function ID precede them.
func visitCounters(visit func(counters []uint32)) {
	const headerLength = 3
	for _, r := range listCounterRanges() {
		for words := unsafe.Slice(r.first, r.length); len(words) > 0; {
			if words[0] == 0 {
				words = words[1:]
				continue
			}
			end := headerLength + words[0]
			visit(words[headerLength:end])
			words = words[end:]
		}
	}
}

func clearCounters() { visitCounters(func(counters []uint32) { clear(counters) }) }

// countBlocks returns how often the instrumented basic blocks have run since clearCounters.
func countBlocks() (blockCount uint64) {
	visitCounters(func(counters []uint32) {
		for _, count := range counters {
			blockCount += uint64(count)
		}
	})
	return blockCount
}
