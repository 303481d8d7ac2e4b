package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestGroupBeyondTheWorkLimitIsMoved(t *testing.T) {
	test, d := batchScripts["move a group"], newDatabase(t)
	for first := 1; first < 20_000; first += 5000 {
		if reply := d.runSource("for id = tonumber(ARGV[1]), ARGV[1] + 4999 do "+test.setUp+" end", first); reply != ":1" {
			t.Fatalf("the set-up got %q", reply)
		}
	}
	knownissue.ExpectFailure(t, func() error { return checkLimitRefusal(t, d.runSource(test.batch), ":1", "16 MiB") })
}
