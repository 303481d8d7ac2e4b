package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/testing/workload"
)

// amountCounts counts writes by amount. Index i holds the writes of amount i+1.
type amountCounts [workload.MaxAmount]int64

func (c amountCounts) sumUnits() (units int64) {
	for index, count := range c {
		units += int64(index+1) * count
	}
	return units
}

func (c amountCounts) addCounts(other amountCounts) amountCounts {
	for index := range c {
		c[index] += other[index]
	}
	return c
}

const (
	// maxEnumeratedCount is the most writes of one amount for which every count is tried in a gap.
	maxEnumeratedCount = 12
	// maxBeamWork bounds the product of the beam width and the number of gaps.
	maxBeamWork = 1 << 19
)

// checkGaps decides whether disjoint sets of unknownWrites sum exactly to the gaps, each write called
// before its gap's deadline. This is bin packing, so it uses a beam search over the counts of unused
// writes. A solution that it finds is a proof; the absence of one is a proof only if nothing was pruned.
func checkGaps(gaps []gap, unknownWrites []*Record) Finding {
	if len(gaps) == 0 {
		return Finding{}
	}
	slices.SortFunc(unknownWrites, func(a, b *Record) int { return cmp.Compare(a.Call, b.Call) })
	var spareUnits int64
	for index := range gaps {
		current := &gaps[index]
		for ; len(unknownWrites) > 0 && unknownWrites[0].Call <= current.deadline; unknownWrites = unknownWrites[1:] {
			current.supply[unknownWrites[0].Amount-1]++
		}
		if spareUnits += current.supply.sumUnits() - current.size; spareUnits < 0 {
			return newViolation("units are not conserved: no acknowledged or unknown write accounts for %d before %v", -spareUnits, current.successor)
		}
	}
	for index := len(gaps) - 2; index >= 0; index-- {
		next := &gaps[index+1]
		for amountIndex := range next.reserve {
			reserve := next.reserve[amountIndex] - next.supply[amountIndex]
			if next.size == int64(amountIndex+1) {
				reserve++
			}
			gaps[index].reserve[amountIndex] = max(reserve, 0)
		}
	}
	for beamWidth := 4; ; beamWidth *= 8 {
		unfilled, wasPruned := searchBeam(gaps, beamWidth)
		switch {
		case unfilled == nil:
			return Finding{}
		case !wasPruned:
			return newViolation("no set of unknown writes sums to the %d units missing before %v", unfilled.size, unfilled.successor)
		case beamWidth*8*len(gaps) > maxBeamWork || beamWidth > 1000:
			return Finding{VerdictInconclusive, "the search for the unknown writes that took effect reached its limit before " + unfilled.successor.String()}
		}
	}
}

// searchBeam returns the first gap that it cannot fill, or nil.
func searchBeam(gaps []gap, beamWidth int) (unfilled *gap, wasPruned bool) {
	beam := []amountCounts{{}}
	imbalances := make(map[amountCounts]int64)
	for index := range gaps {
		current := &gaps[index]
		clear(imbalances)
		visit := func(unused amountCounts) { imbalances[unused] = measureImbalance(unused, current.reserve) }
		for _, unused := range beam {
			wasPruned = enumerateFillings(unused.addCounts(current.supply), workload.MaxAmount, current.size, visit) || wasPruned
		}
		if len(imbalances) == 0 {
			return current, wasPruned
		}
		beam = slices.SortedFunc(maps.Keys(imbalances), func(a, b amountCounts) int {
			return cmp.Or(cmp.Compare(imbalances[a], imbalances[b]), slices.Compare(b[:], a[:]))
		})
		if len(beam) > beamWidth {
			beam, wasPruned = beam[:beamWidth], true
		}
	}
	return nil, wasPruned
}

// measureImbalance is lowest when every amount has the same surplus over its reserve.
func measureImbalance(unused, reserve amountCounts) (imbalance int64) {
	for index := range unused {
		surplus := unused[index] - reserve[index]
		imbalance += int64(index+1) * surplus * surplus
	}
	return imbalance
}

// enumerateFillings visits the writes that remain after each way to make size units from unused
// writes of at most amount. For a large size it tries only counts near the proportional share, and
// returns true.
func enumerateFillings(unused amountCounts, amount, size int64, visit func(unused amountCounts)) (wasPruned bool) {
	if amount == 0 {
		visit(unused)
		return false
	}
	available, smaller := unused[amount-1], unused
	clear(smaller[amount-1:])
	lowest := (max(size-smaller.sumUnits(), 0) + amount - 1) / amount
	highest := min(available, size/amount)
	if highest-lowest > maxEnumeratedCount {
		share := available * size / (smaller.sumUnits() + available*amount)
		lowest, highest, wasPruned = max(lowest, share-2), min(highest, share+3), true
	}
	for count := lowest; count <= highest; count++ {
		unused[amount-1] = available - count
		wasPruned = enumerateFillings(unused, amount-1, size-count*amount, visit) || wasPruned
	}
	return wasPruned
}
