package command

import (
	"bytes"
	"math"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// noDeadline is the recordBounds.deadline of records without one.
const noDeadline order.Milliseconds = math.MaxInt64

// recordBounds describes a set of records of one key, which are strings or absent. The zero value is the empty set.
// Each method that changes it gives a set with every record that the instruction can produce from one of the previous set.
type recordBounds struct {
	mayExist, mayBeAbsent bool
	// With isValueKnown, each existing record has value.
	isValueKnown bool
	value        []byte
	// With isInteger, GetInteger gives each record a value in [lower, upper].
	isInteger    bool
	lower, upper int64
	// With isIncarnationKnown, each record has incarnation.
	isIncarnationKnown bool
	incarnation        rowformat.Incarnation
	// No record has a deadline before deadline, or over refundCount refunds.
	deadline                   order.Milliseconds
	refundCount                int
	minTombstone, maxTombstone order.Milliseconds
}

// newRecordBounds returns the set of only r.
func newRecordBounds(r *rowformat.Record) recordBounds {
	b := recordBounds{
		mayExist: r.HasValue, mayBeAbsent: !r.HasValue, isValueKnown: true, value: r.Value, isIncarnationKnown: true, incarnation: r.Incarnation,
		deadline: noDeadline, refundCount: len(r.Refunds), minTombstone: r.Tombstone, maxTombstone: r.Tombstone,
	}
	if r.Deadline != 0 {
		b.deadline = r.Deadline
	}
	b.lower, b.isInteger = r.GetInteger()
	b.upper = b.lower
	return b
}

func (b *recordBounds) isEmpty() bool { return !b.mayExist && !b.mayBeAbsent }

// addRecords extends b by the records of other.
func (b *recordBounds) addRecords(other *recordBounds) {
	if other.isEmpty() {
		return
	}
	if b.isEmpty() {
		*b = *other
		return
	}
	if !b.mayExist {
		b.isValueKnown, b.value = other.isValueKnown, other.value
	} else if other.mayExist {
		b.isValueKnown = b.isValueKnown && other.isValueKnown && bytes.Equal(b.value, other.value)
	}
	b.mayExist, b.mayBeAbsent = b.mayExist || other.mayExist, b.mayBeAbsent || other.mayBeAbsent
	b.isInteger, b.lower, b.upper = b.isInteger && other.isInteger, min(b.lower, other.lower), max(b.upper, other.upper)
	b.isIncarnationKnown = b.isIncarnationKnown && other.isIncarnationKnown && b.incarnation == other.incarnation
	b.deadline, b.refundCount = min(b.deadline, other.deadline), max(b.refundCount, other.refundCount)
	b.minTombstone, b.maxTombstone = min(b.minTombstone, other.minTombstone), max(b.maxTombstone, other.maxTombstone)
}

// evaluateConditions bounds the results of entry.MeetsConditions.
func (b *recordBounds) evaluateConditions(i *registry.Instruction) (mayHold, mayFail bool) {
	if i.HasOption(registry.OptionLowerBound | registry.OptionUpperBound) {
		lowerBound, upperBound := i.GetBounds()
		return !b.isInteger || lowerBound <= b.upper && b.lower <= upperBound, !b.isInteger || b.lower < lowerBound || upperBound < b.upper
	}
	isEqual := bytes.Equal(b.value, i.Operand)
	mayBeEqual, mayDiffer := b.mayExist && (!b.isValueKnown || isEqual), b.mayBeAbsent || !b.isValueKnown || !isEqual
	switch i.Options & registry.ConditionOptions {
	case 0:
		return true, false
	case registry.OptionIfAbsent:
		return b.mayBeAbsent, b.mayExist
	case registry.OptionIfPresent:
		return b.mayExist, b.mayBeAbsent
	case registry.OptionIfEqual:
		return mayBeEqual, mayDiffer
	case registry.OptionIfNotEqual:
		return mayDiffer, mayBeEqual
	}
	return true, true
}

// canAdd reports whether each record is an integer whose sum with amount does not overflow.
func (b *recordBounds) canAdd(amount int64) bool {
	_, isLowerExact := integer.AddSaturating(b.lower, amount)
	_, isUpperExact := integer.AddSaturating(b.upper, amount)
	return b.isInteger && isLowerExact && isUpperExact
}

// addAmount requires canAdd. With isOptional, the previous records stay in the set.
func (b *recordBounds) addAmount(amount int64, isOptional bool) {
	b.mayExist, b.isValueKnown = true, false
	if isOptional {
		b.lower, b.upper = b.lower+min(amount, 0), b.upper+max(amount, 0)
	} else {
		b.mayBeAbsent, b.lower, b.upper = false, b.lower+amount, b.upper+amount
	}
}

// assignValue is a SET without conditions, whose interval has the lower end earliest.
func (b *recordBounds) assignValue(i *registry.Instruction, value []byte, earliest order.Milliseconds) {
	b.mayExist, b.mayBeAbsent, b.isValueKnown, b.value, b.deadline, b.refundCount = true, false, true, value, noDeadline, 0
	b.lower, b.isInteger = integer.ParseCanonical(b.value)
	if b.upper = b.lower; i.HasOption(registry.OptionExpiry) {
		b.deadline = earliest + i.Expiry
	}
}

func (b *recordBounds) removeValue() {
	minTombstone, maxTombstone := b.minTombstone, b.maxTombstone
	*b = newRecordBounds(&rowformat.Record{})
	b.minTombstone, b.maxTombstone = minTombstone, maxTombstone
}

// keyBounds is a set of records of one key. It keeps the stored record apart if that has a deadline, since only its refunds are known.
type keyBounds struct {
	stored *rowformat.Record // nil unless it is in the set
	others recordBounds
}

func (k *keyBounds) addRecords(other *keyBounds) {
	if k.others.addRecords(&other.others); k.stored == nil {
		k.stored = other.stored
	}
}

// getBounds describes all records.
func (k *keyBounds) getBounds() recordBounds {
	all := k.others
	if k.stored != nil {
		all.addRecords(new(newRecordBounds(k.stored)))
	}
	return all
}

// prepareChange returns the description of all records, for the caller to change.
func (k *keyBounds) prepareChange() *recordBounds {
	if k.stored != nil {
		k.others, k.stored = k.getBounds(), nil
	}
	return &k.others
}
