package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// exportKeys returns the keys without refunds, and those with refunds.
func (d *database) exportKeys() (counters, holds []rowformat.Key) {
	for _, row := range d.collectRows() {
		if !row.IsKey() {
			continue
		}
		key, err := row.OmitEndedRefunds(d.state, d.now).DecodeKey()
		testutil.RequireNoError(d.t, err)
		if len(key.Refunds) == 0 {
			counters = append(counters, key)
		} else {
			holds = append(holds, key)
		}
	}
	return counters, holds
}

func (d *database) importKeys(keys []rowformat.Key, deadlines ...command.CounterDeadline) {
	for _, key := range keys {
		row, err := rowformat.EncodeKey(key)
		testutil.RequireNoError(d.t, err)
		d.writeRows([]rowformat.Row{row}, command.RowOptions{Mode: command.RowModeKeepRefunds, Conditions: command.RowConditions{CounterDeadlines: deadlines}}, ":0")
	}
}

func (d *database) replaceStateByImport() {
	counters, holds := d.exportKeys()
	d.state = commandtest.NewState()
	d.importKeys(append(counters, holds...))
}

func TestImportedRefundIsBound(t *testing.T) {
	database := newDatabase(t)
	database.runScript(holdScript)
	if database.replaceStateByImport(); database.retryCount != 0 {
		t.Errorf("retryCount is %d; expected 0", database.retryCount)
	}
	database.runScript("DEL {e}stock \n SET {e}stock 20 \n advance 6s \n sweep \n GET {e}stock => 20")
}

func TestImportOfACounterKeepsItsIncarnation(t *testing.T) {
	database := newDatabase(t)
	database.runScript(holdScript)
	database.importKeys([]rowformat.Key{{Name: []byte("{e}stock"), Value: []byte("20")}})
	database.runScript("advance 6s \n sweep \n GET {e}stock => 24")
}

func TestRefundThatIsImportedBeforeItsCounterApplies(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript(holdScript)
	counters, holds := source.exportKeys()
	target.importKeys(holds)
	target.runScript("DBSIZE => :1")
	target.importKeys(counters)
	target.runScript("advance 6s \n sweep \n GET {e}stock => 14")
}

func TestImportDropsTheRefundOfACounterThatExpiredMeanwhile(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript(holdScript + "\n EXPIRE {e}stock 1")
	counters, holds := source.exportKeys()
	target.importKeys(counters)
	target.runScript("advance 2s \n sweep")
	target.importKeys(holds, command.CounterDeadline{Counter: counters[0].Name, DeadlineMilliseconds: counters[0].DeadlineMilliseconds})
	target.runScript("advance 4s \n sweep \n DBSIZE => :0")
}
