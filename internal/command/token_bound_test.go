package command_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// generateBoundHistory executes short-lived tokens and bounds in position order. Time bounds are up to 8 s out of order,
// sometimes jump past the margin of an expired record, and timestamps step back between epochs.
func generateBoundHistory(t *testing.T, random *rand.Rand) *database {
	d, position := newDatabase(t), order.Position{Epoch: 1, Timestamp: startTime}
	d.options.TokenRetention = time.Second
	for index := range 400 {
		position.Timestamp = position.Timestamp.Add(time.Duration(1+random.IntN(4)) * order.GlobalDelay / 10)
		if random.IntN(100) == 0 {
			position = order.Position{Epoch: position.Epoch + 1, Timestamp: startTime}
		}
		d.now = startTime.Add(time.Duration(250*index+index/40*60_000-random.IntN(8000)) * time.Millisecond)
		operation, isDue := d.compileTokenBound()
		if !isDue || random.IntN(4) > 0 {
			line := fmt.Sprintf([]string{"ONCE t INCR key%d", "RESOLVE key%d t 0"}[random.IntN(2)], random.IntN(12))
			var err error
			operation, err = command.Compile(commandtest.SplitArguments(line), d.options)
			testutil.RequireNoError(t, err)
		}
		payload, _ := command.AddTimeBounds(formats.MaxCluster, d.getInterval(), operation.Payload)
		reply, _, _ := command.Execute(d.state, position, operation.Keys, payload, true)
		d.history = append(d.history, proposal{position, operation.Keys, payload, string(reply)})
	}
	return d
}

// mustPrecede restates the order that every replica keeps, for a proposal and one at a later position.
func mustPrecede(earlier, later proposal) bool {
	isDelayed := earlier.position.Epoch < later.position.Epoch || later.position.Timestamp.Sub(earlier.position.Timestamp) > order.GlobalDelay
	return slices.Contains(later.keys, order.GlobalKey) || isDelayed && slices.Contains(earlier.keys, order.GlobalKey) ||
		slices.ContainsFunc(earlier.keys, func(key order.KeyHash) bool { return slices.Contains(later.keys, key) })
}

func TestTokenBoundGivesOneResultInEveryAllowedOrder(t *testing.T) {
	overtakenCount, discardedCount := 0, 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		origin := generateBoundHistory(t, random)
		history := slices.Clone(origin.history)
		for range 50 * len(history) {
			if pair := history[random.IntN(len(history)-1):][:2]; pair[1].position.IsBefore(pair[0].position) || !mustPrecede(pair[0], pair[1]) {
				slices.Reverse(pair)
			}
		}
		replica := commandtest.NewState()
		for index, p := range history {
			if reply, _, _ := command.Execute(replica, p.position, p.keys, p.payload, true); string(reply) != p.reply {
				t.Fatalf("seed %d: reply %q at %v, expected %q", seed, reply, p.position, p.reply)
			}
			if slices.Contains(p.keys, order.GlobalKey) {
				discardedCount += discardDroppedTokens(replica) // as early as a store may; the origin never does
				if p.position.IsBefore(history[index-1].position) {
					overtakenCount++
				}
			}
		}
		discardDroppedTokens(replica)
		discardDroppedTokens(origin.state)
		requireEqualStates(t, replica, origin.state)
	}
	if overtakenCount == 0 || discardedCount == 0 {
		t.Fatalf("%d overtaken bounds and %d discarded tokens, expected some of each", overtakenCount, discardedCount)
	}
}

func TestStoreKeepsATokenUntilItsBoundHolds(t *testing.T) {
	d := newDatabase(t)
	d.runScript("ONCE t INCR a\nadvance 2h")
	raise, _ := d.compileTokenBound()
	commandtest.ApplyPayload(d.state, order.Position{Epoch: 1, Timestamp: d.now}, raise.Keys, raise.Payload)
	if discardDroppedTokens(d.state) != 0 {
		t.Fatal("the token was discarded, although proposals within order.GlobalDelay must find it")
	}
	if d.runScript("advance 2s\nsweep"); discardDroppedTokens(d.state) != 1 {
		t.Fatal("the token was not discarded after the second bound")
	}
}

func discardDroppedTokens(state *commandtest.State) (discardedCount int) {
	bound := rowformat.DecodeDroppedBound(state.Rows[rowformat.TokenBoundKey])
	for storageKey, value := range state.Rows {
		if storageKey[0] == rowformat.RowCompactToken && bound.Covers(rowformat.DecodeTokenLifetime(value)) {
			delete(state.Rows, storageKey)
			discardedCount++
		}
	}
	return discardedCount
}

func TestBoundKeepsATokenAboveItsHorizonUnderClusterVersion1(t *testing.T) {
	setClusterVersion(t, 1)
	TestBoundKeepsATokenAboveItsHorizon(t)
}

func TestBoundKeepsATokenAboveItsHorizon(t *testing.T) {
	database := newDatabase(t)
	database.runScript("ONCE old INCR a\nadvance 2h")
	operation, _ := database.compileTokenBound()
	database.runScript("retention 1s\nONCE unseen INCR a => :2\nadvance 1m\nretention 1h")
	database.proposeOperation(operation)
	database.runScript("RESOLVE a unseen 60 => *2 committed :2\nONCE old INCR a => :3")
}

func TestRowsOfASlotCarryTheHorizonOfTheBound(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript("retention 1m\nONCE dropped INCR a\nadvance 2m\nsweep\nONCE kept INCR a => :2")
	target.now = source.now
	for rows := range slices.Chunk(source.collectRows(), 256) {
		target.writeRows(rows, command.RowOptions{}, ":0")
	}
	target.runScript(`
		RESOLVE a dropped 120 => *1 forgotten
		RESOLVE a kept 0 => *2 committed :2
		RESOLVE a unused 0 => *1 aborted`)
}

func TestWrittenTokenReplacesTheRowOfEitherKind(t *testing.T) {
	for _, prefixes := range [][2]string{{"legacy ", ""}, {"", "legacy "}} {
		source, target := newDatabase(t), newDatabase(t)
		source.runScript(prefixes[0] + "ONCE t INCRBY a 5")
		target.runScript(prefixes[1] + "ONCE t INCR a")
		target.writeRows(source.collectRows(), command.RowOptions{}, ":0")
		requireEqualStates(t, target.state, source.state)
	}
}

func TestTokenRowWithAnotherHashPrefixIsRefused(t *testing.T) {
	database := newDatabase(t)
	database.runScript("RESOLVE a t 0")
	row := database.collectRows()[0]
	row.StorageKey = append(row.StorageKey, 'x')
	testutil.RequireError(t, row.Validate(), "hash prefix of another token")
}

func TestRepeatGetsTheExactReplyFromACompactRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	fragments := []string{"+OK\r\n", "+OK", "\r\n", "\xff", "\xf0", "\x00", strings.Repeat("x", 238), strings.Repeat("+OK\r\n", 16)}
	for range 500 {
		var value []byte
		for range random.IntN(8) {
			value = append(value, fragments[random.IntN(len(fragments))]...)
		}
		commands := splitTransaction(strings.Repeat("SET {a}b 1;", random.IntN(35)) + "GET a; TOKEN a t; GET a")
		random.Shuffle(len(commands), func(first, second int) { commands[first], commands[second] = commands[second], commands[first] })
		database := newDatabase(t)
		database.runCommand([][]byte{[]byte("SET"), []byte("a"), value})
		if expected, actual := database.runTransaction(commands), database.runTransaction(commands); actual != expected {
			t.Fatalf("the repeat replied %q, expected %q", actual, expected)
		}
	}
	database := newDatabase(t)
	database.runScript("MULTI TOKEN a t" + strings.Repeat("; CHECK a ABSENT", 15))
	if rows := database.collectRows(); len(database.state.Rows) != 1 || len(rows[0].Value) > 28 {
		t.Fatalf("the rows are %q, expected one with a value of at most 28 bytes", database.state.Rows)
	}
}

func TestExpiryOfOtherTokensDoesNotMakeATokenForgotten(t *testing.T) {
	for _, retentionSeconds := range []int{2, 10, 60, 3600} {
		source, target := newDatabase(t), newDatabase(t)
		source.runScript(fmt.Sprintf("retention %ds", retentionSeconds))
		target.options = source.options
		for index := range 2 {
			source.runScript(fmt.Sprintf("ONCE old%d INCR a\nadvance %ds\nsweep\nadvance 2s\nsweep", index, retentionSeconds+1))
			target.now = source.now
			for rows := range slices.Chunk(source.collectRows(), 256) {
				target.writeRows(rows, command.RowOptions{}, ":0")
			}
			for _, database := range []*database{source, target} {
				database.runScript(fmt.Sprintf(`
					sweep
					RESOLVE b fresh%[1]d 0 => *1 aborted
					RESOLVE b aged%[1]d %[2]d => *1 aborted
					RESOLVE a old%[1]d %[2]d => *1 forgotten`, index, retentionSeconds-1))
			}
		}
	}
}

func TestResolveGivesOneReplyWithAndWithoutTheExpiredRecord(t *testing.T) {
	database, discardedCount := newDatabase(t), 0
	database.runScript("retention 1s\nONCE t INCR a\nretention 1h")
	for ageSeconds := 2; ageSeconds <= 40; ageSeconds += 2 {
		resolve := fmt.Sprintf("RESOLVE a t %d => *1 forgotten", ageSeconds)
		database.runScript("advance 2s\nsweep\n" + resolve)
		discardedCount += discardDroppedTokens(database.state)
		database.runScript(resolve)
	}
	if discardedCount != 1 {
		t.Fatalf("%d records were discarded within 40 s, expected 1", discardedCount)
	}
}

// newRepairedDatabase returns a database whose bound was raised while the clocks were a day ahead.
func newRepairedDatabase(t *testing.T) *database {
	database := newDatabase(t)
	database.runScript("advance 22h \n ONCE during INCR other \n advance 2h \n sweep \n advance 2s \n sweep \n advance -24h")
	return database
}

func TestTokenLastsItsRetentionAfterClocksThatWereAheadAreRepaired(t *testing.T) {
	for _, delay := range []string{"0s", "22h30m", "23h30m"} {
		database := newRepairedDatabase(t)
		database.runScript("advance " + delay + "\n ONCE t INCR a => :1 \n advance 59m \n sweep \n advance 2s \n sweep")
		discardDroppedTokens(database.state)
		database.runScript("ONCE t INCR a => :1 \n RESOLVE a t 3550 => *2 committed :1 \n advance 1m \n sweep \n ONCE t INCR a => :2")
	}
}

func TestMovedTokenLastsItsRetentionUnderAFutureBound(t *testing.T) {
	source, target := newDatabase(t), newRepairedDatabase(t)
	const transaction = "MULTI TOKEN a t; SET {a}b 1; INCR a"
	source.runScript(transaction + " => *3 +OK +OK :1")
	target.writeRows(source.collectRows(), command.RowOptions{}, ":0")
	target.runScript("advance 59m \n sweep \n" + transaction + " => *3 +OK +OK :1 \n advance 1m \n sweep \n" + transaction + " => *3 +OK +OK :2")
}

func TestLoggedTokenKeepsItsRowUnderAFutureBound(t *testing.T) {
	for _, version := range []byte{3} {
		database, operation := newRepairedDatabase(t), compileLine(t, "ONCE t INCR a")
		payload, _ := command.AddTimeBounds(formats.MaxCluster, database.getInterval(), operation.Payload)
		payload[0] = version << 4
		if commandtest.ApplyPayload(database.state, order.Position{Epoch: 100}, operation.Keys, payload); rowformat.HasLegacyTokens(database.state) {
			t.Errorf("a payload of version %d stored another row than at a replica that executed it before the upgrade", version)
		}
	}
}

func TestCopiedTokenIsNotReplacedByItsCoveredRecord(t *testing.T) {
	source := newDatabase(t)
	source.runScript("advance 23h \n ONCE t SET a 5 \n advance 1h1s \n sweep \n advance 2s \n sweep \n advance -24h \n ONCE t INCR a => :6")
	for _, target := range []*database{newDatabase(t), newRepairedDatabase(t)} {
		for rows := range slices.Chunk(source.collectRows(), command.MaxWriteKeys) {
			target.writeRows(rows, command.RowOptions{}, ":0")
		}
		target.runScript("ONCE t INCR a => :6 \n RESOLVE a t 1 => *2 committed :6")
	}
}

func TestCopiedTokenStaysExpiredAfterClocksThatWereAheadAreRepaired(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript("advance 23h \n ONCE t SET a 5 \n advance 1h1s \n sweep \n advance 2s \n sweep \n advance -24h")
	for rows := range slices.Chunk(source.collectRows(), command.MaxWriteKeys) {
		target.writeRows(rows, command.RowOptions{}, ":0")
	}
	source.runScript("ONCE t INCR a => :6")
	target.runScript("advance 2h \n sweep \n advance 2s \n sweep")
	target.runScript("ONCE t INCR a => :6")
}

// copyRows writes all rows of source to target, and returns target.
func copyRows(source, target *database) *database {
	for rows := range slices.Chunk(source.collectRows(), command.MaxWriteKeys) {
		target.writeRows(rows, command.RowOptions{}, ":0")
	}
	return target
}

// The target's wall clock is before the deadline of the record, so only the source's bound shows that it has expired.
func TestExpiredTokenStaysExpiredThroughSeveralCopies(t *testing.T) {
	source := newDatabase(t)
	source.runScript("advance 22h \n ONCE t SET a 5 \n advance 1h1s \n sweep \n advance 2s \n sweep")
	for _, target := range []*database{newDatabase(t), newRepairedDatabase(t)} {
		copyRows(copyRows(source, target), newDatabase(t)).runScript("RESOLVE a t 1 => *1 forgotten \n ONCE t INCR a => :6 \n ONCE t INCR a => :6")
		target.runScript("RESOLVE a t 1 => *1 forgotten \n ONCE t INCR a => :6 \n ONCE t INCR a => :6")
	}
}

// The target's bound is ahead, but does not cover the expired record.
func TestCopiedTokenIsNotReplacedByItsMarkedRecord(t *testing.T) {
	source := newDatabase(t)
	source.runScript("advance 48h \n ONCE t SET a 5 \n advance 1h1s \n sweep \n advance 2s \n sweep")
	target := copyRows(source, newRepairedDatabase(t))
	target.runScript("ONCE t INCR a => :6")
	copyRows(target, newDatabase(t)).runScript("ONCE t INCR a => :6 \n RESOLVE a t 1 => *2 committed :6")
}

func TestCopiedTokenIsValidOnlyUntilItsDeadline(t *testing.T) {
	for delay, script := range map[string]string{
		"59m59s": "RESOLVE a t 3599 => *2 committed :1 \n ONCE t INCR a => :1",
		"1h1s":   "retention 2h \n RESOLVE a t 3601 => *1 forgotten \n ONCE t INCR a => :2",
	} {
		// Before cluster version 2, a restore and a slot move judge the deadline themselves.
		for mode, payloadVersion := range map[command.RowMode]uint8{command.RowModeOverwrite: 8, command.RowModeCopy: 8} {
			source, target := newDatabase(t), newDatabase(t)
			source.runScript("ONCE t INCR a => :1")
			target.runScript("above 1m \n advance " + delay)
			target.version = payloadVersion
			target.writeRows(source.collectRows(), command.RowOptions{Mode: mode}, ":0")
			target.version = 0
			target.runScript(script)
		}
	}
}

func TestRestoredTokenSurvivesSweepsBeforeItsDeadline(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript("ONCE t INCR a => :1")
	target.runScript("above 1m \n advance 59m57s")
	target.writeRows(source.collectRows(), command.RowOptions{Mode: command.RowModeOverwrite}, ":0")
	target.runScript("sweep \n advance 2s \n sweep \n RESOLVE a t 3599 => *2 committed :1 \n ONCE t INCR a => :1")
}

// The target's lower end may have jumped since the start of the restore, so only its sweep drops the token.
func TestRestoredTokenPastItsDeadlineEndsAtTheNextSweep(t *testing.T) {
	for _, targetScript := range []string{"advance 1h1s", "ONCE other INCR b \n advance 1h1s \n sweep \n advance 2s \n sweep"} {
		source, target := newDatabase(t), newDatabase(t)
		source.runScript("ONCE t INCR a => :1")
		target.runScript("above 1m \n " + targetScript)
		target.writeRows(source.collectRows(), command.RowOptions{Mode: command.RowModeOverwrite}, ":0")
		target.runScript("retention 2h \n RESOLVE a t 3601 => *2 committed :1 \n ONCE t INCR a => :1")
		target.runScript("sweep \n advance 2s \n sweep \n RESOLVE a t 3601 => *1 forgotten \n ONCE t INCR a => :2")
	}
}

// Both runs end with the same rows. In one of them, the write with token t ran seconds before RESOLVE.
func TestResolveDoesNotAbortATokenThatClocksAheadHaveDropped(t *testing.T) {
	var states []*commandtest.State
	for _, token := range []string{"t", "other"} {
		database := newDatabase(t)
		database.runScript("advance 22h \n ONCE " + token + " INCR a \n advance 2h \n sweep \n advance 2s \n sweep \n advance -24h")
		if discardDroppedTokens(database.state) != 1 {
			t.Fatalf("the record of token %s was not discarded", token)
		}
		database.runScript("RESOLVE a t 3 => *1 forgotten")
		states = append(states, database.state)
	}
	requireEqualStates(t, states[0], states[1])
}
