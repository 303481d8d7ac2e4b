package statemachine

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// compileLines compiles one command, or a transaction of several.
func compileLines(t testing.TB, lines ...string) command.Operation {
	if key, isWatch := strings.CutPrefix(lines[0], "WATCH "); isWatch {
		return command.CompileWatch([]byte(key))
	}
	if len(lines) == 1 {
		return compileLine(t, lines[0])
	}
	var commands [][][]byte
	for _, line := range lines {
		commands = append(commands, commandtest.SplitArguments(line))
	}
	operation, err := commandtest.CompileTransaction(nil, commands, command.Options{})
	testutil.RequireNoError(t, err)
	return operation
}

func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// The payloads have no time bounds and no checkpoint separates them, as in the replay of a log of release 358d835.
func TestCommandsDoNotCopyLongValuesThatTheyDoNotReturn(t *testing.T) {
	testutil.SkipIfShort(t)
	const valueBytes, maxAllocatedBytes = rowformat.MaxValueBytes - 1<<16, 48 << 20
	workloads := map[string]struct {
		repeatCount int
		operations  [][]string
	}{
		"EXPIRE":          {8000, [][]string{{"EXPIRE big 1000"}}},
		"APPEND":          {8000, [][]string{{"APPEND big x"}}},
		"GETEX":           {2000, [][]string{{"GETEX big EX 1000"}, {"PERSIST big"}}},
		"WATCH":           {2000, [][]string{{"WATCH big"}, {"ONEXPIRE big {big}stock 1"}}},
		"STRLEN":          {2000, [][]string{{"STRLEN big"}, {"INCR big"}, {"DELIFEQ big x"}}},
		"EXISTS":          {1, [][]string{{"EXISTS" + strings.Repeat(" big", command.MaxReadKeys)}}},
		"MULTI":           {1, [][]string{slices.Repeat([]string{"CHECK big NE x", "APPEND big x", "EXPIRE big 1000"}, 2000)}},
		"discarded MULTI": {2000, [][]string{{"CHECK big EXISTS", "APPEND big x", "INCR big"}}},
	}
	for name, workload := range workloads {
		for location, cacheBytes := range map[string]int64{"disk": 1, "row table": 64 << 20, "journal": 64 << 20} {
			t.Run(name+"/"+location, func(t *testing.T) {
				d, _ := newHookedDriver(t, memoryLimits{cacheBytes, 1 << 16})
				d.requireReply("SET big "+strings.Repeat("v", valueBytes), "OK")
				if location != "journal" {
					d.Checkpoint(d.position, nil)
					d.waitUntilApplied()
				}
				allocatedBytes := measureAllocatedBytes(func() {
					for _, lines := range slices.Repeat(workload.operations, workload.repeatCount) {
						operation := compileLines(t, lines...)
						d.Prefetch(operation.Keys, operation.Payload)
						d.Read(order.NewInstant(d.position.Timestamp), operation.Payload)
						d.position.Timestamp++
						d.Execute(d.position, operation.Keys, operation.Payload, false)
					}
				})
				if allocatedBytes > maxAllocatedBytes {
					t.Fatalf("allocated %d bytes, expected at most %d", allocatedBytes, maxAllocatedBytes)
				}
			})
		}
	}
}

func TestDeleteDoesNotCopyResidentValues(t *testing.T) {
	const keyCount, valueBytes = 200, 128 << 10
	d, _ := newHookedDriver(t, memoryLimits{256 << 20, 1 << 20})
	line := "DEL"
	for index := range keyCount {
		d.requireReply(fmt.Sprintf("SET {k}%d %s", index, strings.Repeat("v", valueBytes)), "OK")
		line += fmt.Sprintf(" {k}%d", index)
	}
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	d.store.Flush()
	if allocatedBytes := measureAllocatedBytes(func() { d.requireReply(line, ":200") }); allocatedBytes > keyCount*valueBytes/4 {
		t.Fatalf("DEL allocated %d bytes for values of %d bytes in all", allocatedBytes, keyCount*valueBytes)
	}
}

// commandtest.State holds only whole rows, so it is the reference for replies, snapshots and the store's content.
func TestLargeValuesBehaveAsWholeRows(t *testing.T) {
	short, long := strings.Repeat("s", 300), strings.Repeat("0123456789", 500)
	lines := rapid.SampledFrom([]string{
		"APPEND k a", "APPEND k bc", "APPEND k " + long, "SET k " + long, "SET k " + short, "SET k 1 KEEPTTL", "GET k",
		"EXPIRE k 1000", "PEXPIRE k 3", "PERSIST k", "GETEX k EX 9", "STRLEN k", "INCR k", "GETDEL k", "DELIFEQ k " + long + "a",
		"GETRANGE k 4990 5010", "GETRANGE k -3 -1", "SETRANGE k 2 x", "SETRANGE k 5000 y", "RENAME k {k}other", "RENAME {k}other k",
	})
	rapid.Check(t, func(r *rapid.T) {
		m, _ := openMachine(r, disktest.New(0), rapid.SampledFrom([]memoryLimits{smallLimits, largeLimits}).Draw(r, "limits"))
		defer func() { testutil.RequireNoError(r, m.Close()) }()
		d, reference := &driver{m, t, order.Position{Epoch: 1, Timestamp: 1e18}}, commandtest.NewState()
		positions := []order.Position{d.position} // from the last checkpoint on
		expectedRows, rowKey := map[order.Position]string{}, ""
		command.VisitStorageKeys(compileLine(t, "GET k").Payload, func(storageKey []byte) { rowKey = string(storageKey) })
		executeOnBoth := func(lines ...string) {
			operation := compileLines(t, lines...)
			actual := d.executeOperation(operation)
			if expected, _, _ := command.Execute(reference, d.position, operation.Keys, operation.Payload, true); actual != string(expected) {
				r.Fatalf("%.20q replied %.40q, expected %.40q", lines, actual, expected)
			}
			row, _ := reference.Get([]byte(rowKey))
			positions, expectedRows[d.position] = append(positions, d.position), string(row)
		}
		r.Repeat(map[string]func(*rapid.T){
			"command": func(r *rapid.T) { executeOnBoth(lines.Draw(r, "line")) },
			"transaction": func(r *rapid.T) {
				executeOnBoth(append(rapid.SliceOfN(lines, 1, 4).Draw(r, "lines"), "CHECK k NE x")...)
			},
			"checkpoint": func(r *rapid.T) {
				index := rapid.IntRange(0, len(positions)-1).Draw(r, "index")
				snapshotPosition, snapshots := rapid.SampledFrom(positions[:index+1]).Draw(r, "snapshot"), make(chan *Snapshot)
				d.OpenView(ViewOptions{Position: snapshotPosition}, func(snapshot *Snapshot, _ error) { snapshots <- snapshot })
				positions = positions[index:]
				d.Checkpoint(positions[0], nil)
				d.SubmitRows()
				snapshot, actual := <-snapshots, ""
				defer snapshot.Close()
				snapshot.Scan([]byte(rowKey), []byte(rowKey+"\x00"), func(_, value []byte) bool { actual = string(value); return true })
				if actual != expectedRows[snapshotPosition] {
					r.Fatalf("the snapshot has the row %.40q, expected %.40q", actual, expectedRows[snapshotPosition])
				}
			},
			"apply": func(*rapid.T) { d.waitUntilApplied() },
		})
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
		if actual, _ := d.store.Get(rowKey); string(actual) != expectedRows[d.position] {
			r.Fatalf("the store has the row %.40q, expected %.40q", actual, expectedRows[d.position])
		}
	})
}

func TestLargeValueDoesNotAliasLookupBuffer(t *testing.T) {
	d, _ := newHookedDriver(t, largeLimits)
	first, second := strings.Repeat("1", 300), strings.Repeat("2", 300)
	d.requireReply("MSET {k}a "+first+" {k}b "+second, "OK")
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	d.requireReply("EXPIRE {k}a 1000", ":1")
	d.requireReply("GET {k}b", second)
	d.requireReply("GET {k}a", first)
}

func TestOnlyRowsThatExtendStoredOnesAreOverwrites(t *testing.T) {
	d, _ := newHookedDriver(t, memoryLimits{1, 1 << 16})
	value := strings.Repeat("v", 2*rowformat.LongValueBytes)
	d.requireReply("SET stored "+value, "OK")
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	for _, line := range []string{"APPEND stored x", "APPEND added " + value, "APPEND added x"} {
		d.requireReply(line, ":")
	}
	d.Checkpoint(d.position, nil)
	var overwrittenKeys []string
	for _, write := range d.batch.buildWrites(d.store) {
		if write.IsOverwrite {
			overwrittenKeys = append(overwrittenKeys, write.Key)
		}
	}
	if len(overwrittenKeys) != 1 || !strings.HasSuffix(overwrittenKeys[0], "stored") {
		t.Errorf("the overwrites are %q, expected only the key \"stored\"", overwrittenKeys)
	}
}
