package statemachine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestHistoryRecordsOnlyTheChangedBytesOfALongValue(t *testing.T) {
	const valueBytes, writeCount = 100_000, 200
	const maxBytes = 2 * valueBytes
	d, _ := newHookedDriver(t, largeLimits)
	setHistoryLease(d.Machine, time.Hour, 1<<30)
	start, reference := d.position, commandtest.NewState()
	for index := range writeCount + 1 {
		operation := compileLine(t, fmt.Sprint("SETBIT seen ", (8*valueBytes-1+3989*index)%(8*valueBytes), " 1"))
		d.executeOperation(operation)
		commandtest.ApplyPayload(reference, d.position, operation.Keys, operation.Payload)
		d.SetCompletePosition(d.position)
		if d.Checkpoint(d.position, nil); index%10 == 0 {
			d.waitUntilApplied()
		}
	}
	_, changes, err := d.history.ReadChanges(start, 1<<30)
	testutil.RequireNoError(t, err)
	rows, byteCount := map[string][]byte{}, 0
	for _, change := range changes {
		applyRowChange(t, rows, change.RowChange)
		byteCount += (version{value: change.Value, largeValue: change.LargeValue}).countBytes()
	}
	if key := changes[0].StorageKey; !slices.Equal(rows[string(key)], reference.Rows[string(key)]) || byteCount > maxBytes {
		t.Errorf("the changes give another row, or have %d bytes; expected at most %d", byteCount, maxBytes)
	}
}
