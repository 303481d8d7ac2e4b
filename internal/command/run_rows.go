package command

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// iterateRows yields the rows of an OpcodeWriteRows instruction that are records, or else all others.
func iterateRows(i *registry.Instruction, isRecord bool) iter.Seq[rowformat.Row] {
	return func(yield func(rowformat.Row) bool) {
		for index := 0; index < len(i.Words); index += 2 {
			if (i.Words[index][0] == rowformat.RowRecord) == isRecord && !yield(rowformat.Row{StorageKey: i.Words[index], Value: i.Words[index+1]}) {
				return
			}
		}
	}
}

// executeWriteRows runs and commits the Operation of CompileRows, and reports whether it took effect.
func (x *executor) executeWriteRows(i *registry.Instruction) (isApplied bool) {
	mode, rowOffset := RowMode(i.Amount), -x.now.unixOffset
	if mode == RowModeCopy { // A slot migration copies cluster times.
		rowOffset = 0
	} else if x.now.hasPendingStep {
		x.reply.WriteError(errPendingStep)
		return false
	}
	conditions, fenceKey, err := decodeRowConditions(i)
	if err == nil && fenceKey != nil {
		if refusal := x.checkFence(conditions.Fence, fenceKey); refusal != nil {
			x.reply.WriteError(refusal)
			return false
		}
	}
	x.failure = cmp.Or(x.failure, err)
	if mode == RowModeKeepRefunds && x.GetClusterVersion() >= 2 && !x.hasStagedPages(i) {
		x.reply.WriteError(ErrPagesNotStaged)
		return false
	}
	if mode != RowModeCopy { // Every refund is applied first, so that none changes a written counter.
		for key := range x.program.iterateKeys() {
			x.loadEntry(key)
		}
	}
	var keptCount int64
	for row := range iterateRows(i, true) {
		row = row.ShiftTimes(rowOffset)
		e := x.fetchEntry(row.StorageKey[rowformat.RecordPrefixBytes:])
		if mode != RowModeCopy && mode != RowModeDeleteEqual {
			x.adoptPages(e, row)
		}
		if mode == RowModeInsert && e.HasValue || mode == RowModeKeepRefunds && x.hasPendingRefund(e) || mode == RowModeDeleteEqual && !x.hasContent(e, row) ||
			x.isDifferingKeyKept(e, row, &conditions) {
			keptCount++
			continue
		}
		previous := e.Incarnation
		if e.Record, e.isDirty = (rowformat.Record{}), true; len(row.Value) > 0 && mode != RowModeDeleteEqual {
			x.failure = cmp.Or(x.failure, e.DecodeRecord(row.Value))
			x.dropVoidRefunds(&e.Record, &conditions)
			if mode == RowModeKeepRefunds && e.Deadline != 0 && x.GetClusterVersion() >= 2 { // An import's deadline is a Unix time (rule S9).
				e.HasAbsoluteDeadline, e.UnixOffset = true, x.now.unixOffset
			}
		}
		if mode != RowModeCopy {
			e.markModified()
			e.ScriptTime = 0 // Release 05be01f4 drops it with the watch marker.
			if e.HasValue {
				e.Incarnation = cmp.Or(e.Incarnation, previous)
				e.ReportEvent(feed.ClassGeneric, "restore")
			}
			e.ReportRemoval()
		}
		if e.IsEmpty() {
			e.Record = rowformat.Record{}
		}
	}
	if x.bindPendingRefunds(); x.undeclared != nil || x.failure != nil {
		return false
	}
	if mode == RowModeCopy { // A slot migration copies and deletes the garbage rows and the pages itself.
		x.collections.discardChanges()
	}
	x.commitEntries()
	for row := range iterateRows(i, false) {
		row = row.ShiftTimes(rowOffset)
		switch {
		case rowformat.IsCollectionKind(row.StorageKey[0]):
			x.writeRow(row)
		case mode != RowModeCopy && row.IsNotificationSetting() && x.GetClusterVersion() >= 2:
			x.restoreNotificationSetting(row)
		case mode == RowModeCopy || !x.isBehindHorizon(row):
			row = x.convertCoveredToken(row)
			x.deleteOtherTokenRow(row)
			x.writeTokenRow(row)
		}
	}
	x.reply.WriteInteger(keptCount)
	return true
}

// hasContent reports whether e has the value and the deadline of the record in row.
func (x *executor) hasContent(e *entry, row rowformat.Row) bool {
	var expected rowformat.Record
	return expected.DecodeRecord(row.Value) == nil && e.Type == expected.Type && e.Deadline == expected.Deadline && x.hasEqualValue(e, expected.Value)
}

// isBehindHorizon reports whether row is a horizon that a sweep has already advanced further.
func (x *executor) isBehindHorizon(row rowformat.Row) bool {
	if row.StorageKey[0] != rowformat.RowHorizon {
		return false
	}
	stored, isStored := x.getHorizon(row.StorageKey)
	return isStored && stored.CreatedAt > rowformat.DecodeHorizon(row.Value).CreatedAt
}

// convertCoveredToken returns row unchanged, unless it is an unexpired token that needs a row of kind RowToken by isBoundAhead or
// computeBoundLead. Only before cluster version 2 does it mark a token that is past its deadline as expired, since
// the lower end may be ahead of the token clock (rule S11).
func (x *executor) convertCoveredToken(row rowformat.Row) rowformat.Row {
	if row.StorageKey[0] != rowformat.RowCompactToken || len(row.Value) == 0 {
		return row
	}
	var token rowformat.TokenRecord
	mayMark := x.rules.hasClockChecks && x.GetClusterVersion() < 2
	if rowformat.SerializeTokenRecord(codec.NewDecoder(row.Value), &token); mayMark && token.Deadline < x.now.earliest {
		return rowformat.Row{StorageKey: row.StorageKey, Value: rowformat.MarkTokenExpired(row.Value)}
	}
	if token.IsExpired || !x.isBoundAhead(token.Deadline) && x.computeBoundLead(x.now.earliest) == 0 {
		return row
	}
	token.Reply = rowformat.UnpackReply(token.Reply)
	encoder := codec.NewEncoder(nil)
	rowformat.SerializeTokenRecord(encoder, &token)
	return rowformat.Row{StorageKey: rowformat.ConvertToTokenKey(row.StorageKey), Value: encoder.GetBytes()}
}

// deleteOtherTokenRow deletes the record that row replaces, if that is in a row of the other kind.
func (x *executor) deleteOtherTokenRow(row rowformat.Row) {
	var otherKey []byte
	switch {
	case len(row.Value) == 0 || row.StorageKey[0] == rowformat.RowHorizon:
		return
	case row.StorageKey[0] == rowformat.RowToken:
		otherKey = rowformat.AppendCompactTokenKey(nil, row.StorageKey)
	default:
		otherKey = rowformat.ConvertToTokenKey(row.StorageKey)
	}
	if _, isStored := x.state.Get(otherKey); isStored {
		x.writeTokenRow(rowformat.Row{StorageKey: otherKey})
	}
}

// writeTokenRow stores or deletes a token, with any row of the expiry index, or a horizon.
func (x *executor) writeTokenRow(row rowformat.Row) {
	if row.StorageKey[0] == rowformat.RowToken {
		var written rowformat.TokenRecord
		if len(row.Value) > 0 {
			rowformat.SerializeTokenRecord(codec.NewDecoder(row.Value), &written) // CompileRows has validated it.
		}
		stored, _ := x.getToken(row.StorageKey)
		x.moveExpiryRow(row.StorageKey, stored.Deadline, written.Deadline)
	}
	x.writeRow(row)
}

func (x *executor) writeRow(row rowformat.Row) {
	if len(row.Value) == 0 {
		x.state.Delete(row.StorageKey)
	} else {
		x.state.Set(row.StorageKey, bytes.Clone(row.Value))
	}
}
