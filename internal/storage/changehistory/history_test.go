package changehistory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestChangesWithoutAUnixTimeWaitForTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history History
		reading := ClockReading{Protocol: 20}
		history.SetLease(1, time.Hour, Options{MaxBytes: 1 << 20, ReadClock: func() ClockReading { return reading }})
		start, first, second := order.Position{Epoch: 1, Timestamp: 10}, order.Position{Epoch: 1, Timestamp: 20}, order.Position{Epoch: 1, Timestamp: 30}
		history.AddCheckpoint(start, first, first, func(visit func(*Change)) {
			visit(&Change{Position: first, RowChange: RowChange{Row: rowformat.Row{StorageKey: []byte("key")}}})
		})
		if read, changes, err := history.ReadChanges(start, 1<<20); read.Through != start || err != nil {
			t.Fatalf("the history has sent %v through %v with the error %v; expected nothing without a time", changes, read.Through, err)
		}
		time.Sleep(time.Minute)
		reading = ClockReading{Protocol: 30, Unix: order.Timestamp(time.Hour)}
		history.AddCheckpoint(first, second, second, func(func(*Change)) {})
		_, changes, err := history.ReadChanges(start, 1<<20)
		if testutil.RequireNoError(t, err); len(changes) != 1 || changes[0].Time != order.Timestamp(59*time.Minute) {
			t.Errorf("the changes are %v; expected one that is a minute before the first known time", changes)
		}
	})
}
