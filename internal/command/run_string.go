package command

import (
	"errors"
	"slices"
	"strconv"

	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// isSatisfied reports whether e meets the instruction's conditions and bounds.
func (x *executor) isSatisfied(i *instruction, e *entry) bool {
	if i.hasOption(optionLowerBound | optionUpperBound) {
		value, isInteger := e.GetInteger()
		lowerBound, upperBound := i.getBounds()
		return isInteger && lowerBound <= value && value <= upperBound
	}
	if i.hasOption(optionIfAbsent) && e.HasValue || i.hasOption(optionIfPresent) && !e.HasValue {
		return false
	}
	if i.hasOption(optionIfEqual | optionIfNotEqual) {
		return i.hasOption(optionIfEqual) == x.hasEqualValue(e, i.operand)
	}
	return true
}

func (x *executor) runGetMany(i *instruction) {
	x.reply.writeArrayHeader(len(i.words))
	for _, key := range i.words {
		if x.reply.isOversized() {
			return
		}
		x.writeValue(x.loadEntry(key))
	}
}

// assignValue overwrites the key, with the deadline that the instruction's options give it.
func (x *executor) assignValue(i *instruction, e *entry, value []byte) {
	if i.hasOption(optionKeepDeadline) {
		e.updateValue(value)
		e.Refunds = nil
		return
	}
	e.overwriteValue(value)
	x.applyDeadlineOptions(i, e)
}

func (x *executor) runSet(i *instruction, e *entry) {
	isSatisfied := x.isSatisfied(i, e)
	switch {
	case i.hasOption(optionReturnOld):
		x.writeValue(e)
	case isSatisfied:
		x.reply.writeConstant(replyOK)
	default:
		x.reply.writeConstant(replyNull)
	}
	if isSatisfied && (e.HasValue || !i.expiresBy(x.now)) {
		x.assignValue(i, e, i.words[1])
	}
}

func (x *executor) runSetMany(i *instruction) {
	for key := range i.iterateKeys() {
		if i.hasOption(conditionOptions) && !x.isSatisfied(i, x.loadEntry(key)) {
			x.reply.writeInteger(0)
			return
		}
	}
	for index := 0; index < len(i.words); index += 2 {
		x.assignValue(i, x.loadEntry(i.words[index]), i.words[index+1])
	}
	if i.hasOption(optionIntegerReply) {
		x.reply.writeInteger(1)
	} else {
		x.reply.writeConstant(replyOK)
	}
}

// runAppend relies on values that alias a payload or a row having no spare capacity, so that the
// first append copies, and later ones of the same transaction, or to the same LargeValue, take amortized constant time.
func (x *executor) runAppend(i *instruction, e *entry) {
	if e.GetLength()+len(i.words[1]) > rowformat.MaxValueBytes {
		x.reply.writeError(errValueTooLarge)
		return
	}
	e.appendValue(i.words[1])
	x.reply.writeInteger(int64(e.GetLength()))
}

func (x *executor) storeInteger(e *entry, value int64) {
	start := len(x.digits)
	x.digits = strconv.AppendInt(x.digits, value, 10)
	e.updateValue(slices.Clip(x.digits[start:]))
}

func (x *executor) runIncrement(i *instruction, e *entry) {
	current, isInteger := e.GetInteger()
	sum, isExact := integer.AddSaturating(current, i.amount)
	switch {
	case !isInteger:
		x.reply.writeError(errNotInteger)
	case !isExact:
		x.reply.writeError(errOverflow)
	default:
		x.storeInteger(e, sum)
		x.reply.writeInteger(sum)
	}
}

// runBoundedIncrement replies with the resulting value and the amount that was applied.
func (x *executor) runBoundedIncrement(i *instruction, e *entry) {
	current, isInteger := e.GetInteger()
	if !isInteger {
		x.reply.writeError(errNotInteger)
		return
	}
	sum, isExact := integer.AddSaturating(current, i.amount)
	lowerBound, upperBound := i.getBounds()
	result := min(max(sum, lowerBound), upperBound)
	switch {
	case (!isExact || result != sum) && !i.hasOption(optionSaturate):
		result = current
	case (result > current) != (result-current > 0):
		x.reply.writeError(errors.New("ERR applied increment would overflow"))
		return
	case e.HasValue || !i.expiresBy(x.now):
		x.storeInteger(e, result)
		if e.Deadline == 0 || !i.hasOption(optionIfNoDeadline) {
			x.applyDeadlineOptions(i, e)
		}
	}
	x.reply.writeArrayHeader(2)
	x.reply.writeInteger(result)
	x.reply.writeInteger(result - current)
}
