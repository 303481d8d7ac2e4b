package command_test

import (
	"testing"
	"time"
)

// runTwoHolds returns a database after a sweep, in which an unsettled hold, its counter and a later hold have ended in that order.
func runTwoHolds(t *testing.T) *database {
	database := newUnboundDatabase(t)
	database.runScript(`MULTI SET {s}stock 6 PX 1100; SET {s}later bob PX 1200; ONEXPIRE {s}later {s}stock 1
		above 30s
		MULTI SET {s}hold ann EX 1; ONEXPIRE {s}hold {s}stock 4
		advance 2s
		sweep`)
	return database
}

func TestSweepOfALaterHoldKeepsTheCounterOfAnUnsettledHold(t *testing.T) {
	database := runTwoHolds(t)
	for _, operation := range database.collectElapsed(2 * time.Second) {
		database.proposeOperation(operation)
	}
	database.runScript("sweep \n GET {s}stock => 1 \n EXISTS {s}hold {s}later => :0 \n advance 40s \n sweep \n GET {s}stock => 1")
}

func TestSweepRemovesAnUnsettledHoldAtItsHighestDeadline(t *testing.T) {
	runTwoHolds(t).runScript("advance 40s \n sweep \n sweep \n DBSIZE => :1")
}

func TestSweepOfARefundChainKeepsTheCounterOfAnUnsettledHold(t *testing.T) {
	const chain = "SET {s}second 0 PX 1300; ONEXPIRE {s}second {s}later 2; SET {s}third bob PX 1400; ONEXPIRE {s}third {s}second 3"
	runUnsettledHold(newUnboundDatabase(t), 20, chain, "").runScript("MGET {s}stock {s}later {s}second => *3 1 2 3")
}

func TestLaterHoldRefundsAfterItsElapsedCounter(t *testing.T) {
	for _, width := range []string{"above 30s", "below 30s"} {
		database := newUnboundDatabase(t)
		database.runElapsedSweeps(width+"\n SET {s}stock 6 EX 1 \n"+laterHold, 8*time.Second)
		database.runScript("MGET {s}hold {s}stock => *2 nil 4")
	}
}
