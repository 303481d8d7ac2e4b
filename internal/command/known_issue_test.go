package command_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// The positions of two sites' proposals can differ by less than a microsecond.
func TestScriptsOfTwoSitesGetDistinctTimes(t *testing.T) {
	const line = "EVAL return(redis.call('TIME')) 1 limiter"
	d := newDatabase(t)
	first := d.runLine(line)
	d.now = d.now.Add(2 * time.Nanosecond)
	knownissue.ExpectFailure(t, func() error {
		if second := d.runLine(line); second == first {
			return fmt.Errorf("both scripts got the time %q", first)
		}
		return nil
	})
}

func TestGroupBeyondTheWorkLimitIsMoved(t *testing.T) {
	test, d := batchScripts["move a group"], newDatabase(t)
	for first := 1; first < 20_000; first += 5000 {
		if reply := d.runSource("for id = tonumber(ARGV[1]), ARGV[1] + 4999 do "+test.setUp+" end", first); reply != ":1" {
			t.Fatalf("the set-up got %q", reply)
		}
	}
	knownissue.ExpectFailure(t, func() error { return checkLimitRefusal(t, d.runSource(test.batch), ":1", "16 MiB") })
}
