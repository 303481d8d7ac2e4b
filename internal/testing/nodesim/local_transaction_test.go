package nodesim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The slots of {a} and {b} are in different partitions.
func TestReadOnlyTransactionAcrossPartitionsIsLocal(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		const maxLocalLatency = 15 * time.Millisecond
		p.scenario.MaxClockError = time.Millisecond
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		measureLatency := func(arguments ...any) time.Duration {
			start := time.Now()
			if reply := p.runCommand(p.Sites[0][0], arguments...); reply != "[]" {
				t.Fatalf("%v replies %q, expected []", arguments, reply)
			}
			return time.Since(start)
		}
		for start := time.Now(); max(measureLatency("SMEMBERS", "{a}"), measureLatency("SMEMBERS", "{b}")) > maxLocalLatency; {
			if time.Since(start) > time.Minute {
				t.Fatal("reads of one partition are not local after a minute")
			}
		}
		knownissue.ExpectFailure(t, func() error {
			if latency := measureLatency("SINTER", "{a}", "{b}"); latency > maxLocalLatency {
				return fmt.Errorf("SINTER takes %v, expected at most %v", latency, maxLocalLatency)
			}
			return nil
		})
	})
}
