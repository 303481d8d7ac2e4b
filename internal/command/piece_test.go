package command_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const cartTransaction = "MULTI TOKEN {c}wallet order-1; CHECK {a}seat ABSENT; CHECK {b}seat ABSENT; CHECK {c}wallet GE 30; " +
	"SET {a}seat held PX 1000; DECR {a}free; ONEXPIRE {a}seat {a}free 1; SET {b}seat held PX 1000; DECRBY {c}wallet 30"

var multiSlotScripts = map[string]string{
	"a cart runs once under its token": `
		MSET {a}free 5 {c}wallet 100
		` + cartTransaction + ` => *9 +OK +OK +OK +OK +OK :4 +OK +OK :70
		` + cartTransaction + ` => *9 +OK +OK +OK +OK +OK :4 +OK +OK :70
		RESOLVE {c}wallet order-1 1 => *2 committed *9 +OK +OK +OK +OK +OK :4 +OK +OK :70
		MULTI TOKEN {c}wallet order-1; INCR a => -ERR this token was already used for a different command
		DBSIZE => :4
		advance 2s
		MGET {a}seat {b}seat {c}wallet => *3 nil nil 70
		GET {a}free => 5
		DBSIZE => :2`,
	"a failed check leaves every slot unchanged": `
		MSET {a}free 5 {c}wallet 10
		` + cartTransaction + ` => -CHECKFAILED 3 {c}wallet
		SET {c}wallet 100
		` + cartTransaction + ` => -CHECKFAILED 3 {c}wallet
		MGET {a}seat {b}seat {a}free {c}wallet => *4 nil nil 5 100`,
	"an error discards a checked transaction": `
		SET b text
		MULTI CHECK a ABSENT; SET a 1; INCR b => -EXECABORT Transaction discarded because command 2 failed: ERR value is not an integer or out of range
		EXISTS a b => :1`,
	"a token may be alone in its slot": `
		RESOLVE c late 1 => *1 aborted
		MULTI TOKEN c late; INCR a => -ABORTED RESOLVE has settled this token as aborted; the write did not run
		ONCE first MSETNX b 1 a 1 => :1
		ONCE first MSETNX b 1 a 1 => :1
		RESOLVE b first 1 => *2 committed :1
		MSETNX c 2 a 2 => :0
		DEL a b c => :2`,
	"a watch guards other slots": `
		WATCH a
		MULTI SET b 1 => *1 +OK
		WATCH a
		SET a 1
		MULTI SET b 2 => *-1
		GET b => 1`,
	"a script has a token in a later key's slot": `
		EVAL redis.call('TOKEN',KEYS[2],'t');return(redis.call('INCRBY',KEYS[1],redis.call('INCR',KEYS[2]))) 2 a b => :1
		EVAL redis.call('TOKEN',KEYS[2],'t');return(redis.call('INCRBY',KEYS[1],redis.call('INCR',KEYS[2]))) 2 a b => :1
		RESOLVE b t 1 => *2 committed :1`,
	"a script accesses further keys in each slot of KEYS": `
		MSET a {b}next {b}next {a}last
		EVAL return(redis.call('INCR',redis.call('GET',redis.call('GET',KEYS[1])))) 2 a b => :1
		GET {a}last => 1
		EVAL redis.call('INCR','{a}last');redis.call('GET','c') 2 a b => -ERR script accessed the key 'c', which is not in the hash slot of KEYS; it had no effect
		GET {a}last => 1`,
	"a key with refunds stays in its slot": `
		MULTI SET a held PX 1000; ONEXPIRE a {a}free 1
		RENAME a b => -ERR the source key has refunds, whose counters would be in another hash slot than the destination key
		MULTI SET b 1; ONEXPIRE b a 1 => -CROSSSLOT Keys in request don't hash to the same slot`,
}

func TestProgramsOverSeveralSlots(t *testing.T) {
	for _, partitionCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("partitions=", partitionCount), func(t *testing.T) {
			runScriptsOn(t, func(t testing.TB) *database { return newPartitionedDatabase(t, partitionCount) }, multiSlotScripts)
		})
	}
}

func TestProgramsOverSeveralSlotsWithVerdicts(t *testing.T) {
	runScriptsOn(t, newVerdictDatabase, multiSlotScripts)
}

func TestRepliesOverSeveralSlotsMatchRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	redis := startRedis(t)
	compareFamily := func(family string, templates []string) {
		for _, partitionCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/partitions=%d", family, partitionCount), func(t *testing.T) {
				redis.t = t
				redis.runLine("FLUSHALL")
				both, random := protocolComparison{redis, newPartitionedDatabase(t, partitionCount), resp.RESP2}, newGenerator(uint64(partitionCount), 4)
				random.hasSeveralSlots = true
				both.compareSequence(random, templates)
				for range 300 {
					both.compareTransaction(random.generateTransaction(templates))
					both.compareContents(random.pickKey())
				}
				both.compareCommand(commandtest.SplitArguments("DBSIZE"))
				testutil.RequireNoError(t, commandtest.VerifyCollections(both.database.state))
			})
		}
	}
	for family, templates := range templatesByFamily {
		compareFamily(family, templates)
	}
	compareFamily("strings", []string{
		"MGET key key key", "EXISTS key key", "SET key member", "MSET key value key number", "MSETNX key value key value", "MSETEX 2 key value key value XX",
		"DEL key key", "UNLINK key key key", "RENAME key key", "RENAMENX key key", "APPEND key member", "SETRANGE key 5000 value", "INCRBY key number", "STRLEN key",
	})
}

func TestStreamRepliesOverSeveralSlotsMatchRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	both, random := protocolComparison{startRedis(t), newPartitionedDatabase(t, 3), resp.RESP2}, newGenerator(1, 3)
	random.hasSeveralSlots = true
	for range 1500 {
		arguments := random.generateCommand(append([]string{"RENAME key key"}, streamTemplates...))
		both.compareStreamCommand(arguments, nil)
		both.compareStreamCommand(commandtest.SplitArguments("XINFO STREAM "+random.pickKey()+" FULL COUNT 0"), arguments)
	}
	both.database.verifyPages()
}

func TestEachEventOfATransactionIsPublishedOnce(t *testing.T) {
	d := newPartitionedDatabase(t, 3)
	var actual []string
	for _, event := range d.collectEvents(func() { d.runScript("MULTI SET a 1; PUBLISH news sold; EVAL redis.call('INCR','{b}count') 1 b") }) {
		if event.Class != feed.ClassNew {
			actual = append(actual, fmt.Sprintf("%s %s", event.Subject, event.Payload))
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, []string{"a set", "news sold", "{b}count incrby"}) {
		t.Errorf("events %q, expected one for each command", actual)
	}
}

// compareTransaction omits the commands that cannot be queued, or whose reply has no defined order.
func (c protocolComparison) compareTransaction(commands [][][]byte) {
	commands = slices.DeleteFunc(commands, func(arguments [][]byte) bool {
		return command.CheckQueued(arguments) != nil || slices.Contains(unorderedCommands, strings.ToUpper(string(arguments[0])))
	})
	c.redis.runLine("MULTI")
	for _, arguments := range commands {
		c.redis.runCommand(arguments)
	}
	c.requireEqual(append(commandtest.SplitArguments("MULTI"), slices.Concat(commands...)...), c.database.runTransaction(commands), c.redis.runLine("EXEC"))
}

// newLargeCollectionDatabase has the list a and the sorted set b with 50,000 members each, a long stream, and the string c of 1 MiB.
func newLargeCollectionDatabase(t testing.TB) *database {
	d := newPartitionedDatabase(t, 3)
	push, add := commandtest.SplitArguments("RPUSH a"), commandtest.SplitArguments("ZADD b")
	for number := range 50_000 {
		member := fmt.Append(nil, "member-", number)
		push, add = append(push, member), append(add, fmt.Append(nil, number), member)
	}
	for range 20 {
		d.runScript("MULTI " + strings.Repeat("XADD {b}log * seat 12;", 1000))
	}
	d.runCommand(push)
	d.runCommand(add)
	d.runScript("SETRANGE c 1048000 x")
	return d
}

func TestInputsHaveOnlyTheRowsThatAreRead(t *testing.T) {
	d := newLargeCollectionDatabase(t)
	for _, test := range []struct {
		line                              string
		expectedRoundCount, maxInputBytes int
	}{
		{"MULTI INCR {a}count; INCR {b}count; INCR {c}count => *3 :1 :1 :1", 1, 128},
		{"MULTI RPUSH a last; ZADD b 7.5 added; STRLEN c => *3 :50001 :1 :1048001", 1, 32 << 10},
		{"MULTI APPEND c y; EXPIRE c 100; INCR {a}count => *3 :1048002 :1 :2", 1, 128},
		{"MULTI GETRANGE c -2 -1; INCR {a}count => *2 xy :3", 1, 1<<20 + 128},
		{"LMOVE a {b}started LEFT RIGHT => member-0", 1, 16 << 10},
		{"EVAL return(redis.call('ZREM',KEYS[2],redis.call('LPOP',KEYS[1]))) 2 a b => :1", 3, 32 << 10},
		{"MULTI XADD {b}log 3000000000000-1 seat 13; INCR {a}count => *2 3000000000000-1 :4", 1, 16 << 10},
		{"RENAME a {c}list => +OK", 1, 1 << 20},
		{"RENAME {c}list a => +OK", 1, 1 << 20},
		{"MULTI LINDEX a 30000; DEL b c => *2 member-30002 :2", 1, 16 << 10},
	} {
		d.runScript(test.line)
		t.Logf("%d rounds, %d bytes: %s", d.roundCount, d.inputBytes, test.line)
		if d.roundCount != test.expectedRoundCount || d.inputBytes > test.maxInputBytes {
			t.Errorf("%s: %d rounds and %d bytes of inputs, expected %d and at most %d", test.line, d.roundCount, d.inputBytes, test.expectedRoundCount, test.maxInputBytes)
		}
	}
	testutil.RequireNoError(t, commandtest.VerifyCollections(d.state))
}

func TestTransactionPastAnInputLimitHasNoEffect(t *testing.T) {
	d := newPartitionedDatabase(t, 3)
	oversized := "MULTI INCR b"
	for index := range 9 {
		d.runScript(fmt.Sprintf("SETRANGE {a}long%d 1048000 x", index))
		oversized += fmt.Sprintf("; GETRANGE {a}long%d 0 0", index)
	}
	for index := range 40 {
		d.runScript(fmt.Sprintf("MSET {a}%d {b}%d {b}%d {a}%d", index, index, index, index+1))
	}
	const followReferences = "EVAL local\tkey=KEYS[1];redis.call('INCR',KEYS[2]);for\t_=1,ARGV[1]+0\tdo\tkey=redis.call('GET',key)end;return(key) 2 {a}0 b "
	runFollow := func(count string) string {
		var arguments [][]byte
		for word := range strings.SplitSeq(followReferences+count, " ") {
			arguments = append(arguments, []byte(word))
		}
		return formatReply(d.runCommand(arguments))
	}
	before := d.state.Clone()
	for _, reply := range []string{d.runLine(oversized), runFollow("60")} {
		if !strings.HasPrefix(reply, "-ERR transaction across partitions exceeds the limit") {
			t.Errorf("reply %.100q, expected the error of a limit", reply)
		}
	}
	requireEqualStates(t, d.state, before)
	if reply := runFollow("30"); reply != "{a}15" {
		t.Errorf("reply %q below the limit, expected {a}15", reply)
	}
}

func TestParticipantsSelectTheSameRandomMember(t *testing.T) {
	d := newPartitionedDatabase(t, 3)
	d.runScript("SADD a 1 2 3 4 5 6 7 8 9 10 11 12")
	for range 6 {
		d.runScript("EVAL return(redis.call('SADD',KEYS[2],redis.call('SPOP',KEYS[1]))) 2 a b => :1")
	}
	d.runScript("SUNIONSTORE c a b => :12")
}

func TestParticipantsUseOneInterval(t *testing.T) {
	d := newPartitionedDatabase(t, 3)
	operation, err := command.Compile(commandtest.SplitArguments("MSETEX 2 a 1 b 1 PX 1000"), d.options)
	testutil.RequireNoError(t, err)
	d.above = d.parseDuration("1h")
	pieces := d.buildPieces(operation)
	d.above = 0
	closedPieces := d.buildPieces(operation)
	d.exchangeInputs([]command.Operation{pieces[0], closedPieces[1]})
	d.runScript("advance 1001ms\nEXISTS a b => :0")
}

func TestPieceExposesOnlyItsOwnKeys(t *testing.T) {
	d := newPartitionedDatabase(t, 3)
	d.runScript("MULTI SET a 1 PX 10; ONEXPIRE a {a}free 1; SET b 1 PX 10; ONEXPIRE b {b}free 1\nadvance 1s")
	operation, err := commandtest.CompileTransaction(nil, splitTransaction("TOKEN a t; MSET a 1 b 2; LMOVE {a}list {b}list LEFT LEFT"), d.options)
	testutil.RequireNoError(t, err)
	pieces := d.buildPieces(operation)
	payload := pieces[0].Payload
	if slots := command.ListSlots(payload); !slices.Equal(slots, []uint16{slotmap.GetSlot([]byte("b"))}) {
		t.Errorf("slots %v, expected only that of b", slots)
	}
	if keys := command.DryRunWrite(d.state, d.now, payload).UndeclaredKeys; !slices.Equal(keys, []order.KeyHash{order.HashKey([]byte("{b}free"))}) {
		t.Errorf("undeclared keys %v, expected only {b}free", keys)
	}
	if _, _, err := command.Execute(d.state, order.Position{}, pieces[0].Keys, payload, true); err == nil {
		t.Error("Execute ran a piece without its inputs")
	}
}

func FuzzExecutePiece(f *testing.F) {
	d := newPartitionedDatabase(f, 2)
	d.runScript("MSET {a}free 5 {c}wallet 100")
	for _, line := range []string{strings.TrimPrefix(cartTransaction, "MULTI "), "RENAME {a}free b", "EVAL return(redis.call('GET','{b}x')) 2 a b"} {
		operation, err := commandtest.CompileTransaction(nil, splitTransaction(line), d.options)
		testutil.RequireNoError(f, err)
		pieces := d.buildPieces(operation)
		other, err := command.ExecutePiece(d.state, order.Position{}, pieces[1].Keys, pieces[1].Payload, make([][]byte, 2), true)
		testutil.RequireNoError(f, err)
		f.Add(pieces[0].Payload, other.Input)
	}
	f.Fuzz(func(t *testing.T, payload, otherInput []byte) {
		state := d.state.Clone()
		command.DryRunWrite(state, startTime, payload)
		command.LoadPages(state, payload)
		var declared []order.KeyHash
		command.VisitKeys(payload, func(key []byte) { declared = append(declared, order.HashKey(key)) })
		if result, err := command.ExecutePiece(state, order.Position{}, declared, payload, [][]byte{nil, otherInput}, true); err == nil && !result.HasEffect {
			requireEqualStates(t, state, d.state)
		}
	})
}

// BenchmarkCartPiece measures the two calls of one participant, and BenchmarkCartPiece/whole the same cart as one proposal.
func BenchmarkCartPiece(b *testing.B) {
	d := newPartitionedDatabase(b, 3)
	d.runScript("MSET {a}free 5 {c}wallet 100")
	operation, state := compileLine(b, cartTransaction), unchangingState{d.state}
	pieces, inputs := d.buildPieces(operation), make([][]byte, 3)
	executePiece := func(index int, inputs [][]byte) order.PieceResult {
		result, err := command.ExecutePiece(state, order.Position{}, pieces[index].Keys, pieces[index].Payload, inputs, false)
		if err != nil {
			b.Fatal(err)
		}
		return result
	}
	for index := range inputs {
		inputs[index] = executePiece(index, make([][]byte, 3)).Input
	}
	b.Run("piece", func(b *testing.B) {
		for noInputs := make([][]byte, 3); b.Loop(); {
			if executePiece(2, noInputs); !executePiece(2, inputs).HasEffect {
				b.Fatal("the piece had no effect")
			}
		}
	})
	b.Run("whole", func(b *testing.B) {
		for payload, _ := command.AddTimeBounds(formats.MaxCluster, d.getInterval(), operation.Payload); b.Loop(); {
			commandtest.ApplyPayload(state, order.Position{}, operation.Keys, payload)
		}
	})
}

type unchangingState struct{ *commandtest.State }

func (unchangingState) Set(_, _ []byte) {}
