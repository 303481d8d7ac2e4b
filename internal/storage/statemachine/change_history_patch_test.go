package statemachine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestHistoryRecordsOnlyTheChangedBytesOfALongValue(t *testing.T) {
	const valueBytes, writeCount = 100_000, 200
	for clusterVersion, maxBytes := range map[formats.Cluster]int{1: (writeCount + 2) * valueBytes, 2: 2 * valueBytes} {
		t.Run(fmt.Sprint("cluster version ", clusterVersion), func(t *testing.T) {
			testutil.SetClusterVersion(t, clusterVersion)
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
				if byteCount += (version{value: change.Value, largeValue: change.LargeValue}).countBytes(); clusterVersion == 1 && change.KeptTailLength > 0 {
					t.Fatal("a change has a kept tail under cluster version 1")
				}
			}
			if key := changes[0].StorageKey; !slices.Equal(rows[string(key)], reference.Rows[string(key)]) || byteCount > maxBytes {
				t.Errorf("the changes give another row, or have %d bytes; expected at most %d", byteCount, maxBytes)
			}
		})
	}
}
