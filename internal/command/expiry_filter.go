package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// FilterKeySweep returns a sweep of those keys of a payload from CollectExpired for whose own sweep isKept holds.
// It returns false if there is none, or payload is no sweep of keys.
func FilterKeySweep(rows RowReader, payload []byte, isKept func(single Operation) bool) (filtered Operation, ok bool) {
	var decoded program
	if decoded.decodePayload(payload) != nil || !decoded.isSingle(registry.OpcodeSweepKeys) {
		return Operation{}, false
	}
	var recordKeys [][]byte
	swept := &decoded.instructions[0]
	for _, key := range swept.Words[:len(swept.Words)-int(swept.Amount)] {
		if recordKey := rowformat.AppendRecordKey(nil, key, order.HashKey(key)); isKept(buildKeySweep(rows, [][]byte{recordKey})) {
			recordKeys = append(recordKeys, recordKey)
		}
	}
	if len(recordKeys) == 0 {
		return Operation{}, false
	}
	return buildKeySweep(rows, recordKeys), true
}
