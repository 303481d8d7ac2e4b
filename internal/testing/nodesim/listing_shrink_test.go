//go:build linux

package nodesim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestListingsGetNoErrorWhileAPartitionIsRetired(t *testing.T) {
	testutil.SkipIfShort(t)
	runBootstrappedProcedure(t, 3, 3, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "a", "1", "b", "1", "c", "1")
		time.Sleep(settlingDuration)
		var running sync.WaitGroup
		var isFinished atomic.Bool
		defer running.Wait()
		defer isFinished.Store(true)
		var removed []*Machine
		for site, machines := range p.Sites {
			removed = append(removed, machines[2])
			for index := range 4 { // A node takes two cuts at once.
				running.Go(func() {
					for !isFinished.Load() {
						if reply := p.runCommand(machines[index%2], "DBSIZE"); reply != "3" {
							t.Errorf("DBSIZE replies %q, expected 3", reply)
							return
						}
						time.Sleep(time.Duration(4*site+index) * 3 * time.Millisecond) // The cuts are then in different phases.
					}
				})
			}
		}
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), removed...))
	})
}
