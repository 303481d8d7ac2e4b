//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// listKeysInSlots returns keyCount keys with distinct hash tags, whose slots are at most lastSlot.
func listKeysInSlots(keyCount int, lastSlot uint16) (keys []any) {
	for index := 0; len(keys) < keyCount; index++ {
		key := fmt.Sprintf("{show%d}", index)
		if slotmap.GetSlot([]byte(key)) <= lastSlot {
			keys = append(keys, key)
		}
	}
	return keys
}

// repeatCommand sends a command to m once an interval, in an open loop, until the result is called.
func (p procedure) repeatCommand(m *Machine, interval time.Duration, arguments ...any) (stopCommands func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	var senders sync.WaitGroup
	senders.Go(func() {
		for timer.SleepFor(ctx, interval) == nil {
			senders.Go(func() { p.runCommand(m, arguments...) })
		}
	})
	return func() {
		cancel()
		senders.Wait()
	}
}

// blockKey ends the majority of partition 1 while transaction, which names key of partition 0, is in flight.
func (p procedure) blockKey(key string, transaction ...any) {
	stopTransactions := p.repeatCommand(p.Sites[0][0], 10*time.Millisecond, transaction...)
	time.Sleep(time.Second)
	p.Sites[1][1].Kill()
	p.Sites[2][1].Kill()
	time.Sleep(3 * time.Second)
	stopTransactions()
	p.waitForReply(p.Sites[0][0], "NOQUORUM", "GET", key)
}

// checkReplies returns an error unless the command of each key gets a reply that starts with expected, at every site.
func (p procedure) checkReplies(keys []any, expected string, buildRequest func(key any) []any) error {
	replies := make([]string, len(keys)*len(p.Sites))
	var senders sync.WaitGroup
	for index := range replies {
		senders.Go(func() {
			replies[index] = p.runCommand(p.Sites[index/len(keys)][0], buildRequest(keys[index%len(keys)])...)
		})
	}
	senders.Wait()
	if failed := slices.DeleteFunc(slices.Clone(replies), func(reply string) bool { return strings.HasPrefix(reply, expected) }); len(failed) > 0 {
		return fmt.Errorf("%d of %d commands like %v have replies like %q, expected %q", len(failed), len(replies), buildRequest(keys[0]), failed[0], expected)
	}
	return nil
}

func (p procedure) checkWrites(keys []any) error {
	return p.checkReplies(keys, "OK", func(key any) []any { return []any{"SET", key, 0} })
}

func TestSweepBehindAWaitingCartBlocksNoOtherSlot(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		const holdCount = 40
		counters := listKeysInSlots(8, slotmap.SlotCount/2-1)
		time.Sleep(settlingDuration)
		var holds sync.WaitGroup
		for _, counter := range append(counters, "{b}") {
			for index := range holdCount {
				holds.Go(func() {
					p.waitForReply(p.Sites[0][0], "[", "FCALL", "onetrip_exec", 2, fmt.Sprint(counter, index), counter,
						5, "SET", 1, "held", "PX", 500+100*index, 2, "DECR", 2, 4, "ONEXPIRE", 1, 2, 1)
				})
			}
		}
		holds.Wait()
		p.blockKey("{b}", "FCALL", "onetrip_exec", 2, "{b}", "{a}", 2, "DECR", 1, 2, "DECR", 2)
		testutil.RequireNoError(t, p.checkReplies(counters, "0", func(key any) []any { return []any{"INCRBY", key, 0} }))
	})
}

func TestReadBehindAWaitingCartBlocksNoOtherKey(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		counters := listKeysInSlots(8, slotmap.SlotCount/2-1)
		time.Sleep(settlingDuration)
		stopReads := p.repeatCommand(p.Sites[0][0], 250*time.Millisecond, append([]any{"MGET", "{b}"}, counters...)...)
		p.blockKey("{b}", "MSET", "{b}", 1, "{a}", 1)
		stopReads()
		knownissue.ExpectFailure(t, func() error { return p.checkWrites(counters) })
	})
}

func TestWaitingScriptBlocksNoResolveInOtherSlots(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		keys := listKeysInSlots(4, slotmap.SlotCount/2-1)
		time.Sleep(settlingDuration)
		p.blockKey("{b}sold", "EVAL", "redis.call('INCR', ARGV[1]) return redis.call('INCR', ARGV[2])", 2, "{b}", "{a}", "{b}sold", "{a}sold")
		testutil.RequireNoError(t, p.checkReplies(keys, "OK", func(key any) []any { return []any{"ONCE", "order", "SET", key, 1} }))
		testutil.RequireNoError(t, p.checkReplies(keys, "[", func(key any) []any { return []any{"RESOLVE", key, "order", 60} }))
	})
}

// blockKeyBeforeFence is blockKey for {b}, while partition 0 copies its first batch. It has the slots below 5461, and hands them to partition 2 from slot 0 upward.
func (p procedure) blockKeyBeforeFence(transaction ...any) {
	time.Sleep(settlingDuration)
	time.AfterFunc(400*time.Millisecond, func() {
		if _, err := p.Sites[0][0].GetAdminClient().AdvanceRebalancing(p.t.Context(), admin.RebalanceRequest{Partitions: []slotmap.PartitionID{2}}); err != nil {
			p.t.Error(err)
		}
	})
	p.blockKey("{b}", transaction...)
}

// Each batch has a key of the transaction.
func TestWaitingCartBlocksNoOtherKeyOfItsMovingBatch(t *testing.T) {
	runBootstrappedProcedure(t, 3, 3, func(t *testing.T, p procedure) {
		keys, transaction := listKeysInSlots(200, slotmap.SlotCount/3-1), []any{"MSET", "{b}", 1, "{c}", 1}
		for _, key := range keys {
			transaction = append(transaction, fmt.Sprint(key, "cart"), 1)
		}
		p.blockKeyBeforeFence(transaction...)
		knownissue.ExpectFailure(t, func() error { return p.checkWrites(keys) })
	})
}

// The pause of the destination makes the copy outlast the suspension.
func TestBatchWithABlockedKeyIsNotFenced(t *testing.T) {
	runBootstrappedProcedure(t, 3, 3, func(t *testing.T, p procedure) {
		keys := listKeysInSlots(8, 127)
		time.AfterFunc(settlingDuration+800*time.Millisecond, func() {
			for _, isPaused := range []bool{true, false} {
				for _, machines := range p.Sites {
					machines[2].SetPaused(isPaused)
				}
				time.Sleep(2 * time.Second)
			}
		})
		p.blockKeyBeforeFence("MSET", "{b}", 1, "{c}", 1, fmt.Sprint(keys[0], "cart"), 1)
		time.Sleep(3 * time.Second)
		testutil.RequireNoError(t, p.checkWrites(keys))
	})
}

// {b} is in slot 3300, and {c} in partition 1.
func TestWaitingCartBlocksNoMovingSlot(t *testing.T) {
	runBootstrappedProcedure(t, 3, 3, func(t *testing.T, p procedure) {
		p.blockKeyBeforeFence("MSET", "{b}", 1, "{c}", 1)
		testutil.RequireNoError(t, p.checkWrites(listKeysInSlots(200, slotmap.SlotCount/3-1)))
	})
}

func TestSiteThatMissedAShrinkRefusesNoKeyOnceItIsReady(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		time.Sleep(settlingDuration)
		stopTransactions := p.repeatCommand(p.Sites[0][0], 100*time.Millisecond, "MSET", "b", "sold", "a", "sold")
		time.Sleep(time.Second)
		returning := p.Sites[2][0]
		returning.Kill()
		p.Sites[2][1].Kill()
		time.Sleep(2 * time.Second)
		stopTransactions()
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), p.Sites[0][1], p.Sites[1][1], p.Sites[2][1]))
		returning.Start()
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), returning))
		for range 30 {
			if err := p.checkReplies([]any{"b"}, "sold", func(key any) []any { return []any{"GET", key} }); err != nil {
				t.Fatal(err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
}
