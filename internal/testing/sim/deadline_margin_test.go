package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// The short timeout stands for the time that remains to a retry after a collision and a retransmission.
func TestWriteWithOverOneRoundTripLeftCommitsUnderEarlyVotes(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	const timeout = roundTrip * 4 / 3
	roundTrips := [][]time.Duration{{0, roundTrip, roundTrip}, {roundTrip, 0, roundTrip}, {roundTrip, roundTrip, 0}}
	s := script{startPreset(t, synthesis.Leaderless, roundTrips, 0), t}
	s.requireExecuted(s.submitWrite(0))
	write := s.nodes[0].Submit(Command{Keys: []Key{1}, Timeout: timeout})
	s.runUntil("the write is answered", func() bool { return write.IsAnswered })
	knownissue.ExpectFailure(t, func() error {
		if write.Result.Outcome != replica.OutcomeExecuted {
			return fmt.Errorf("%v with a timeout of %v has the outcome %d after %d attempts; expected OutcomeExecuted", write, timeout, write.Result.Outcome, write.Result.AttemptCount)
		}
		return nil
	})
}
