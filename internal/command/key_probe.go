package command

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// KeyProbe recognizes most writes whose DryRun is empty. It decodes no instruction of a transaction, and only the
// records that have refunds. The zero value is ready for use.
type KeyProbe struct {
	program program
	rows    []*rowkey.Lookup
}

// HasEmptyDryRun reports true only if DryRunWrite would return the zero DryRun, apart from its Guard, for a write without long values.
func (p *KeyProbe) HasEmptyDryRun(resolver RowResolver, now order.Timestamp, write *Operation) bool {
	// An instruction that returns, rewrites or expires a value has a CostClass.
	if write.CostClass != 0 || write.ReturnsValues || len(write.Payload) > maxLookaheadBytes {
		return false
	}
	decoded := &p.program
	defer decoded.clearProgram()
	if decoded.decodeParts(write.Payload, false) != nil || len(decoded.watches) > 0 || decoded.isPiece && !decoded.header.usesVerdicts {
		return false
	}
	decoded.locateRecords()
	namedCount := len(decoded.located)
	if decoded.tokenKey != nil {
		namedCount++
	}
	if len(write.Keys) > namedCount { // An ONEXPIRE has an unlisted counter.
		return false
	}
	p.rows = p.rows[:0]
	for index := range decoded.located {
		p.rows = append(p.rows, &decoded.located[index].row)
	}
	resolver.ResolveRows(p.rows)
	lookahead := order.ConvertTimestamp(now.Add(refundLookahead))
	for index := range decoded.located {
		if row := &decoded.located[index].row; !row.IsResolved || mayRefundBy(row, lookahead) {
			return false
		}
	}
	return true
}

// mayRefundBy reports whether a resolved record has refunds, and a deadline that is before now or needs a conversion.
func mayRefundBy(row *rowkey.Lookup, now order.Milliseconds) bool {
	if !row.Exists || !(rowformat.Row{StorageKey: row.Key, Value: row.Value}).HasRefunds() {
		return false
	}
	var refunds [2]rowformat.StoredRefund
	stored := rowformat.Record{Refunds: refunds[:0]}
	return stored.DecodeRecord(row.Value) != nil || stored.HasLegacyDeadline || stored.HasAbsoluteDeadline || stored.IsExpired(now)
}
