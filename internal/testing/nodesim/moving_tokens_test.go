//go:build linux

package nodesim

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestTokensWrittenDuringSlotMoveAreKept(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		runWrite := func(token int) string { return p.runCommand(p.Sites[0][0], "ONCE", token, "INCR", "{a}count") }
		change := p.buildChange()
		change.Target.PartitionCount = 1
		var hasMoved atomic.Bool
		var running sync.WaitGroup
		var replies sync.Map
		running.Go(func() {
			for token := 0; !hasMoved.Load(); token++ {
				running.Go(func() { replies.Store(token, runWrite(token)) })
				time.Sleep(50 * time.Millisecond)
			}
		})
		_, err := change.Run(t.Context())
		hasMoved.Store(true)
		running.Wait()
		testutil.RequireNoError(t, err)
		writeCount := 0
		for token, expected := range replies.Range {
			writeCount++
			running.Go(func() {
				if actual := runWrite(token.(int)); actual != expected {
					t.Errorf("the repeat of token %d replies %q, expected %q", token, actual, expected)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		running.Wait()
		p.waitForReply(p.Sites[1][0], fmt.Sprint(writeCount), "GET", "{a}count")
	})
}
