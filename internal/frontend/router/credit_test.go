package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// runRoundTrip submits up to maxCount operations, answers each with cost, and returns their number.
func runRoundTrip(credits *Credits, now time.Time, maxCount int, cost uint16) (count int) {
	for ; count < maxCount && credits.HasCredit(); count++ {
		credits.TakeCredit(now)
	}
	for range count {
		credits.RecordCost(cost)
		credits.ReturnCredit()
	}
	return count
}

func TestCreditsFollowTheMeasuredCost(t *testing.T) {
	var credits Credits
	now := time.Unix(1, 0)
	for _, phase := range []struct {
		name                     string
		idleDuration             time.Duration
		roundTripCount, depth    int
		cost                     uint16
		minExpected, maxExpected int
	}{
		{"unpipelined", 0, 1000, 1, 1, operation.InitialCreditCount, operation.InitialCreditCount},
		{"one cheap round trip", 0, 1, operation.MaxCreditCost, 1, 1000, 2000},
		{"cheap pipeline", 0, 3, operation.MaxCreditCost, 1, 32_000, operation.MaxCreditCost},
		{"one preempted execution", 0, 1, 1, operation.MaxCreditCost, 28_000, operation.MaxCreditCost},
		{"expired", creditLifetime + 1, 1, 1, 1, operation.InitialCreditCount, operation.InitialCreditCount},
		{"long values", 0, 1, operation.MaxCreditCost, operation.MaxCreditCost / 32, 32, 32 + creditSmoothing},
		{"highest cost", 0, 10, operation.MaxCreditCost, operation.MaxCreditCost, 1, creditSmoothing},
	} {
		now = now.Add(phase.idleDuration)
		for range phase.roundTripCount {
			runRoundTrip(&credits, now, phase.depth, phase.cost)
		}
		if count := int(credits.getCount()); count < phase.minExpected || count > phase.maxExpected {
			t.Errorf("after the phase %+v there are %d credits", phase, count)
		}
	}
}

func TestCostInAForwardedReplyReachesTheConnection(t *testing.T) {
	sent, received := operation.Reply{Cost: operation.MaxCreditCost, Data: []byte("+OK\r\n")}, operation.Reply{}
	encoder := codec.NewEncoder(nil)
	operation.SerializeReply(encoder, &sent)
	operation.SerializeReply(codec.NewDecoder(encoder.GetBytes()), &received)
	connection := &Connection{Credits: new(Credits)}
	new(core).sendReply(requester{connection: connection}, received)
	if count := connection.Credits.getCount(); count >= operation.InitialCreditCount {
		t.Errorf("the connection has %d credits; expected fewer than %d", count, operation.InitialCreditCount)
	}
}

func TestCreditsConvergeToTheMeanCost(t *testing.T) {
	const period, outlierCost, meanCost = 10, 44, 8
	var credits Credits
	for index := range 1000 * period {
		for credits.HasCredit() {
			credits.TakeCredit(time.Unix(1, 0))
		}
		if index%period == 0 {
			credits.RecordCost(outlierCost)
		} else {
			credits.RecordCost(4)
		}
		credits.ReturnCredit()
	}
	if ratio := float64(credits.getCount()*meanCost) / operation.MaxCreditCost; ratio < 0.9 || ratio > 1.1 {
		t.Errorf("there are %d credits; expected about %d", credits.getCount(), operation.MaxCreditCost/meanCost)
	}
}
