package command_test

import (
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestPendingStepRefusesOnlyAbsoluteTimes(t *testing.T) {
	d := newDatabase(t)
	d.runScript("ONCE earlier SET {e}a 1 EXAT 2000000100 => +OK")
	d.hasPendingStep = true
	for _, line := range []string{
		"SET {e}a 2 PXAT 2000000200000", "EXPIREAT {e}a 1", "GETEX {e}a EXAT 2000000200", "EXPIRETIME {e}a", "PEXPIRETIME {e}a",
		"ONCE refused EXPIREAT {e}a 2000000200", "MULTI SET {e}a 2 ; EXPIREAT {e}a 2000000200",
	} {
		if reply := d.runLine(line); !strings.HasPrefix(reply, "-NOQUORUM most wall clocks have stepped") {
			t.Errorf("%s replied %q; expected a refusal", line, reply)
		}
	}
	d.runScript(`GET {e}a => 1
TTL {e}a => :100
ONCE earlier SET {e}a 1 EXAT 2000000100 => +OK
SET {e}b 1 EX 5 => +OK
TTL {e}b => :5`)
	d.hasPendingStep = false
	d.runScript("ONCE refused EXPIREAT {e}a 2000000200 => :1 \n TTL {e}a => :200")
}

func TestAcceptedStepKeepsRemainingTimes(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SET a 1 EX 100")
	d.unixOffset = 1000 * time.Second
	d.runScript(`TTL a => :100
EXPIRETIME a => :2000001100
EXPIREAT a 2000001099 GT => :0
EXPIREAT a 2000001200 GT => :1
TTL a => :200
EXPIREAT a 2000000999 => :1
EXISTS a => :0`)
	d.unixOffset = -1000 * time.Second
	d.runScript("SET a 1 EXAT 1999999005 \n TTL a => :5 \n PEXPIREAT a 9223372036854775807 => :1 \n EXISTS a => :1")
}

func TestRowsAreRestoredByTheirUnixTimes(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript("ONCE old INCR a \n advance 1h1m \n sweep \n advance 2s \n sweep \n SET hold 1 EX 100 \n ONCE t INCR a => :2")
	source.unixOffset, target.unixOffset, target.now = 48*time.Hour, -24*time.Hour, source.now.Add(72*time.Hour)
	rows := source.collectRows()
	for index, row := range rows {
		rows[index] = row.ConvertToUnixTime(source.unixOffset)
		target.writeRows(rows[index:index+1], command.RowOptions{Mode: command.RowModeInsert}, ":0")
	}
	target.runScript(`TTL hold => :100
ONCE t INCR a => :2
retention 2h
RESOLVE a old 3700 => *1 forgotten
RESOLVE a unsent 1 => *1 aborted
advance 1h1s
sweep
advance 2s
sweep
ONCE t INCR a => :3`)
}

func TestPendingStepRefusesImportsButNotSlotMigrations(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript("SET hold 1 EX 100")
	target.unixOffset, target.hasPendingStep = time.Hour, true
	if reply := target.submitOperation(command.CompileRows(source.collectRows(), command.RowOptions{Mode: command.RowModeInsert})); !strings.Contains(reply, "accept-time") {
		t.Errorf("the row write replied %q; expected a refusal", reply)
	}
	target.runScript("EXISTS hold => :0")
	copyRows(source, target).runScript("TTL hold => :100")
}

func TestRowConditionsHaveUnixTimes(t *testing.T) {
	d := newDatabase(t)
	d.unixOffset = -1000 * time.Second
	d.runScript("SET a old EXAT 1999999005")
	key := rowformat.Key{Name: []byte("a"), Value: []byte("old"), DeadlineMilliseconds: 1999999005000}
	conditions := command.RowConditions{Fence: command.Fence{Job: "import", DeadlineMilliseconds: 1999999001000}, KeepsDifferingKeys: true}
	conditions.AddReplaceableKey(command.ReplaceableKey{NameHash: order.HashKey(key.Name), ContentHash: key.HashContent()})
	key.Value = []byte("new")
	d.writeRows(encodeKeyRows(t, key), command.RowOptions{Mode: command.RowModeOverwrite, Conditions: conditions}, ":0")
	d.runScript("GET a => new \n TTL a => :5")
}
