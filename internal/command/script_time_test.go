package command_test

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The scripts of one step of their origin have the same time bounds, and timestamps 1 µs apart.
func TestScriptsOfALongBurstHaveDistinctTimes(t *testing.T) {
	const scriptCount = 1001
	d, operation := newDatabase(t), compileLine(t, "EVAL return(redis.call('TIME')) 1 a")
	payload, _ := command.AddTimeBounds(formats.MaxCluster, d.getInterval(), operation.Payload)
	replies := map[string]bool{}
	for index := range time.Duration(scriptCount) {
		position := order.Position{Epoch: 1, Timestamp: d.now.Add(index * time.Microsecond)}
		reply, _, err := command.Execute(d.state, position, operation.Keys, payload, true)
		testutil.RequireNoError(t, err)
		replies[string(reply)] = true
	}
	if len(replies) < scriptCount {
		t.Fatalf("%d scripts got %d distinct times", scriptCount, len(replies))
	}
}

// The positions of two sites' proposals can differ by less than a microsecond, and the later one can have the earlier lower end.
func TestScriptsOfTwoSitesGetDistinctTimes(t *testing.T) {
	const readMicroseconds = "EVAL return(redis.call('TIME')[2]) "
	for _, d := range []*database{newDatabase(t), newPartitionedDatabase(t, 5)} {
		d.runScript(readMicroseconds + "3 limiter a b => 0")
		d.now = d.now.Add(2 * time.Nanosecond)
		d.runScript(readMicroseconds + "3 a b limiter => 1\n below 100ms\n" + readMicroseconds + "1 a => 2")
		d.runScript("EVAL redis.call('SET',KEYS[2],1);return(redis.call('TIME')[2]) 2 a b => 3\n" + readMicroseconds + "1 b => 4")
		d.runScript("MULTI " + readMicroseconds + "1 b; " + readMicroseconds + "1 b => *2 5 6")
	}
}

func TestStoredScriptTimeIsInvisibleAndExpires(t *testing.T) {
	const readMicroseconds = "EVAL return(redis.call('TIME')[2]) 1 a"
	d := newDatabase(t)
	d.runScript(readMicroseconds + "\n EXISTS a => :0 \n TTL a => :-2 \n DBSIZE => :0 \n advance 1m \n sweep")
	d.state.Scan([]byte{rowformat.RowRecord}, []byte{rowformat.RowRecord + 1}, func(storageKey, _ []byte) bool {
		t.Errorf("the record %q outlasts the sweep", storageKey)
		return true
	})
	d.runScript(readMicroseconds + "\n WATCH a \n" + readMicroseconds + "\n advance 1m \n sweep \n MULTI INCR a => *1 :1 \n TTL a => :-1")
	d.runScript("WATCH a \n" + readMicroseconds + "\n MULTI INCR a => *1 :2")
	d.runScript("WATCH a \n" + readMicroseconds + "\n INCR a \n MULTI INCR a => *-1")
}

func TestStoredScriptTimeIsIgnoredAfterAnAcceptedStepBack(t *testing.T) {
	const readSeconds = "EVAL return(redis.call('TIME')[1]) 1 a"
	d := newDatabase(t)
	d.runScript("SET a 1 \n" + readSeconds + " => 2000000000")
	d.unixOffset = -time.Hour
	d.runScript(readSeconds + " => 1999996400")
}

// Release 05be01f4 drops the time with the watch marker, and its replicas must get the same rows.
func TestRestoreDropsTheScriptTime(t *testing.T) {
	restoreRows := func(script string) *database {
		setClusterVersion(t, 2)
		source := newDatabase(t)
		source.runScript("EVAL " + script + " 1 a")
		setClusterVersion(t, 1)
		target := newDatabase(t)
		target.writeRows(source.collectRows(), command.RowOptions{Mode: command.RowModeInsert}, ":0")
		return target
	}
	const increment = "redis.call('INCR',KEYS[1])"
	requireEqualStates(t, restoreRows(increment+"redis.call('TIME')").state, restoreRows(increment).state)
}
