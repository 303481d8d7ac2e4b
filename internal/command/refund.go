package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math/big"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/keychange"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// maxWriteCounters bounds the counters that a transaction names only in ONEXPIRE.
	maxWriteCounters = rowformat.MaxRefunds * MaxWriteKeys
	// maxSumBytes is the length of the lowest 128-bit integer, which no sum of fewer than 2^64 refunds exceeds.
	maxSumBytes = 40
	// maxCounterBytes bounds a counter with a fraction or over 64 bits, before its refunds.
	maxCounterBytes = 128
)

var errCounterValue = fmt.Errorf("ERR a counter of ONEXPIRE must be a decimal number of at most %d bytes, such as 12 or -0.5", maxCounterBytes)

// iterateUnlistedCounters yields each counter of an ONEXPIRE that does not name it by its index in the keyTable.
// iterateKeys may lack those.
func (p *program) iterateUnlistedCounters() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := range p.instructions {
			if i := &p.instructions[index]; hasUnlistedCounter(i) && !yield(i.Words[1]) {
				return
			}
		}
	}
}

func hasUnlistedCounter(i *registry.Instruction) bool {
	return i.Opcode == registry.OpcodeOnExpire && i.CounterNumber == 0
}

// fetchUnlistedCounters returns the entries of the declared keys from iterateUnlistedCounters.
func (x *executor) fetchUnlistedCounters() (counters []*entry) {
	if !x.rules.bindsRefunds {
		return nil
	}
	for key := range x.program.iterateUnlistedCounters() {
		if counter := x.loadCounter(key, 0); counter != nil {
			counters = append(counters, counter)
		}
	}
	return counters
}

// AttachRefund attaches a refund to e, or replaces the one with that counter.
func (e *entry) AttachRefund(i *registry.Instruction) error {
	x := e.executor
	added := rowformat.StoredRefund{Counter: i.Words[1], Amount: i.Amount}
	index := slices.IndexFunc(e.Refunds, func(r rowformat.StoredRefund) bool { return string(r.Counter) == string(added.Counter) })
	var err error
	switch {
	case !e.HasValue:
		err = registry.ErrNoSuchKey
	case index < 0 && len(e.Refunds) >= rowformat.MaxRefunds:
		err = errRefundCount
	case x.rules.bindsRefunds:
		added.Incarnation, err = x.bindCounter(i)
	}
	switch {
	case err != nil:
		return err
	case index >= 0:
		e.Refunds[index] = added
	case e.Refunds == nil:
		e.Refunds = append(e.inlineRefunds[:0], added)
	default:
		e.Refunds = append(e.Refunds, added)
	}
	e.markModified()
	return nil
}

// bindCounter returns the incarnation of the counter of an ONEXPIRE, after loadKeys. It creates a missing counter as 0.
func (x *executor) bindCounter(i *registry.Instruction) (rowformat.Incarnation, error) {
	var counter *entry
	if i.CounterNumber != 0 {
		counter = x.getTableEntry(i.CounterNumber - 1)
	} else if counter = x.loadCounter(i.Words[1], 0); counter == nil {
		return 0, nil // Execute reports the undeclared key.
	}
	if counter.Type != rowformat.TypeString {
		return 0, registry.ErrWrongType
	}
	value, isInteger := counter.GetInteger()
	if !isInteger && x.GetClusterVersion() >= 2 {
		if sum, _ := counter.parseDecimalValue(maxCounterBytes); sum == nil {
			return 0, errCounterValue
		}
	}
	if _, isExact := integer.AddSaturating(value, i.Amount); !isExact {
		return 0, registry.ErrOverflow
	}
	if !counter.HasValue {
		counter.UpdateInteger(0)
		counter.ReportEvent(feed.ClassString, "set")
	}
	return x.assignIncarnation(counter), nil
}

// assignIncarnation returns the incarnation of an existing counter. A new one is a 56-bit hash, since positions are
// unique only within one partition, and rows move between partitions and clusters. It invalidates no WATCH.
func (x *executor) assignIncarnation(counter *entry) rowformat.Incarnation {
	if counter.Incarnation == 0 {
		counter.Incarnation, counter.isDirty = max(rowformat.Incarnation(x.generateNonce()>>8), rowformat.PendingIncarnation+1), true
	}
	return counter.Incarnation
}

// generateNonce returns a hash of the position and of the number of earlier calls.
func (x *executor) generateNonce() uint64 {
	var input [24]byte
	epoch := uint64(x.position.Epoch)
	if x.piece != nil { // The participants' epochs differ.
		epoch = x.piece.header.transactionID
	}
	for index, field := range [...]uint64{epoch, uint64(x.position.Timestamp), x.nonceCount} {
		binary.LittleEndian.PutUint64(input[8*index:], field)
	}
	x.nonceCount++
	return xxhash.Sum64(input[:])
}

// applyRefund adds r to its counter. An unbound refund applies as of refundTime; unless isImmediate, a counter that
// has expired since then would have taken it along (rule T10).
func (x *executor) applyRefund(r rowformat.StoredRefund, refundTime order.Milliseconds, isImmediate bool) {
	if r.IsBound() {
		if counter := x.loadCounter(r.Counter, 0); counter != nil && counter.Incarnation == r.Incarnation {
			x.recordCounterChange(counter, keychange.CauseWrite)
			x.addExactly(counter, r.Amount)
			x.recordCounterChange(counter, keychange.CauseRefund)
		}
	} else if counter := x.loadCounter(r.Counter, refundTime); counter != nil && (isImmediate || counter.Tombstone < refundTime) {
		x.recordCounterChange(counter, keychange.CauseWrite)
		if current, isInteger := counter.GetInteger(); isInteger {
			sum, _ := integer.AddSaturating(current, r.Amount)
			counter.UpdateInteger(sum)
			counter.ReportEvent(feed.ClassString, "incrby")
		} else if x.GetClusterVersion() >= 2 {
			x.addExactly(counter, r.Amount)
		}
		x.recordCounterChange(counter, keychange.CauseRefund)
	}
}

// addExactly lets the sum exceed 64 bits, so that it is the same in every order of the refunds. It leaves a value
// unchanged that is not a decimal number in canonical form.
func (x *executor) addExactly(counter *entry, amount int64) {
	current, isInteger := counter.GetInteger()
	if sum, isExact := integer.AddSaturating(current, amount); isInteger && isExact {
		counter.UpdateInteger(sum)
		counter.ReportEvent(feed.ClassString, "incrby")
		return
	}
	value, fractionLength := counter.parseDecimalValue(maxCounterBytes + maxSumBytes)
	if value != nil && (x.GetClusterVersion() >= 2 || fractionLength == 0 && counter.GetLength() <= maxSumBytes) {
		counter.updateValue(slices.Clip(formatSum(value, fractionLength, amount)))
		counter.ReportEvent(feed.ClassString, "incrby")
	}
}

// parseDecimalValue is parseDecimal for a string of at most maxBytes, which must be below minLargeValueBytes.
func (e *entry) parseDecimalValue(maxBytes int) (value *big.Rat, fractionLength int) {
	if e.Type != rowformat.TypeString || e.GetLength() > maxBytes {
		return nil, 0
	}
	return parseDecimal(e.Value)
}

// parseDecimal returns nil unless text has only digits, an optional minus sign and an optional fraction, and no leading zero.
func parseDecimal(text []byte) (value *big.Rat, fractionLength int) {
	if len(bytes.TrimLeft(text, "-.0123456789")) > 0 { // An exponent could take unbounded time.
		return nil, 0
	}
	_, fraction, _ := bytes.Cut(text, []byte("."))
	if value, isValid := new(big.Rat).SetString(string(text)); isValid && value.FloatString(len(fraction)) == string(text) {
		return value, len(fraction)
	}
	return nil, 0
}

// CheckCounterValue implements registry.Key.
func (e *entry) CheckCounterValue(value []byte) error {
	if e.Incarnation == 0 || e.executor.GetClusterVersion() < 2 {
		return nil
	}
	if len(value) <= maxCounterBytes {
		if parsed, _ := parseDecimal(value); parsed != nil {
			return nil
		}
	}
	return errCounterValue
}

// loadCounter returns nil if key is undeclared. A counter whose deadline is before refundTime expires first, with its own
// refunds, and restarts from 0. Deadlines strictly decrease along such a chain, so it has no cycle.
func (x *executor) loadCounter(key []byte, refundTime order.Milliseconds) *entry {
	hash := order.HashKey(key)
	if !x.isDeclared(hash) {
		x.undeclared = append(x.undeclared, hash)
		return nil
	}
	counter := x.fetchHashedEntry(key, hash)
	if counter.IsExpired(refundTime) {
		x.expireEntry(counter)
	}
	return counter
}
