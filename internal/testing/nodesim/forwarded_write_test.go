//go:build linux

package nodesim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

// Partition 0 of site 0 is down, so its writes and carts go through site 1. That fails while about ten of them are in flight.
func TestForwardedWriteWithATokenIsSettledSoonAfterItsSiteFails(t *testing.T) {
	const writeCount, interval = 40, 10 * time.Millisecond
	latencyLimits := []time.Duration{600 * time.Millisecond, 1400 * time.Millisecond} // A silent site's lease must expire first.
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		p.setUpFallbackRoute(40*time.Millisecond, 70*time.Millisecond)
		client := p.newNodeClient(p.Sites[0][1], writeCount)
		defer func() { _ = client.Close() }()
		for faultIndex, applyFault := range []func(*Machine){(*Machine).Kill, func(m *Machine) { m.SetPaused(true) }} {
			var senders sync.WaitGroup
			latencies := make([]time.Duration, writeCount)
			for index := range writeCount {
				if time.Sleep(interval); index == writeCount/2 {
					applyFault(p.Sites[1][0])
					applyFault(p.Sites[1][1])
				}
				senders.Go(func() {
					counter, start := fmt.Sprintf("{b}%d:%d", faultIndex, index), time.Now()
					arguments := []any{"FCALL", "onetrip_exec", 2, counter, fmt.Sprintf("{%c}seat%s", "ab"[index%2], counter), 3, "TOKEN", 1, counter, 2, "INCR", 1, 2, "INCR", 2}
					reply, err := client.Do(t.Context(), arguments...).Result()
					latencies[index] = time.Since(start)
					if count := client.Get(t.Context(), counter).Val(); err != nil || fmt.Sprint(reply) != "[OK 1 1]" || count != "1" {
						t.Errorf("fault %d: write %d got %v and the error %v, and its counter is %q; expected one execution", faultIndex, index, reply, err, count)
					}
				})
			}
			senders.Wait()
			if slowest := slices.Max(latencies); slowest > latencyLimits[faultIndex] {
				t.Errorf("fault %d: the slowest write took %v; expected at most %v", faultIndex, slowest, latencyLimits[faultIndex])
			}
			t.Logf("fault %d: the slowest write took %v", faultIndex, slices.Max(latencies))
			for _, m := range p.Sites[1] {
				if m.IsRunning() {
					m.SetPaused(false)
				} else {
					m.Start()
				}
			}
			time.Sleep(settlingDuration)
		}
	})
}
