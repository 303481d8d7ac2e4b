package command_test

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// collectElapsed returns the settlements of a search that watches the present rows for duration. The database's time stands still.
func (d *database) collectElapsed(duration time.Duration) []command.Operation {
	var search command.ElapsedSearch
	search.CollectSettlements(d.state, d.state, func() time.Duration { return 0 }, 1000)
	return search.CollectSettlements(d.state, d.state, func() time.Duration { return duration }, 1000)
}

// collectOutdatedSettlement returns the settlement of a 10 s hold of two seats by a coordinator whose rows are from its
// start. After 3 s the lines of laterScript run, the counter expires, and it is set to 96.
func collectOutdatedSettlement(t *testing.T, transaction, laterScript string) (*database, command.Operation) {
	database := newUnboundDatabase(t)
	database.runScript("SET {s}stock 6 PX 500 \n below 15s \n MULTI MSETEX 2 {s}hold ann {s}seat ann EX 10;" + transaction)
	operations := database.collectElapsed(11 * time.Second)
	if len(operations) != 1 {
		t.Fatalf("the search returned %d settlements; expected 1", len(operations))
	}
	database.runScript("advance 3s \n" + laterScript + "\n below 2s \n MGET {s}hold {s}stock => *2 ann nil \n SET {s}stock 96 \n advance 8s")
	return database, operations[0]
}

func TestOutdatedSettlementDropsNoRefund(t *testing.T) {
	const attachment, read = "ONEXPIRE {s}hold {s}stock 4", "GET {s}hold"
	for expectedRetryCount, scripts := range [][2]string{{attachment, read}, {read, attachment}} {
		database, settlement := collectOutdatedSettlement(t, scripts[0], scripts[1])
		if database.proposeOperation(settlement); database.retryCount != expectedRetryCount {
			t.Errorf("the settlement was retried %d times; expected %d", database.retryCount, expectedRetryCount)
		}
		if operations := database.collectElapsed(11 * time.Second); len(operations) != 0 {
			t.Errorf("the search returned %d settlements that execution would refuse", len(operations))
		}
		database.runScript("MGET {s}hold {s}seat {s}stock => *3 ann ann 96 \n advance 2s \n MGET {s}hold {s}seat {s}stock => *3 nil nil 100")
	}
}

func TestLoggedSettlementReplaysByItsOwnRules(t *testing.T) {
	for _, version := range []byte{3} {
		database, settlement := collectOutdatedSettlement(t, "ONEXPIRE {s}hold {s}stock 4", "GET {s}hold")
		payload, _ := command.AddTimeBounds(formats.MaxCluster, database.getInterval(), settlement.Payload)
		payload[0] = version << 4
		commandtest.ApplyPayload(database.state, order.Position{}, settlement.Keys, payload)
		database.runScript("MGET {s}hold {s}stock => *2 nil 96")
	}
}

func TestSweepRemovesCounterWithRefundsDespiteAnUnsettledHold(t *testing.T) {
	newUnboundDatabase(t).runScript(`MULTI SET {s}quota 6 EX 2; ONEXPIRE {s}quota {s}stock 6
		above 30s
		MULTI SET {s}hold ann EX 1; ONEXPIRE {s}hold {s}quota 4
		advance 3s
		sweep
		GET {s}stock => 6`)
}

// readCounterBeforeSettlement returns a database in which a read has removed a counter that ended after its unsettled hold.
func readCounterBeforeSettlement(t *testing.T) *database {
	database := newDatabase(t)
	database.runScript(`SET {s}stock 6 PX 1100
		above 30s
		MULTI SET {s}hold ann EX 1; ONEXPIRE {s}hold {s}stock 4
		advance 2s
		GET {s}stock => nil`)
	for _, operation := range database.collectElapsed(2 * time.Second) {
		database.proposeOperation(operation)
	}
	return database
}

func TestClosedIntervalOrdersALateHoldBeforeItsCounter(t *testing.T) {
	readCounterBeforeSettlement(t).runScript("advance 20s \n above 0s \n settle \n sweep \n MGET {s}hold {s}stock => *2 nil nil")
}

func TestLateHoldDoesNotRecreateACounterThatAClientSawEnd(t *testing.T) {
	readCounterBeforeSettlement(t).runScript("advance 40s \n sweep \n GET {s}hold => nil \n GET {s}stock => nil")
}

// runUnsettledHold runs two transactions, the second under an open interval. It then sweeps sweepCount times, 2 s apart.
func runUnsettledHold(database *database, sweepCount int, finalCommands, provisionalCommands string) *database {
	database.runScript("MULTI SET {s}stock 6 PX 1100; SET {s}later 0 PX 1200; ONEXPIRE {s}later {s}stock 1;" + finalCommands +
		"\n above 30s \n MULTI SET {s}hold ann EX 1; ONEXPIRE {s}hold {s}stock 4;" + provisionalCommands)
	for range sweepCount {
		database.runScript("advance 2s \n sweep")
		for _, operation := range database.collectElapsed(2 * time.Second) {
			database.proposeOperation(operation)
		}
	}
	return database
}

func TestRefundChainWithAnUnsettledHoldRecreatesNoCounter(t *testing.T) {
	const chain = "SET {s}second 0 PX 1300; ONEXPIRE {s}second {s}later 2; SET {s}third bob PX 1400; ONEXPIRE {s}third {s}second 3"
	runUnsettledHold(newDatabase(t), 2, chain, "").runScript("DBSIZE => :0")
}

func TestUnsettledHoldEndsBeforeALaterHoldThatRefundsItsTransaction(t *testing.T) {
	runUnsettledHold(newDatabase(t), 2, "ONEXPIRE {s}later {s}quota -1; ONEXPIRE {s}later {s}total 1", "SET {s}quota 2 EX 1; ONEXPIRE {s}hold {s}total 4").
		runScript("DBSIZE => :1 \n GET {s}total => 5")
}

// Two runs have the same rows and time bounds, and unbound refunds would need a stock of 1 in one and of 5 in the other.
// Once the sweep has bound them, no refund recreates a counter that clients could read at that time, and none is lost.
func TestIndistinguishableRunsRecreateNoCounterAfterTheBinding(t *testing.T) {
	const finalWrites = "MULTI SET {s}stock 6 PX 1100; SET {s}later 0 PX 1200; ONEXPIRE {s}later {s}stock 1; ONEXPIRE {s}later {s}quota -1"
	const holdWrites = "MULTI SET {s}hold ann EX 1; ONEXPIRE {s}hold {s}stock 4; SET {s}quota 2 EX 1; SET {s}total 0; ONEXPIRE {s}hold {s}total 4"
	var referenceState *commandtest.State
	for _, run := range []struct{ below, above time.Duration }{{0, 30 * time.Second}, {30 * time.Second, 0}} {
		database := newUnboundDatabase(t)
		database.runScript(finalWrites + "\n advance " + run.below.String())
		database.below, database.above, database.bootDelay = run.below, run.above, run.below
		if database.runScript(holdWrites); referenceState == nil {
			referenceState = database.state.Clone()
		}
		requireEqualStates(t, database.state, referenceState)
		database.bindRefunds()
		database.runScript("MGET {s}stock {s}quota => *2 6 2 \n advance 80s \n sweep \n sweep \n MGET {s}stock {s}quota {s}total => *3 nil nil 4")
	}
}

func (d *database) bindRefunds() {
	d.state.Clone().Scan([]byte{rowformat.RowRecord}, []byte{rowformat.RowRecord + 1}, func(storageKey, value []byte) bool {
		if operation, isNeeded := command.CompileRefundBinding(d.state, rowformat.Row{StorageKey: storageKey, Value: value}, d.getInterval().Earliest); isNeeded {
			d.proposeOperation(operation)
		}
		return true
	})
}

// runElapsedSweeps runs script, and then the coordinator's sweeps for duration.
func (d *database) runElapsedSweeps(script string, duration time.Duration) {
	var search command.ElapsedSearch
	d.runScript(script)
	for end := d.now.Add(duration); d.now < end; d.now = d.now.Add(time.Second) {
		d.runCoordinatorSweep(&search)
	}
}

const laterHold = "advance 1ms \n MULTI SET {s}hold ann EX 4; ONEXPIRE {s}hold {s}stock 4"

func TestLaterHoldDoesNotRecreateItsElapsedCounter(t *testing.T) {
	for _, width := range []string{"above 0s", "above 30s", "below 30s"} {
		database := newDatabase(t)
		database.runElapsedSweeps(width+"\n SET {s}stock 6 EX 1 \n"+laterHold, 8*time.Second)
		database.runScript("MGET {s}hold {s}stock => *2 nil nil")
	}
}

// Both ends of the interval date the hold after its counter, but it ends first.
func TestElapsedCounterOutlivesAHoldThatItsNodeDatesEarlier(t *testing.T) {
	database := newUnboundDatabase(t)
	database.runElapsedSweeps(`below 20s
		above 10s
		SET {s}stock 6 PX 1500
		advance 1ms
		below 0s
		above 30s
		MULTI SET {s}hold ann PX 1200; ONEXPIRE {s}hold {s}stock 4`, 6*time.Second)
	database.runScript("MGET {s}hold {s}stock => *2 nil nil")
}

func TestLaterHoldOfAnotherNodeHasTheResultOfRightClocks(t *testing.T) {
	for _, width := range []string{"above 0s", "above 30s"} {
		database := newDatabase(t)
		database.runScript(width + "\n SET {s}stock 6 EX 1")
		database.nodeIndex++
		database.runElapsedSweeps(laterHold+"; ONEXPIRE {s}hold {s}total 4", 8*time.Second)
		database.runScript("MGET {s}stock {s}total => *2 nil 4")
	}
}
