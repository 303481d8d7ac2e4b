package command

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// iterateRows yields the rows of an opcodeWriteRows instruction that are records, or else all others.
func (i *instruction) iterateRows(isRecord bool) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for index := 0; index < len(i.words); index += 2 {
			if (i.words[index][0] == rowRecord) == isRecord && !yield(Row{StorageKey: i.words[index], Value: i.words[index+1]}) {
				return
			}
		}
	}
}

// executeWriteRows runs and commits the Operation of CompileRows, and reports whether it took effect.
func (x *executor) executeWriteRows(i *instruction) (isApplied bool) {
	mode, rowOffset := RowMode(i.amount), -x.now.unixOffset
	if mode == RowModeCopy { // A slot migration copies cluster times.
		rowOffset = 0
	} else if x.now.hasPendingStep {
		x.reply.writeError(errPendingStep)
		return false
	}
	conditions, fenceKey, err := i.decodeRowConditions()
	if err == nil && fenceKey != nil {
		if refusal := x.checkFence(conditions.Fence, fenceKey); refusal != nil {
			x.reply.writeError(refusal)
			return false
		}
	}
	x.failure = cmp.Or(x.failure, err)
	if mode != RowModeCopy { // Every refund is applied first, so that none changes a written counter.
		for key := range x.program.iterateKeys() {
			x.loadEntry(key)
		}
	}
	var keptCount int64
	for row := range i.iterateRows(true) {
		row = row.shiftTimes(rowOffset)
		e := x.fetchEntry(row.StorageKey[recordPrefixBytes:])
		if mode == RowModeInsert && e.hasValue || mode == RowModeKeepRefunds && len(e.refunds) > 0 || mode == RowModeDeleteEqual && !x.hasContent(e, row) ||
			x.isDifferingKeyKept(e, row, &conditions) {
			keptCount++
			continue
		}
		previous := e.incarnation
		if e.record, e.isDirty = (record{}), true; len(row.Value) > 0 && mode != RowModeDeleteEqual {
			x.failure = cmp.Or(x.failure, e.decodeRecord(row.Value))
			x.dropVoidRefunds(&e.record, &conditions)
		}
		if mode != RowModeCopy {
			e.markModified()
			if e.hasValue {
				e.incarnation = cmp.Or(e.incarnation, previous)
			}
		}
		if e.isEmpty() {
			e.record = record{}
		}
	}
	if x.bindPendingRefunds(); x.undeclared != nil || x.failure != nil {
		return false
	}
	x.commitEntries()
	for row := range i.iterateRows(false) {
		row = row.shiftTimes(rowOffset)
		if mode == RowModeCopy || !x.isBehindHorizon(row) {
			row = x.convertCoveredToken(row)
			x.deleteOtherTokenRow(row)
			x.writeTokenRow(row)
		}
	}
	x.reply.writeInteger(keptCount)
	return true
}

// hasContent reports whether e has the value and the deadline of the record in row.
func (x *executor) hasContent(e *entry, row Row) bool {
	var expected record
	return expected.decodeRecord(row.Value) == nil && e.deadline == expected.deadline && x.hasEqualValue(e, expected.value)
}

// isBehindHorizon reports whether row is a horizon that a sweep has already advanced further.
func (x *executor) isBehindHorizon(row Row) bool {
	if row.StorageKey[0] != rowHorizon {
		return false
	}
	var written milliseconds
	serializeHorizon(codec.NewDecoder(row.Value), &written)
	stored, isStored := x.getHorizon(row.StorageKey)
	return isStored && stored > written
}

// convertCoveredToken returns row unchanged, unless it is a token that is past its deadline, which is marked as expired,
// or an unexpired one that needs a row of kind rowToken by isBoundAhead.
func (x *executor) convertCoveredToken(row Row) Row {
	if row.StorageKey[0] != RowCompactToken || len(row.Value) == 0 {
		return row
	}
	var token tokenRecord
	if serializeTokenRecord(codec.NewDecoder(row.Value), &token); x.hasClockChecks && token.deadline < x.now.earliest {
		return Row{StorageKey: row.StorageKey, Value: markTokenExpired(row.Value)}
	}
	if token.isExpired || !x.isBoundAhead(token.deadline) {
		return row
	}
	token.reply = unpackReply(token.reply)
	encoder := codec.NewEncoder(nil)
	serializeTokenRecord(encoder, &token)
	return Row{StorageKey: convertToTokenKey(row.StorageKey), Value: encoder.GetBytes()}
}

// deleteOtherTokenRow deletes the record that row replaces, if that is in a row of the other kind.
func (x *executor) deleteOtherTokenRow(row Row) {
	var otherKey []byte
	switch {
	case len(row.Value) == 0 || row.StorageKey[0] == rowHorizon:
		return
	case row.StorageKey[0] == rowToken:
		otherKey = appendCompactTokenKey(nil, row.StorageKey)
	default:
		otherKey = convertToTokenKey(row.StorageKey)
	}
	if _, isStored := x.state.Get(otherKey); isStored {
		x.writeTokenRow(Row{StorageKey: otherKey})
	}
}

// writeTokenRow stores or deletes a token, with any row of the expiry index, or a horizon.
func (x *executor) writeTokenRow(row Row) {
	if row.StorageKey[0] == rowToken {
		var written tokenRecord
		if len(row.Value) > 0 {
			serializeTokenRecord(codec.NewDecoder(row.Value), &written) // CompileRows has validated it.
		}
		stored, _ := x.getToken(row.StorageKey)
		x.moveExpiryRow(row.StorageKey, stored.deadline, written.deadline)
	}
	if len(row.Value) == 0 {
		x.state.Delete(row.StorageKey)
	} else {
		x.state.Set(row.StorageKey, bytes.Clone(row.Value))
	}
}
