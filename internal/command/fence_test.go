package command_test

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func (d *database) addMilliseconds(duration time.Duration) int64 {
	return time.Duration(d.now.Add(duration)).Milliseconds()
}

func encodeKeyRows(t *testing.T, keys ...rowformat.Key) (rows []rowformat.Row) {
	for _, key := range keys {
		row, err := rowformat.EncodeKey(key)
		testutil.RequireNoError(t, err)
		rows = append(rows, row)
	}
	return rows
}

func TestFenceRefusesRowWritesOfEarlierRuns(t *testing.T) {
	d, superseded := newDatabase(t), "-"+command.ErrRunSuperseded.Error()
	deadline := d.addMilliseconds(time.Hour)
	newFence := func(job string, generation uint32, run uint64) command.Fence {
		return command.Fence{Job: job, Generation: generation, Run: run, DeadlineMilliseconds: deadline}
	}
	storeFence := func(fence command.Fence, expected string) {
		t.Helper()
		if reply := formatReply(d.submitOperation(command.CompileFence(fence, slotmap.GetSlot([]byte("key"))))); reply != expected {
			t.Fatalf("the fence %+v got %q; expected %q", fence, reply, expected)
		}
	}
	writeKey := func(fence command.Fence, value, expected string) {
		t.Helper()
		options := command.RowOptions{Mode: command.RowModeOverwrite, Token: []byte(value), Conditions: command.RowConditions{Fence: fence}}
		d.writeRows(encodeKeyRows(t, rowformat.Key{Name: []byte("key"), Value: []byte(value)}), options, expected)
	}
	writeKey(command.Fence{}, "unfenced", ":0")
	writeKey(newFence("job", 1, 7), "first", ":0")
	storeFence(newFence("job", 3, 8), ":0")
	storeFence(newFence("job", 3, 8), ":0")
	storeFence(newFence("job", 3, 9), superseded)
	storeFence(newFence("job", 1, 7), superseded)
	writeKey(newFence("job", 1, 7), "earlier generation", superseded)
	writeKey(newFence("job", 3, 9), "another run", superseded)
	// A token holds in every run, also if a release without fences has recorded it.
	writeKey(newFence("job", 3, 8), "first", ":0")
	writeKey(newFence("job", 3, 8), "unfenced", ":0")
	d.runScript("GET key => first")
	writeKey(newFence("another job", 1, 7), "second", ":0")
	d.runScript("advance 2h")
	writeKey(newFence("job", 3, 8), "late", "-ERR the job is past its deadline")
	d.runScript("GET key => second")
}

func TestRowWriteDropsRefundsThatExpiredWithTheirCounter(t *testing.T) {
	d, stock := newDatabase(t), []byte("{e}stock")
	deadline := d.addMilliseconds(time.Minute)
	writeHold := func(name string, deadlineOffset, amount int64) {
		hold := rowformat.Key{Name: []byte(name), DeadlineMilliseconds: deadline + deadlineOffset, Refunds: []rowformat.Refund{{Counter: stock, Amount: amount}}}
		conditions := command.RowConditions{CounterDeadlines: []command.CounterDeadline{{Counter: stock, DeadlineMilliseconds: deadline}}}
		d.writeRows(encodeKeyRows(t, hold), command.RowOptions{Mode: command.RowModeKeepRefunds, Conditions: conditions}, ":0")
	}
	d.writeRows(encodeKeyRows(t, rowformat.Key{Name: stock, Value: []byte("0"), DeadlineMilliseconds: deadline}), command.RowOptions{Mode: command.RowModeKeepRefunds}, ":0")
	writeHold("{e}early", -30_000, 1)
	d.runScript("advance 40s\nsweep\nGET {e}stock => 1\nadvance 1h\nsweep\nadvance 1h\nsweep")
	writeHold("{e}simultaneous", 0, 10)
	d.runScript("sweep\nGET {e}stock => nil")
	writeHold("{e}later", 1, 100)
	d.runScript("sweep\nGET {e}stock => 100")
	writeHold("{e}earlier", -1, 1000)
	d.runScript("sweep\nGET {e}stock => 100")
}

func TestConditionalDeletionKeepsModifiedKeys(t *testing.T) {
	d := newDatabase(t)
	d.runScript("MSET {e}same 1 {e}value 1 {e}deadline 1")
	rows := d.collectRows()
	d.runScript("SET {e}value 2\nEXPIRE {e}deadline 60")
	d.writeRows(rows, command.RowOptions{Mode: command.RowModeDeleteEqual}, ":2")
	d.runScript("GET {e}same => nil\nGET {e}value => 2\nGET {e}deadline => 1")
}

func TestRowWriteKeepsDifferingKeys(t *testing.T) {
	d, conditions := newDatabase(t), command.RowConditions{KeepsDifferingKeys: true}
	d.runScript(`MSET {e}equal new {e}value client {e}replaceable old {e}changed client {e}hold new {e}deleted client
SET {e}deadline new EX 3600
SET {e}expired client EX 1
advance 1m`)
	var keys []rowformat.Key
	for _, name := range []string{"deleted", "hold", "absent", "equal", "value", "deadline", "expired", "replaceable", "changed"} {
		keys = append(keys, rowformat.Key{Name: []byte("{e}" + name), Value: []byte("new")})
	}
	keys[1].Refunds = []rowformat.Refund{{Counter: []byte("{e}stock"), Amount: 1}}
	for _, key := range keys[7:] {
		key.Value = []byte("old")
		conditions.AddReplaceableKey(command.ReplaceableKey{NameHash: order.HashKey(key.Name), ContentHash: key.HashContent()})
	}
	rows := encodeKeyRows(t, keys...)
	rows[0].Value = nil
	d.writeRows(rows, command.RowOptions{Mode: command.RowModeKeepRefunds, Conditions: conditions}, ":5")
	d.runScript(`GET {e}absent => new
GET {e}expired => new
GET {e}replaceable => new
GET {e}changed => client
GET {e}value => client
GET {e}deleted => client
PERSIST {e}deadline => :1`)
}
