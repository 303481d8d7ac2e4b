package migration

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The partition is a queue in front of one executor, a round trip away. It changes its speed between the writers.
func TestPacedWriterFindsThePartitionsRate(t *testing.T) {
	testutil.SkipIfShort(t)
	const rowCount, rowsPerStep, roundTrip = 512 << 10, 256, 150 * time.Millisecond
	rows := rowformat.ScanFunc(func(from, _ []byte, visit func(storageKey, value []byte) bool) {
		for index := uint32(0); from[0] == rowformat.RowToken && index < rowCount; index++ {
			visit(binary.BigEndian.AppendUint32(from, index), nil)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		var pacer Pacer
		for _, test := range []struct{ rowsPerSecond, linkRowsPerSecond time.Duration }{{400_000, 1_000_000}, {60_000, 1_000_000}, {400_000, 60_000}} {
			rowsPerSecond, expected := test.rowsPerSecond, float64(min(test.rowsPerSecond, test.linkRowsPerSecond))
			pacer.MaxByteRate = float64(test.linkRowsPerSecond) * (rowformat.SlotPrefixBytes + 4 + rowWireBytes)
			var rate float64
			var maxDelay time.Duration
			for range 2 { // The first writer adapts the rate.
				start, idleTime := time.Now(), time.Now()
				maxDelay = 0
				writer := NewWriter(command.SlotMigrationStep{Slots: slotmap.Table{{Version: 2}}, Attempt: 1}, func(_ command.Operation, done func([]byte)) {
					delay := max(time.Until(idleTime), 0) + rowsPerStep*time.Second/rowsPerSecond
					idleTime, maxDelay = time.Now().Add(delay), max(maxDelay, delay)
					time.AfterFunc(delay+roundTrip, func() { done([]byte(command.ReplyStepApplied)) })
				})
				testutil.RequireNoError(t, writer.WritePaced(t.Context(), &pacer, rows, nil))
				rate = rowCount / (time.Since(start) - roundTrip).Seconds()
			}
			if rate < 0.85*expected || rate > 1.05*expected || maxDelay > 80*time.Millisecond {
				t.Errorf("a partition with %.0f rows a second gets %.0f, and a queue of %v", expected, rate, maxDelay)
			}
		}
	})
}
