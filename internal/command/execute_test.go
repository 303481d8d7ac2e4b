package command_test

import (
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

var onetripTemplates = slices.Concat(sharedTemplates, slices.Repeat([]string{
	"SET key 1 PX 300", "PEXPIRE key 700", "ONEXPIRE key key 2", "ONEXPIRE key key number", "DELIFEQ key value", "STALEGET key key",
	"ONCE value INCR key", "RESOLVE key value 0", "TOKEN key value", "CHECK key GE 0", "CHECK key ABSENT",
}, 5))

// generateHistory runs random commands, with sweeps and with a time that sometimes steps back.
// guardedState checks each execution.
func generateHistory(t *testing.T, seed uint64) *database {
	random, database := newGenerator(seed, 8), newDatabase(t)
	database.options.TokenRetention = 2 * time.Second
	for range 1000 {
		database.now = database.now.Add(time.Duration(random.IntN(40)-5) * time.Millisecond)
		switch random.IntN(20) {
		case 0:
			database.sweepExpired()
		case 1:
			database.watchKey([]byte(random.pickKey()))
		case 2, 3, 4, 5:
			database.runTransaction(random.generateTransaction(onetripTemplates))
		default:
			database.runCommand(random.generateCommand(onetripTemplates))
		}
	}
	return database
}

func TestDisjointProposalsCommute(t *testing.T) {
	retryCount, swapCount := 0, 0
	for seed := range uint64(50) {
		origin, random := generateHistory(t, seed), newGenerator(seed, 1)
		history := slices.Clone(origin.history)
		for range 20 * len(history) {
			pair := history[random.IntN(len(history)-1):][:2]
			isGlobal := slices.Contains(slices.Concat(pair[0].keys, pair[1].keys), order.GlobalKey) // Each proposal has its own epoch.
			if !isGlobal && !slices.ContainsFunc(pair[0].keys, func(key order.KeyHash) bool { return slices.Contains(pair[1].keys, key) }) {
				slices.Reverse(pair)
				swapCount++
			}
		}
		replica := commandtest.NewState()
		for _, proposal := range history {
			needsReply := random.IntN(2) == 0
			reply, undeclared, _ := command.Execute(replica, proposal.position, proposal.keys, proposal.payload, needsReply)
			if undeclared != nil || needsReply && string(reply) != proposal.reply {
				t.Fatalf("seed %d: reply %q and undeclared keys %v, expected %q", seed, reply, undeclared, proposal.reply)
			}
		}
		requireEqualStates(t, replica, origin.state)
		retryCount += origin.retryCount
	}
	if retryCount == 0 || swapCount == 0 {
		t.Fatalf("%d retries and %d swaps, expected some of each", retryCount, swapCount)
	}
}

func TestNoRowOutlivesItsKey(t *testing.T) {
	for seed := range uint64(20) {
		database := generateHistory(t, seed)
		database.watches = nil
		database.runScript("DEL" + repeatFormat(" {t}%d", 8) + "\nadvance 2h\nsweep\nsweep\nDBSIZE => :0")
		rowformat.OmitDroppedTokens(database.state).Scan(nil, []byte{0xff}, func(storageKey, _ []byte) bool {
			if storageKey[0] != 'b' {
				t.Fatalf("seed %d: row %q remains", seed, storageKey)
			}
			return true
		})
	}
}

func TestReadMatchesExecute(t *testing.T) {
	for seed := range uint64(20) {
		database, random := generateHistory(t, seed), newGenerator(seed, 8)
		for _, template := range sharedTemplates[:9] {
			operation, err := command.Compile(random.expandTemplate(template), command.Options{})
			testutil.RequireNoError(t, err)
			before := database.state.Clone()
			reply, ok := command.Read(database.state, formats.MaxCluster, order.NewInstant(database.now), operation.Payload)
			requireEqualStates(t, database.state, before)
			if executed := database.proposeOperation(operation); operation.Kind != command.KindRead || ok && executed != string(reply) {
				t.Fatalf("seed %d, %s: kind %d, Read gave %q, Execute gave %q", seed, template, operation.Kind, reply, executed)
			}
		}
	}
}

func TestVisitStorageKeysNamesEachGet(t *testing.T) {
	for _, line := range []string{
		"SET a 1", "INCREX a BYINT -1 LBOUND 0", "MGET a b", "ONCE t INCR a", "RESOLVE a t 1", "MULTI TOKEN a t; CHECK a ABSENT; SET {a}b 1",
	} {
		operation := compileLine(t, line)
		var visited []string
		command.VisitStorageKeys(operation.Payload, func(storageKey []byte) { visited = append(visited, string(storageKey)) })
		state := &guardedState{State: commandtest.NewState(), t: t, declared: operation.Keys}
		commandtest.ApplyPayload(state, order.Position{Epoch: 1, Timestamp: startTime}, operation.Keys, operation.Payload)
		slices.Sort(visited)
		if slices.Sort(state.fetched); !slices.Equal(visited, state.fetched) {
			t.Errorf("%s: visited %q, but Execute got %q", line, visited, state.fetched)
		}
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	database := newDatabase(t)
	database.runScript("SET a 1")
	for _, value := range database.state.Rows {
		value[0] += 7 << 4
	}
	before := database.state.Clone()
	database.runScript("SET a 2 => -ERR malformed encoding: record has format version 8; this binary reads version 7")
	operation := compileLine(t, "SET b 1")
	operation.Payload[0] = 15 << 4
	if _, _, err := command.Execute(database.state, order.Position{}, operation.Keys, operation.Payload, true); err == nil ||
		!strings.Contains(err.Error(), "payload has format version 15") {
		t.Errorf("error %v, expected one that names the version", err)
	}
	requireEqualStates(t, database.state, before)
}
