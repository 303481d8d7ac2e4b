package nodesim

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// The slot of {b} is in partition 0, and that of {a} in partition 1. A read removes one key of each cart before the sweep does.
func TestKeysListsAllOrNoneOfTheKeysWithOneDeadline(t *testing.T) {
	runOnEquidistantSites(t, 100*time.Millisecond, func(t *testing.T, p procedure) {
		const cartCount, interval = 10, 170 * time.Millisecond
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "1", "{b}", "1")
		var running sync.WaitGroup
		defer running.Wait()
		firstDeadline := time.Now().Add(time.Second)
		for cart := range cartCount {
			running.Go(func() {
				deadline, first := firstDeadline.Add(time.Duration(cart)*interval), fmt.Sprint("{a}cart", cart)
				if reply := p.runCommand(p.Sites[0][0], "MSETEX", "3", first, "1", first+"'", "1", fmt.Sprint("{b}cart", cart), "1", "PXAT", fmt.Sprint(deadline.UnixMilli())); reply != "1" {
					t.Errorf("MSETEX replies %q, expected 1", reply)
				}
				time.Sleep(time.Until(deadline) + 10*time.Millisecond)
				p.runCommand(p.Sites[0][0], "GET", first)
			})
		}
		for ; time.Since(firstDeadline) < cartCount*interval; time.Sleep(37 * time.Millisecond) {
			for index, pattern := range []string{"{a}cart*", "*cart*"} {
				keyCount := 2 + index
				running.Go(func() {
					reply := p.runCommand(p.Sites[1][0], "KEYS", pattern)
					for cart := range cartCount {
						if count := strings.Count(reply, fmt.Sprint("cart", cart)); !strings.HasPrefix(reply, "[") || count != 0 && count != keyCount {
							t.Errorf("KEYS %s replies %q, expected 0 or %d keys of cart %d", pattern, reply, keyCount, cart)
						}
					}
				})
			}
		}
	})
}
