package command_test

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestAcceptedStepKeepsAbsoluteDeadlines(t *testing.T) {
	d := newDatabase(t)
	d.runScript(`SET {k}string 1 EXAT 2000000100
SET {k}string 2 KEEPTTL
RPUSH {k}old member
EXPIREAT {k}old 2000000100
RENAME {k}old {k}list
SET {k}relative 1 EXAT 2000000100
EXPIRE {k}relative 100`)
	d.unixOffset = -1000 * time.Second
	d.runScript(`EXPIRETIME {k}string => :2000000100
TTL {k}list => :1100
TTL {k}relative => :100
advance 101s
KEYS *string => *1 {k}string
sweep
DBSIZE => :2
LLEN {k}list => :1`)
	d.unixOffset, d.hasPendingStep = 0, true // a site that lacks the acceptance
	d.runScript("APPEND {k}string 3 => :2")
	d.unixOffset, d.hasPendingStep = -1000*time.Second, false
	d.runScript("advance 1000s \n sweep \n DBSIZE => :0")
}

func TestAcceptedStepAheadEndsKeyAtItsUnixTime(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SET a 1 EXAT 2000000100")
	d.unixOffset = 101 * time.Second
	d.runScript("EXISTS a => :0")
}

func TestBackupRowHasUnixTimeOfAbsoluteDeadline(t *testing.T) {
	const unixDeadline = 2000000100000
	stored := rowformat.Record{HasValue: true, Deadline: unixDeadline - 5000, HasAbsoluteDeadline: true, UnixOffset: 5000}
	for _, unixOffset := range []time.Duration{-time.Hour, 0, 5 * time.Second} {
		row := rowformat.Row{StorageKey: rowformat.AppendRecordKey(nil, []byte("a"), 0), Value: stored.AppendTo(nil)}
		var converted rowformat.Record
		testutil.RequireNoError(t, converted.DecodeRecord(row.ConvertToUnixTime(unixOffset).Value))
		if converted.Deadline != unixDeadline || converted.UnixOffset != 0 || !converted.HasAbsoluteDeadline {
			t.Errorf("unixOffset %v gives the record %+v; expected the absolute deadline %d", unixOffset, converted, int64(unixDeadline))
		}
	}
}

func TestFirstClusterVersionMarksNoAbsoluteDeadline(t *testing.T) {
	setClusterVersion(t, 1)
	d := newDatabase(t)
	d.version = 8
	d.runScript("SET a 1 EXAT 2000000100")
	d.unixOffset = -1000 * time.Second
	d.runScript("EXPIRETIME a => :1999999100")
}

func TestExpiryBoundsCompareClusterTimesAfterAcceptedStep(t *testing.T) {
	d := newDatabase(t)
	d.unixOffset = time.Minute
	d.runScript("SET a held EXAT 2000000100")
	bounds := command.FindExpiryBounds(d.state, d.getInterval(), compileLine(t, "GET a").Payload)
	if expected := int64(2000000040000); int64(bounds.EarliestDeadline) != expected {
		t.Errorf("EarliestDeadline is %d; expected the cluster time %d", bounds.EarliestDeadline, expected)
	}
}

func TestImportAfterAcceptedStepKeepsUnboundRefundThatOutlastsItsCounter(t *testing.T) {
	const counterDeadline = 2000003601000
	d := newDatabase(t)
	d.unixOffset = time.Hour
	d.importKeys([]rowformat.Key{{Name: []byte("{e}stock"), Value: []byte("10"), DeadlineMilliseconds: counterDeadline}})
	d.runScript("advance 2s \n sweep")
	hold := rowformat.Key{Name: []byte("{e}hold"), Value: []byte("held"), DeadlineMilliseconds: counterDeadline + 4000, Refunds: []rowformat.Refund{{Counter: []byte("{e}stock"), Amount: 4}}}
	d.importKeys([]rowformat.Key{hold}, command.CounterDeadline{Counter: []byte("{e}stock"), DeadlineMilliseconds: counterDeadline})
	d.runScript("advance 4s \n sweep \n GET {e}stock => 4")
}

func TestRebasedSnapshotHasEndedCounterBeforeTheSweep(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SET stock 8 EXAT 2000000100")
	d.unixOffset = time.Hour
	counter := rowformat.ScanRecord(rowformat.RebaseDeadlines(d.state, d.getInterval()), []byte("stock"))
	if expected := int64(1999996500000); int64(counter.Deadline) != expected {
		t.Errorf("Deadline is %d; expected the cluster time %d", counter.Deadline, expected)
	}
}
