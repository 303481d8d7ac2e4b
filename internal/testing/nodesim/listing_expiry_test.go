package nodesim

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// The scan of partition 1 runs at another site, several round trips after the cut.
func TestKeysListsRenewedKeysWhileANodeIsDown(t *testing.T) {
	const roundTrip, duration = 150 * time.Millisecond, 8 * time.Second
	runOnEquidistantSites(t, roundTrip, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "lease", "{b}", "lease")
		p.Sites[2][1].SetPaused(true)
		defer p.Sites[2][1].SetPaused(false)
		time.Sleep(3 * time.Second)
		var running sync.WaitGroup
		defer running.Wait()
		start := time.Now()
		running.Go(func() {
			for time.Since(start) < duration {
				if reply := p.runCommand(p.Sites[0][0], "PEXPIRE", "{a}", fmt.Sprint(3*roundTrip.Milliseconds())); reply != "1" {
					t.Errorf("PEXPIRE replies %q, expected 1", reply)
					return
				}
			}
		})
		for time.Since(start) < duration/2 {
			if reply, expected := p.runCommand(p.Sites[2][0], "KEYS", "*a*"), "[{a}]"; reply != expected {
				t.Errorf("KEYS replies %q, expected %q", reply, expected)
			}
		}
	})
}
