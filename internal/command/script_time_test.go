package command_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The scripts of one step of their origin have the same time bounds, and timestamps 1 µs apart.
func TestScriptsOfALongBurstHaveDistinctTimes(t *testing.T) {
	const scriptCount = 1001
	d, operation := newDatabase(t), compileLine(t, "EVAL return(redis.call('TIME')) 1 a")
	payload, _ := command.AddTimeBounds(d.getInterval(), operation.Payload)
	replies := map[string]bool{}
	for index := range time.Duration(scriptCount) {
		position := order.Position{Epoch: 1, Timestamp: d.now.Add(index * time.Microsecond)}
		reply, _, err := command.Execute(d.state, position, operation.Keys, payload, true)
		testutil.RequireNoError(t, err)
		replies[string(reply)] = true
	}
	if len(replies) < scriptCount-1 {
		t.Fatalf("%d distinct times, expected at least %d", len(replies), scriptCount-1)
	}
	knownissue.ExpectFailure(t, func() error {
		if len(replies) < scriptCount {
			return fmt.Errorf("%d scripts got %d distinct times", scriptCount, len(replies))
		}
		return nil
	})
}
