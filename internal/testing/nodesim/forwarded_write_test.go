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

// The token is in partition 0, whose node at site 0 fails. The carts contend, so partition 1 executes them without the results for their replies.
func TestCartWithATokenGetsItsReplyAfterItsAssemblerFails(t *testing.T) {
	const cartCount, interval = 400, 500 * time.Microsecond
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.setDelayInsideSites(2 * time.Millisecond)
		time.Sleep(settlingDuration)
		client := p.newNodeClient(p.Sites[0][1], cartCount)
		defer func() { _ = client.Close() }()
		var senders sync.WaitGroup
		counts := make([]int64, cartCount)
		for index := range cartCount {
			if time.Sleep(interval); index == cartCount-1 {
				p.Sites[0][0].Kill()
			}
			senders.Go(func() {
				reply, err := client.Do(t.Context(), "FCALL", "onetrip_exec", 2, "{b}sold", "{a}sold", 3, "TOKEN", 1, index, 2, "INCR", 1, 2, "INCR", 2).Slice()
				if err != nil || reply[1] != reply[2] {
					t.Errorf("cart %d got %v and the error %v; expected two equal counts", index, reply, err)
					return
				}
				counts[index] = reply[1].(int64)
			})
		}
		senders.Wait()
		if slices.Sort(counts); counts[cartCount-1] != cartCount || len(slices.Compact(counts)) != cartCount {
			t.Errorf("the carts have the counts %v; expected each from 1 to %d", counts, cartCount)
		}
	})
}
