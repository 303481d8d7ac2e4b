package backup

import (
	"io"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// comparison finds the source's keys that differ in the cluster, other than by the expiry of the source's keys.
type comparison struct {
	plan *importPlan
	// slots are those of which the parts have every key. Of the others they have the keys with refunds.
	slots           slotmap.Set
	differenceCount int
	// differingNames has up to maxListedConflicts elements.
	differingNames []string
}

// keySummary describes a key of the cluster.
type keySummary struct {
	contentHash                   uint64
	deadlineMilliseconds, integer int64
	isInteger                     bool
	refundCount                   uint8
}

// appliedRefund is a refund of a source's key that has expired in the cluster.
type appliedRefund struct {
	deadlineMilliseconds, amount int64
	isBound                      bool
}

// partComparison compares one snapshot. Its maps are indexed by the hash of a key's name.
type partComparison struct {
	stored  map[uint64]keySummary
	applied map[uint64][]appliedRefund
	// latestMilliseconds is not before the snapshot.
	latestMilliseconds int64
	plan               *importPlan
}

// comparePart compares a part, which was read before latestMilliseconds.
func (c *comparison) comparePart(received part, file io.ReaderAt, latestMilliseconds int64) error {
	p := partComparison{map[uint64]keySummary{}, map[uint64][]appliedRefund{}, max(latestMilliseconds, received.ClockMilliseconds), c.plan}
	err := scanPartKeys(file, c.plan.hasKey, func(key rowformat.Key, _ rowformat.Row) error {
		integer, isInteger := key.GetInteger()
		p.stored[xxhash.Sum64(key.Name)] = keySummary{key.HashContent(), key.DeadlineMilliseconds, integer, isInteger, uint8(len(key.Refunds))}
		return nil
	})
	compareKey := func(key rowformat.Key) {
		_, isStored := p.stored[xxhash.Sum64(key.Name)]
		if (isStored || c.slots.HasSlot(slotmap.GetSlot(key.Name))) && !p.isExpected(key) {
			if c.differenceCount++; c.differenceCount <= maxListedConflicts {
				c.differingNames = append(c.differingNames, string(key.Name))
			}
		}
	}
	for _, visit := range []func(rowformat.Key){p.addRefunds, compareKey} {
		if err != nil {
			break
		}
		err = c.plan.rows.scanKeys(int(received.FirstSlot/segmentSlots), func(key rowformat.Key, row rowformat.Row) error {
			if slot := row.GetSlot(); slot >= received.FirstSlot && slot <= received.LastSlot {
				visit(key)
			}
			return nil
		})
	}
	return err
}

func (p *partComparison) isDue(key rowformat.Key) bool {
	return key.DeadlineMilliseconds != 0 && key.DeadlineMilliseconds <= p.latestMilliseconds
}

// hasExpired reports whether a key of the source is due and removed. A refund may have recreated it, without a deadline.
func (p *partComparison) hasExpired(key rowformat.Key) bool {
	return p.isDue(key) && p.stored[xxhash.Sum64(key.Name)].deadlineMilliseconds != key.DeadlineMilliseconds
}

func (p *partComparison) addRefunds(key rowformat.Key) {
	if len(key.Refunds) == 0 || !p.hasExpired(key) {
		return
	}
	for _, refund := range key.Refunds {
		hash := xxhash.Sum64(refund.Counter)
		p.applied[hash] = append(p.applied[hash], appliedRefund{key.DeadlineMilliseconds, refund.Amount, refund.IsBound})
	}
}

// isExpected reports whether the cluster has a key of the source in the state that the applied refunds give it.
func (p *partComparison) isExpected(key rowformat.Key) bool {
	hash, hasExpired := xxhash.Sum64(key.Name), p.hasExpired(key)
	stored, isStored := p.stored[hash]
	sum, isInteger := key.GetInteger()
	expectedDeadline := key.DeadlineMilliseconds
	if hasExpired {
		sum, isInteger, expectedDeadline = 0, true, 0
	}
	refundCount, magnitude, refunded := 0, math.Abs(float64(sum)), key
	for _, refund := range p.applied[hash] {
		if !isInteger && key.Type == rowformat.TypeString {
			refunded.Value = command.AddRefundToDecimal(refunded.Value, refund.amount)
		} else if isInteger && (!hasExpired || !refund.isBound && refund.deadlineMilliseconds > key.DeadlineMilliseconds) {
			refundCount, sum, magnitude = refundCount+1, sum+refund.amount, magnitude+math.Abs(float64(refund.amount))
		}
	}
	switch {
	case hasExpired && refundCount == 0:
		return !isStored
	case !isStored || !p.isDue(key) && !p.hasExpectedRefundCount(key, int(stored.refundCount)):
		return false
	case refundCount == 0: // Cluster version 1 drops a refund to a fraction.
		return stored.contentHash == refunded.HashContent() || stored.contentHash == key.HashContent()
	}
	mayOverflow := magnitude >= math.MaxInt64/2 // Unbound refunds then saturate, and bound ones exceed 64 bits.
	return stored.deadlineMilliseconds == expectedDeadline && (stored.isInteger && stored.integer == sum || mayOverflow)
}

// hasExpectedRefundCount allows for the bound refunds of key whose counter may have ended.
func (p *partComparison) hasExpectedRefundCount(key rowformat.Key, storedCount int) bool {
	minimumCount := len(key.Refunds)
	for _, refund := range key.Refunds {
		_, isExternal := p.plan.externalCounters[string(refund.Counter)]
		if refund.IsBound && (isExternal || p.isDue(rowformat.Key{DeadlineMilliseconds: p.plan.counters.deadlines[string(refund.Counter)]})) {
			minimumCount--
		}
	}
	return minimumCount <= storedCount && storedCount <= len(key.Refunds)
}
