package statemachine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestScanPageEndsAmongManyDeletedKeys(t *testing.T) {
	const keyCount, remainingCount = 50_000, 5
	d, _ := newHookedDriver(t, largeLimits)
	for index := range keyCount {
		d.executeOperation(compileLine(t, fmt.Sprintf("SET seat%d 1", index)))
	}
	d.Checkpoint(d.position, nil)
	flushAndWait(d.Machine)
	for index := remainingCount; index < keyCount; index++ {
		d.executeOperation(compileLine(t, fmt.Sprintf("DEL seat%d", index)))
	}
	d.Checkpoint(d.position, nil)
	for _, location := range []string{"memory", "files"} {
		pageCount, foundCount := 0, 0
		for cursor := ""; cursor != "0"; pageCount++ {
			reply, _ := d.Read(order.NewInstant(d.position.Timestamp), compileLine(t, "SCAN 0"+cursor+" COUNT 1000").Payload)
			cursor, foundCount = strings.Fields(string(reply))[2], foundCount+strings.Count(string(reply), "seat")
		}
		if pageCount < 5 || foundCount != remainingCount {
			t.Fatalf("with the tombstones in %s, SCAN returned %d keys in %d pages, expected %d in at least 5", location, foundCount, pageCount, remainingCount)
		}
		flushAndWait(d.Machine)
	}
}
