package statemachine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func openDriver(t *testing.T) *driver {
	m, _, err := Open(t.TempDir(), Options{})
	testutil.RequireNoError(t, err)
	return newDriver(t, m)
}

func (d *driver) applyChanges() {
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
}

func (d *driver) requireIndexRowCount(expected int) {
	d.t.Helper()
	rowCount := 0
	d.store.Scan([]byte{rowformat.IndexPrefix}, []byte{rowformat.IndexPrefix + 1}, func(_, _ []byte) bool { rowCount++; return true })
	if rowCount != expected {
		d.t.Fatalf("the expiry index has %d rows, expected %d", rowCount, expected)
	}
}

func TestDeletedIndexRowStaysDeletedAfterAFlush(t *testing.T) {
	for _, keyLength := range []int{100, rowformat.MaxKeyBytes} {
		d := openDriver(t)
		key := strings.Repeat("k", keyLength)
		d.requireReply("SET "+key+" first EXAT 3000000000", "OK")
		d.applyChanges()
		d.store.Flush()
		d.requireReply("SET "+key+" second", "OK")
		d.requireReply("EXPIREAT "+key+" 3000000000", ":1")
		d.applyChanges()
		d.requireReply("DEL "+key, ":1")
		d.applyChanges()
		d.store.Flush()
		d.requireIndexRowCount(0)
	}
}

func TestSweepRemovesOnlyStaleIndexRows(t *testing.T) {
	const validRowCount = maxExaminedRows + 3
	d := openDriver(t)
	var staleRows []store.Write
	buildKey := func(name string) string { return name + strings.Repeat("k", rowformat.MaxKeyBytes-len(name)) }
	for index, name := range []string{"deleted", "extended", "recreated"} {
		key := []byte(buildKey(name))
		indexKey := rowformat.AppendExpiryKey(nil, order.Milliseconds(3_000_000_000+index)*1000, rowformat.AppendRecordKey(nil, key, order.HashKey(key)))
		staleRows = append(staleRows, store.Write{Key: string(indexKey), Value: rowformat.ExpiryRowValue})
	}
	d.store.Apply(staleRows, nil)
	d.requireReply("SET "+buildKey("extended")+" 1 EXAT 3100000000", "OK")
	for index := 2; index < validRowCount; index++ {
		d.requireReply(fmt.Sprintf("SET short%d 1 EXAT 2900000000", index), "OK")
	}
	d.applyChanges()

	d.requireIndexRowCount(validRowCount + 2)

	operations := append(d.CollectExpired(d.position.Timestamp, allSlots, 100), d.CollectExpired(d.position.Timestamp, allSlots, 100)...)
	d.requireReply("SET "+buildKey("recreated")+" 1 EXAT 3000000002", "OK")
	for _, operation := range operations {
		d.executeOperation(operation)
	}
	d.applyChanges()
	d.store.Flush()
	d.requireIndexRowCount(validRowCount)
}
