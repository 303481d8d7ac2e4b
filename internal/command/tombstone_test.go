package command_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// endedSaleScript removes a counter before a hold that refunds it and has an earlier deadline.
const endedSaleScript = holdScript + `
	PEXPIRE {e}stock 6000
	advance 1m
	GET {e}stock => nil`

// partialExpiryScript removes one of two keys with one deadline. Later lines have a lower end before that deadline.
const partialExpiryScript = `
	MSETEX 2 {e}1 ann {e}2 ann PX 1000
	advance 1001ms
	GET {e}2 => nil
	below 500ms`

func TestRefundDoesNotOutliveItsCounter(t *testing.T) {
	runScriptsOn(t, newUnboundDatabase, map[string]string{
		"the counter stays absent": endedSaleScript + `
			sweep
			DBSIZE => :0`,
		"the deadlines are equal": holdScript + `
			PEXPIRE {e}stock 5000
			advance 1m
			GET {e}stock => nil
			sweep
			DBSIZE => :0`,
		"a new counter of that name gets nothing": endedSaleScript + `
			MULTI SET {e}stock 1 EX 60; PERSIST {e}stock; DEL {e}stock; SET {e}stock 100
			sweep
			GET {e}stock => 100`,
		"the tombstone stays while the hold does": endedSaleScript + `
			tombstones
			MGET {e}hold {e}stock => *2 nil nil`,
		"the tombstone stays while the hold may be settled before it": `
			SET {e}stock 10 PX 6000
			above 2h
			MULTI SET {e}hold 1 PX 5000; ONEXPIRE {e}hold {e}stock 4
			above 0s
			advance 1m
			sweep
			settle
			sweep
			DBSIZE => :0`,
		"the tombstone of a read stays while the hold may be settled before it": `
			SET {e}stock 10 PX 6000
			above 2h
			MULTI SET {e}hold 1 PX 5000; ONEXPIRE {e}hold {e}stock 4
			above 0s
			advance 1m
			GET {e}stock => nil
			sweep
			settle
			sweep
			DBSIZE => :0`,
		"a refund that applies at once reaches the new counter": holdScript + `
			PEXPIRE {e}stock 1000
			advance 1001ms
			SET {e}stock 100
			below 500ms
			EXPIRE {e}hold 0
			GET {e}stock => 104`,
	})
}

func TestKeysWithOneDeadlineExpireTogether(t *testing.T) {
	for _, line := range []string{
		"MULTI PERSIST {e}1; PERSIST {e}2 => *2 :0 :0",
		"DEL {e}1 {e}2 => :0",
		"EXISTS {e}1 {e}2 => :0",
		"STALEGET {e}1 {e}2 => *2 nil nil",
		"MGET {e}1 {e}2 => *2 nil nil\nGET {e}1 => nil",
		"SET {e}2 bob\nMGET {e}1 {e}2 => *2 nil bob",
	} {
		newDatabase(t).runScript(partialExpiryScript + "\n" + line)
	}
}

func TestWriteWithAnOldTimeBoundsSetsDeadlinesAfterATombstone(t *testing.T) {
	newUnboundDatabase(t).runScript(`
		SET {e}stock 10 PX 1000
		advance 1001ms
		GET {e}stock => nil
		advance -500ms
		MULTI DECR {e}stock; SET {e}hold 1 PX 10; ONEXPIRE {e}hold {e}stock 1 => *3 :-1 +OK +OK
		advance 1s
		sweep
		GET {e}stock => 0`)
}

func TestTombstoneOfWrongClocksIsClearedAfterTheirRepair(t *testing.T) {
	newUnboundDatabase(t).runScript(`
		advance 2h
		SET {e}stock 10 PX 1000
		advance 2s
		GET {e}stock => nil
		advance -2h
		sweep` + holdScript + `
		MGET {e}hold {e}stock => *2 1 10
		advance 6s
		sweep
		GET {e}stock => 14`)
}

func TestOutdatedUpperEndOfAScanClearsNoTombstone(t *testing.T) {
	database := newUnboundDatabase(t)
	database.runScript(endedSaleScript)
	database.proposeOperation(command.CollectFutureTombstones(database.state, startTime, 10)[0])
	database.runScript("sweep \n DBSIZE => :0")
}

func TestDelayedSweepKeepsANewerTombstone(t *testing.T) {
	database := newUnboundDatabase(t)
	database.runScript("SET {e}stock 1 PX 1 \n advance 1m \n GET {e}stock => nil")
	delayed := command.CollectTombstones(database.state, database.state, database.now, 10)
	database.runScript(endedSaleScript)
	database.proposeOperation(delayed[0])
	database.runScript("sweep \n DBSIZE => :0")
}

func TestTombstonesStayWhileTheirSlotIsLoaded(t *testing.T) {
	slot := slotmap.GetSlot([]byte("e"))
	for name, startLoad := range map[string]func(*database){
		"restore": func(d *database) {
			d.writeRows([]rowformat.Row{rowformat.NewSweepPauseRow(slot, time.Duration(d.now.Add(time.Minute)).Milliseconds())}, command.RowOptions{}, ":0")
		},
		"handover": func(d *database) {
			d.proposeOperation(command.CompileSlotMigrationStep(command.SlotMigrationStep{Slots: slotmap.Table{{First: slot, Last: slot, Version: 2}}, Attempt: 1}, nil))
		},
	} {
		database := newDatabase(t)
		database.runScript("SET {e}stock 1 PX 1 \n advance 1m \n GET {e}stock => nil")
		startLoad(database)
		if operations := command.CollectTombstones(database.state, database.state, database.now, 10); len(operations) != 0 {
			t.Errorf("%s: %d proposals clear tombstones; expected none", name, len(operations))
		}
	}
}

// modelKey is a key of an expiryModel. A deadline counts seconds from startTime, and is zero if there is none.
type modelKey struct {
	isPresent       bool
	value, deadline int
	refunds         map[int]int // amounts, by the index of the counter
}

// expiryModel has the keys of one slot.
type expiryModel []modelKey

// initialModelValue exceeds any sum of refunds, so a value shows whether its key has expired.
const initialModelValue, maxModelDeadline = 1_000_000, 8

func generateExpiryModel(random *rand.Rand, d *database) expiryModel {
	model := make(expiryModel, 2+random.IntN(70))
	for index := range model {
		key := modelKey{true, initialModelValue, random.IntN(maxModelDeadline + 1), map[int]int{}}
		d.runScript(fmt.Sprintf("SET {e}%d %d", index, key.value))
		if key.deadline > 0 {
			d.runScript(fmt.Sprintf("EXPIRE {e}%d %d", index, key.deadline))
		}
		for range random.IntN(4) {
			if counter := random.IntN(1 + random.IntN(len(model))); counter != index {
				key.refunds[counter] = 1 + random.IntN(99)
				d.runScript(fmt.Sprintf("ONEXPIRE {e}%d {e}%d %d", index, counter, key.refunds[counter]))
			}
		}
		model[index] = key
	}
	return model
}

// expireInOrder returns the values after each key has expired exactly at its deadline.
func (m expiryModel) expireInOrder(areRefundsUnbound bool) (values []string) {
	keys := slices.Clone(m)
	for deadline := 1; deadline <= maxModelDeadline; deadline++ {
		for _, key := range m {
			for counter, amount := range key.refunds {
				if key.deadline == deadline && (areRefundsUnbound || keys[counter].isPresent) {
					keys[counter].isPresent, keys[counter].value = true, keys[counter].value+amount
				}
			}
		}
		for index, key := range m {
			if key.deadline == deadline {
				keys[index] = modelKey{}
			}
		}
	}
	for _, key := range keys {
		values = append(values, map[bool]string{true: strconv.Itoa(key.value), false: "nil"}[key.isPresent])
	}
	return values
}

// checkRandomRead fails if one read finds a key expired, and another live whose deadline is not later.
func (m expiryModel) checkRandomRead(random *rand.Rand, d *database) {
	line, indexes := []string{"MGET", "STALEGET", "MULTI MGET"}[random.IntN(3)], random.Perm(len(m))[:1+random.IntN(min(len(m), 6))]
	for _, index := range indexes {
		line += fmt.Sprintf(" {e}%d", index)
	}
	reply := strings.Fields(d.runLine(line))
	latestExpired, earliestLive := 0, maxModelDeadline+1
	for position, word := range reply[len(reply)-len(indexes):] {
		deadline := m[indexes[position]].deadline
		if value, _ := strconv.Atoi(word); value < initialModelValue {
			latestExpired = max(latestExpired, deadline)
		} else if deadline > 0 {
			earliestLive = min(earliestLive, deadline)
		}
	}
	if earliestLive <= latestExpired {
		d.t.Fatalf("%s replied %v: deadline %d has passed, but not deadline %d", line, reply, latestExpired, earliestLive)
	}
}

// replaceState continues with a new State that has the rows of scanner.
func (d *database) replaceState(scanner rowformat.RowScanner, mode command.RowMode) {
	d.state = commandtest.NewState()
	rowformat.ScanRows(scanner, 0, slotmap.SlotCount-1, func(row rowformat.Row) bool {
		if mode == command.RowModeCopy || !row.IsTransient() {
			d.writeRows([]rowformat.Row{row}, command.RowOptions{Mode: mode}, ":0")
		}
		return true
	})
}

func TestResultOfExpiryIsIndependentOfTheOrderOfRemovals(t *testing.T) {
	for seed := range uint64(600) {
		random, database := rand.New(rand.NewPCG(seed/2, 0)), newDatabase(t)
		database.storesUnboundRefunds = seed%2 == 0
		model := generateExpiryModel(random, database)
		var pendingSweeps []command.Operation
		for range 60 {
			database.now = database.now.Add(time.Duration(random.IntN(600)) * time.Millisecond)
			database.below = time.Duration(random.IntN(2)*random.IntN(5000)) * time.Millisecond
			switch action := random.IntN(20); {
			case action < 2:
				pendingSweeps = append(pendingSweeps, command.CollectExpired(database.state, database.state, database.now, 1+random.IntN(len(model)))...)
			case action < 5:
				pendingSweeps = append(pendingSweeps, command.CollectTombstones(database.state, database.state, database.now, 1000)...)
			case action < 10 && len(pendingSweeps) > 0:
				database.proposeOperation(pendingSweeps[random.IntN(len(pendingSweeps))])
			case action == 10:
				database.replaceState(database.state, command.RowModeCopy)
			default:
				model.checkRandomRead(random, database)
			}
			if random.IntN(40) == 0 {
				database.replaceState(command.ApplyTombstones(database.state, 0, false), command.RowModeInsert)
				break
			}
		}
		database.runScript("below 0s \n advance 1m \n sweep")
		for index, expected := range model.expireInOrder(database.storesUnboundRefunds) {
			if actual := database.runLine(fmt.Sprintf("GET {e}%d", index)); actual != expected {
				t.Fatalf("seed %d: key %d is %s; expected %s", seed, index, actual, expected)
			}
		}
		if rowCount := len(database.state.Rows); rowCount != int(database.state.KeyCount) {
			t.Fatalf("seed %d: %d rows remain for %d keys", seed, rowCount, database.state.KeyCount)
		}
	}
}

func TestPayloadOfTheSecondReleaseLeavesNoTombstone(t *testing.T) {
	database := newDatabase(t)
	database.hasLegacyTimeBounds = true
	database.runScript(endedSaleScript + "\nGET {e}hold => nil \n GET {e}stock => 4")
	if rowCount := len(database.state.Rows); rowCount != 1 {
		t.Errorf("%d rows remain; expected only the counter, as at a replica that executed the log before the upgrade", rowCount)
	}
}
