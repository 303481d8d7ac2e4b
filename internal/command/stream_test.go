package command_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// fillStream adds entries with the IDs 1-0 through entryCount-0.
func (d *database) fillStream(key string, entryCount int) {
	const batchCount = 100
	for start := 1; start <= entryCount; start += batchCount {
		line := []byte("MULTI ")
		for number := start; number <= min(start+batchCount-1, entryCount); number++ {
			line = fmt.Appendf(line, "XADD %s %d seat %[2]d;", key, number)
		}
		d.runScript(string(line))
	}
}

func TestStreamIDsIncreaseUnderAnyClock(t *testing.T) {
	database := newDatabase(t)
	database.runScript(`
		XADD s * a 1 => 2000000000000-0
		XADD s * a 1 => 2000000000000-1
		advance -1h
		XADD s * a 1 => 2000000000000-2
		XTRIM s MAXLEN 0 => :3
		XADD s * a 1 => 2000000000000-3
		advance 1h1s
		below 100ms
		above 1h
		XADD s * a 1 => 2000000000900-0
		XADD t 3000000000000-18446744073709551615 a 1
		XADD t 3000000000000-* a 1 => -ERR The ID specified in XADD is equal or smaller than the target stream top item
		XADD t * a 1 => 3000000000001-0
		XSETID t 18446744073709551615-18446744073709551615
		XADD t * a 1 => -ERR The stream has exhausted the last possible ID, unable to add more items`)
	database.unixOffset = time.Minute
	database.runScript("XADD s * a 1 => 2000000060900-0")
	database.unixOffset, database.hasPendingStep = -time.Minute, true
	database.runScript("XADD s * a 1 => 2000000060900-1")
	requireEqualReplay(t, database)
}

func TestStreamsInTransactionsAndUnderTokens(t *testing.T) {
	runScripts(t, map[string]string{
		"a token adds one entry": `
			ONCE a XADD s * seat 1 => 2000000000000-0
			advance 1s
			ONCE a XADD s * seat 1 => 2000000000000-0
			XLEN s => :1`,
		"a failed hold adds no entry": `
			MULTI XADD {e}s * seat 1; CHECK {e}1 ABSENT; SET {e}1 ana => *3 2000000000000-0 +OK +OK
			MULTI XADD {e}s * seat 1; CHECK {e}1 ABSENT; SET {e}1 bob => -CHECKFAILED 1 {e}1
			MULTI CHECK {e}2 ABSENT; XADD {e}s * seat 2; INCR {e}1 => -EXECABORT Transaction discarded because command 2 failed: ERR value is not an integer or out of range
			EVAL return(redis.call('xadd',KEYS[1],'*','seat',3)) 1 {e}s => 2000000000000-1`,
		"an error for the second stream delivers nothing from the first": `
			MULTI XADD {e}s 1 a 1; XGROUP CREATE {e}s g 0
			XREADGROUP GROUP g c STREAMS {e}s {e}t > > => -NOGROUP No such key '{e}t' or consumer group 'g' in XREADGROUP with GROUP option
			XPENDING {e}s g - + 9 => *0`,
		"an empty stream exists until it expires": `
			MULTI XADD s 1 a 1; PEXPIRE s 10; XDEL s 1; TYPE s => *4 1-0 :1 :1 +stream
			advance 11ms
			XADD s NOMKSTREAM * a 1 => nil`,
		"only one consumer claims an idle entry": `
			MULTI XADD s 1 a 1; XGROUP CREATE s g 0; XREADGROUP GROUP g ana STREAMS s >
			advance 4999ms
			XCLAIM s g bob 5000 1 => *0
			advance 1ms
			XAUTOCLAIM s g bob 5000 - => *3 0-0 *1 *2 1-0 *2 a 1 *0
			advance -1s
			XCLAIM s g eve 5000 1 => *0
			XPENDING s g - + 9 => *1 *4 1-0 bob :0 :2`,
	})
}

func TestApproximateTrimRemovesWholeBatches(t *testing.T) {
	database := newDatabase(t)
	database.fillStream("s", 12_050)
	database.runPagedScript(`
		XTRIM s MAXLEN ~ 11951 => :0
		XTRIM s MAXLEN ~ 11850 => :200
		XTRIM s MINID ~ 9999 LIMIT 350 => :300
		XTRIM s MAXLEN ~ 0 => :10000
		XTRIM s MAXLEN ~ 0 LIMIT 0 => :1550`)
}

// accessCounter counts the rows that an execution reads and modifies.
type accessCounter struct {
	command.State
	accessCount int
}

func (s *accessCounter) Get(key []byte) ([]byte, bool) { s.accessCount++; return s.State.Get(key) }
func (s *accessCounter) Set(key, value []byte)         { s.accessCount++; s.State.Set(key, value) }
func (s *accessCounter) Delete(key []byte)             { s.accessCount++; s.State.Delete(key) }

func executeOperation(state command.State, operation command.Operation) (reply []byte, err error) {
	payload, _ := command.AddTimeBounds(formats.MaxCluster, order.NewInstant(startTime), operation.Payload)
	reply, _, err = command.Execute(state, order.Position{Epoch: 1 << 20, Timestamp: startTime}, operation.Keys, payload, true)
	return reply, err
}

func (d *database) cloneRows(t testing.TB) *database {
	cloned := newDatabase(t)
	for key, value := range d.state.Rows {
		cloned.state.Set([]byte(key), value)
	}
	return cloned
}

func TestLongOutboxWithPendingEntriesIsTrimmedInSteps(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const entryCount, pendingInterval = 300_000, 100
	database := newDatabase(t)
	database.fillStream("s", entryCount)
	database.runScript("XGROUP CREATE s g 0")
	for range entryCount / 10_000 {
		database.runLine("XREADGROUP GROUP g c STREAMS s >")
	}
	database.runScript("XTRIM s MAXLEN ~ 0 LIMIT 100 ACKED => :0\nXADD s MAXLEN 0 ACKED 400000-0 a 1 => 400000-0\nXPENDING s g IDLE 3600000 - 200000 10 => *0")
	for first := 0; first < entryCount; first += pendingInterval {
		line := "XACK s g"
		for number := first + 1; number < first+pendingInterval; number++ {
			line += " " + strconv.Itoa(number)
		}
		database.runLine(line)
	}
	for stepCount, reply := 0, ""; reply != ":0"; stepCount++ {
		if reply = database.runLine("XTRIM s MAXLEN 0 ACKED"); reply[0] != ':' || stepCount > 10 {
			t.Fatalf("step %d replied %q, expected a count, and 0 within 10 steps", stepCount, reply)
		}
	}
	database.runScript("XLEN s => :3001")
}

func TestRemovalsFromALongStreamAreBounded(t *testing.T) {
	t.Parallel()
	const maxAccessCount = 200
	original := newDatabase(t)
	original.fillStream("s", 40_000)
	original.runScript("XGROUP CREATE s g 20000\nXREADGROUP GROUP g c STREAMS s >\nXREADGROUP GROUP g c STREAMS s >")
	for _, line := range []string{"DEL s", "XTRIM s MAXLEN 1", "XTRIM s MINID 20010 ACKED", "XADD s MINID 39000 * a 1", "XGROUP DESTROY s g"} {
		database := original.cloneRows(t)
		for operations := []command.Operation{compileLine(t, line)}; len(operations) > 0; operations = database.collectPageSweeps() {
			for _, operation := range operations {
				state := accessCounter{State: database.state}
				if reply, err := executeOperation(&state, operation); err != nil || reply[0] == '-' || state.accessCount > maxAccessCount {
					t.Fatalf("%s: reply %q and error %v after %d row accesses, expected success after at most %d", line, reply, err, state.accessCount, maxAccessCount)
				}
			}
		}
		database.verifyPages()
		if freedCount := original.countRows(rowformat.RowPage) - database.countRows(rowformat.RowPage); freedCount < 400 {
			t.Errorf("%s frees %d pages, expected at least 400", line, freedCount)
		}
	}
}

func TestStreamReadsEndBeforeTheReplyLimit(t *testing.T) {
	t.Parallel()
	database, value := newDatabase(t), strings.Repeat("v", 1_000_000)
	database.runScript(strings.Repeat("XADD s 1-* field "+value+"\n", 7) + "XGROUP CREATE s g 0")
	for _, line := range []string{"XREAD STREAMS s 0", "XREADGROUP GROUP g c STREAMS s >", "XREADGROUP GROUP g c STREAMS s >", "XREADGROUP GROUP g c STREAMS s 0", "XAUTOCLAIM s g d 0 -"} {
		if reply := database.runLine(line); strings.Count(reply, "field") != 3 {
			t.Errorf("%s: reply %.100q, expected 3 entries", line, reply)
		}
	}
	rows := maps.Clone(database.state.Rows)
	for _, line := range []string{"XRANGE s - +", "XCLAIM s g e 0 1-0 1-1 1-2 1-3 1-4", "XADD s * a " + value + " b " + value} {
		testutil.RequireError(t, errors.New(database.runLine(line)), "exceeds the limit")
	}
	if !maps.EqualFunc(rows, database.state.Rows, bytes.Equal) {
		t.Error("a command above a limit has modified a row")
	}
}

// createPagedStream returns a stream {t}0 with overflow pages, garbage, two groups and pending entries.
func createPagedStream(t testing.TB) *database {
	database := newDatabase(t)
	database.fillStream("{t}0", 600)
	database.runPagedScript(`
		XADD {t}0 600-300 long ` + strings.Repeat("v", 400) + `
		MULTI XGROUP CREATE {t}0 g1 500; XGROUP CREATE {t}0 g2 $; XREADGROUP GROUP g1 c1 COUNT 80 STREAMS {t}0 >
		MULTI XAUTOCLAIM {t}0 g1 c2 0 520 COUNT 9; XDEL {t}0 510; XTRIM {t}0 MAXLEN 200`)
	return database
}

// The digest pins the row format. If it changes, a log replays to other rows than it did before.
func TestStreamRowsMatchGoldenDigest(t *testing.T) {
	const expected = "48cb802732a4e0b2"
	if digest := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, createPagedStream(t).state.Rows))); digest != expected {
		t.Errorf("the rows have digest %s, expected %s", digest, expected)
	}
}

func requireOneReply(t *testing.T, request any, typedReply []byte) {
	reply := resp.RESP2.AppendReply(nil, typedReply)
	if first, err := resp.NewReplyReader(bytes.NewReader(reply)).ReadEncoded(); err != nil || len(first) != len(reply) {
		t.Fatalf("%.30q: reply %.200q with error %v, expected exactly one value", request, reply, err)
	}
}

func FuzzStreamCommands(f *testing.F) {
	for seed, word := range strings.Fields("9223372036854775807 -9223372036854775808 18446744073709551615-18446744073709551615 530 (1 -* ~ {t}0 STREAMS") {
		f.Add(uint64(seed), []byte(word))
	}
	original := createPagedStream(f)
	f.Fuzz(func(t *testing.T, seed uint64, word []byte) {
		database, random := original.cloneRows(t), newGenerator(seed, 2)
		random.streamTime = 590
		for range 200 {
			arguments := random.generateCommand(streamTemplates)
			if len(arguments) > 1 && random.IntN(2) == 0 {
				arguments[1+random.IntN(len(arguments)-1)] = word
			}
			requireOneReply(t, arguments, []byte(database.runCommand(arguments)))
		}
		database.verifyPages()
	})
}

func FuzzCorruptStreamRow(f *testing.F) {
	original := createPagedStream(f)
	storageKeys := slices.Sorted(maps.Keys(original.state.Rows))
	for index := range uint8(len(storageKeys)) {
		f.Add(index, uint16(index)*37, uint8(0x81))
	}
	lines := strings.Split("XINFO STREAM {t}0 FULL COUNT 0;XADD {t}0 MAXLEN 5 ACKED * a 1;XTRIM {t}0 MAXLEN 5 DELREF;XPENDING {t}0 g1;XAUTOCLAIM {t}0 g1 c3 0 -;"+
		"XREADGROUP GROUP g1 c1 STREAMS {t}0 {t}0 > 0;XGROUP DELCONSUMER {t}0 g1 c1;XGROUP DESTROY {t}0 g1;XGROUP CREATE {t}0 g3 0;XACKDEL {t}0 g1 IDS 1 530", ";")
	f.Fuzz(func(t *testing.T, rowIndex uint8, offset uint16, mask uint8) {
		state := original.cloneRows(t).state
		row := state.Rows[storageKeys[int(rowIndex)%len(storageKeys)]]
		row[int(offset)%len(row)] ^= mask
		for _, line := range lines {
			if reply, err := executeOperation(frozenState{state}, compileLine(t, line)); !errors.Is(err, command.ErrCorruptCollection) {
				requireOneReply(t, line, reply)
			}
		}
	})
}

func TestMissingPageOfAStreamIsNeverAReply(t *testing.T) {
	state := createPagedStream(t).state
	maps.DeleteFunc(state.Rows, func(key string, _ []byte) bool { return key[0] == rowformat.RowPage })
	for _, line := range []string{"XACK {t}0 g1 501", "XPENDING {t}0 g1", "XREAD STREAMS {t}0 0", "XDEL {t}0 501"} {
		if reply, err := executeOperation(state, compileLine(t, line)); !errors.Is(err, command.ErrCorruptCollection) {
			t.Errorf("%s: reply %q and error %v, expected ErrCorruptCollection", line, reply, err)
		}
	}
}

// BenchmarkStreams is BenchmarkMembers for a stream whose entries are all pending in group "old", and unread in group "new".
func BenchmarkStreams(b *testing.B) {
	lines := []string{
		"XADD s * seat #", "XADD s MAXLEN ~ 1000000 * seat #", "XLEN s", "XRANGE s # + COUNT 10", "XREVRANGE s # - COUNT 10", "XREAD COUNT 10 STREAMS s #", "XDEL s #",
		"XREADGROUP GROUP new c COUNT 10 STREAMS s >", "XREADGROUP GROUP old c COUNT 10 STREAMS s #", "XACK s old #", "XACKDEL s old IDS 1 #", "XCLAIM s old d 0 #",
		"XAUTOCLAIM s old d 0 # COUNT 10", "XPENDING s old", "XPENDING s old # + 10", "XINFO STREAM s", "XINFO GROUPS s", "XTRIM s MINID 100", "XTRIM s MAXLEN 10", "XGROUP DESTROY s old", "DEL s",
	}
	for _, entryCount := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint(entryCount), func(b *testing.B) {
			database := newDatabase(b)
			database.fillStream("s", entryCount)
			database.runScript("XGROUP CREATE s old 0\nXGROUP CREATE s new 0" + strings.Repeat("\nXREADGROUP GROUP old c COUNT 1000 STREAMS s >", entryCount/1000))
			database.history = nil
			for _, line := range lines {
				b.Run(line, func(b *testing.B) { timeMemberCommand(b, database, line, entryCount) })
			}
		})
	}
}
