package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

// requestRebalancing plans the slot migrations that leave slots only in partitions, and returns the slots left to move.
func (c *testCluster) requestRebalancing(target string, partitions ...slotmap.PartitionID) int {
	c.t.Helper()
	var progress admin.RebalanceProgress
	c.waitUntil("an answer to the rebalancing request", func(ctx context.Context) error {
		return c.getAdmin(target).Call(ctx, http.MethodPost, admin.RebalancePath, admin.RebalanceRequest{Partitions: partitions}, &progress)
	})
	return progress.RemainingSlots
}

// waitForSlotMigrations only observes. It returns the slots once at most remainingLimit are departing.
func (c *testCluster) waitForSlotMigrations(target string, remainingLimit int) (slots admin.Slots) {
	c.t.Helper()
	for previous := slotmap.SlotCount + 1; previous > remainingLimit; {
		c.waitUntil("the next handover", func(ctx context.Context) error {
			time.Sleep(10 * pollInterval)
			slots = admin.Slots{}
			if err := c.getAdmin(target).Call(ctx, http.MethodGet, admin.SlotsPath, nil, &slots); err != nil {
				return err
			}
			remaining := 0
			for _, partition := range slots.Partitions {
				remaining += partition.Departing.CountSlots()
			}
			if remaining >= previous {
				return fmt.Errorf("%d slots are still departing", remaining)
			}
			previous = remaining
			return nil
		})
	}
	return slots
}

// waitForFirstHandover returns once the number of slots that partition owns differs from initialCount.
func (c *testCluster) waitForFirstHandover(target string, partition slotmap.PartitionID, initialCount int) {
	c.t.Helper()
	c.waitUntil("the first handover", func(ctx context.Context) error {
		slots, err := c.getAdmin(target).GetSlots(ctx)
		if err == nil && slots.Partitions[partition].Owned.CountSlots() == initialCount {
			return fmt.Errorf("partition %d still owns %d slots", partition, initialCount)
		}
		return err
	})
}

func (c *testCluster) checkSlotCounts(slots admin.Slots, expected ...int) {
	c.t.Helper()
	var actual []int
	for _, partition := range slots.Partitions {
		actual = append(actual, partition.Owned.CountSlots())
	}
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("the partitions own %v slots; expected %v", actual, expected)
	}
}

// repeatUntilStopped calls each of rounds in a goroutine of its own, with rising numbers from 1. Any error fails the test.
func (c *testCluster) repeatUntilStopped(rounds ...func(number int) error) (stop func()) {
	var isStopped atomic.Bool
	var running sync.WaitGroup
	for _, runRound := range rounds {
		running.Go(func() {
			for number := 1; !isStopped.Load(); number++ {
				if err := runRound(number); err != nil {
					c.t.Errorf("round %d at %s: %v", number, time.Now().UTC().Format(time.StampMilli), err)
					c.logRefusalCounts()
					return
				}
			}
		})
	}
	stop = func() {
		isStopped.Store(true)
		running.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// logRefusalCounts logs the causes of each running node's -OVERLOADED replies, which the replies do not name.
func (c *testCluster) logRefusalCounts() {
	for _, node := range c.GetFile().Nodes {
		metrics, _ := admin.Client{Address: node.AdminAddress}.GetMetrics(c.t.Context()) // A node that is down has none.
		for name, count := range metrics {
			if count > 0 && strings.Contains(name, "_refusals_total{cause=") {
				c.t.Logf("%s has %s %v", node.Name, name, count)
			}
		}
	}
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, prefix+strconv.Itoa(index))
	}
	return keys
}

// checkPipelineOrder sends INCR, GET, INCR for each of keys in one pipeline, and checks every reply.
func checkPipelineOrder(ctx context.Context, client *redis.Client, keys []string, number int) error {
	pipeline := client.Pipeline()
	for _, name := range []string{"INCR", "GET", "INCR"} {
		for _, key := range keys {
			pipeline.Do(ctx, name, key)
		}
	}
	replies, err := pipeline.Exec(ctx)
	for index := 0; err == nil && index < len(replies); index++ {
		if actual, _ := replies[index].(*redis.Cmd).Int(); actual != 2*number-1+index/len(keys)/2 {
			err = fmt.Errorf("pipelined command %d is out of order: %v", index, replies[index])
		}
	}
	return err
}

// checkMultiSlotReadOrder sends, for each of keys, an MGET of it and the next key and then an INCR of it, all in one pipeline.
func checkMultiSlotReadOrder(ctx context.Context, client *redis.Client, keys []string, number int) error {
	pipeline := client.Pipeline()
	for index, key := range keys {
		pipeline.MGet(ctx, key, keys[min(index+1, len(keys)-1)])
		pipeline.Incr(ctx, key)
	}
	replies, err := pipeline.Exec(ctx)
	for index := 0; err == nil && index < len(replies); index += 2 {
		if fmt.Sprint(replies[index].(*redis.SliceCmd).Val()) != fmt.Sprint([]int{number - 1, number - 1}) {
			err = fmt.Errorf("pipelined command %d is out of order: %v", index, replies[index])
		}
	}
	return err
}

func checkKeySet(ctx context.Context, client *redis.Client, keys []string, keyCount int) error {
	values, err := client.MGet(ctx, keys...).Result()
	if err != nil || !slices.EqualFunc(values, keys, func(value any, key string) bool { return value == key }) {
		return fmt.Errorf("MGET returned wrong values, or the error %w", err)
	}
	for _, read := range []struct {
		reply    *redis.IntCmd
		expected int
	}{{client.Exists(ctx, keys...), len(keys)}, {client.DBSize(ctx), keyCount}} {
		if read.reply.Val() != int64(read.expected) {
			return fmt.Errorf("%.60s has the result %d, %w; expected %d", read.reply, read.reply.Val(), read.reply.Err(), read.expected)
		}
	}
	return nil
}

func checkScan(ctx context.Context, client *redis.Client, keys []string) error {
	scanned, cursor, err := client.Scan(ctx, 0, "fixed:*", 200).Result()
	for err == nil && cursor != 0 {
		var page []string
		page, cursor, err = client.Scan(ctx, cursor, "fixed:*", 200).Result()
		scanned = append(scanned, page...)
	}
	if slices.Sort(scanned); err != nil || !slices.Equal(scanned, slices.Sorted(slices.Values(keys))) {
		return fmt.Errorf("SCAN returned %d of %d keys, and the error %w", len(scanned), len(keys), err)
	}
	return nil
}

func checkStaleRead(ctx context.Context, client *redis.Client, keys []string) error {
	arguments := []any{"STALEGET"}
	for _, key := range keys {
		arguments = append(arguments, key)
	}
	time.Sleep(pollInterval)
	if values, err := client.Do(ctx, arguments...).Slice(); err != nil || !slices.Equal(values, arguments[1:]) {
		return fmt.Errorf("STALEGET returned wrong values, or the error %w", err)
	}
	return nil
}

// findTag returns a hash tag whose slot is at least firstSlot.
func findTag(firstSlot uint16) string {
	for number := 0; ; number++ {
		if tag := fmt.Sprintf("{%d}", number); slotmap.GetSlot([]byte(tag)) >= firstSlot {
			return tag
		}
	}
}

func TestSlotMigrationFailsNoCommandAndKeepsEveryKindOfRow(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 4})
	ctx, client := t.Context(), c.connectClient("mumbai/1")
	expectReply := func(connection interface {
		Do(context.Context, ...any) *redis.Cmd
	}, expected string, arguments ...any) {
		t.Helper()
		if reply := connection.Do(ctx, arguments...); fmt.Sprint(reply.Val()) != expected {
			t.Fatalf("%v; expected %s", reply, expected)
		}
	}
	fixedKeys, counterKeys, tag := listKeys("fixed:", 1500), listKeys("counter:", 500), findTag(16000)
	pipeline := client.Pipeline()
	for _, key := range fixedKeys {
		pipeline.Set(ctx, key, key, 0)
	}
	for _, key := range counterKeys {
		pipeline.Set(ctx, key, 0, 0)
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		t.Fatal(err)
	}
	watcher := client.Conn()
	expectReply(client, "5", "ONCE", "token", "INCRBY", tag+"stock", 5)
	expectReply(client, "OK", "SET", tag+"hold", 1, "EX", 3600)
	expectReply(client, "OK", "ONEXPIRE", tag+"hold", tag+"stock", 2)
	expectReply(watcher, "OK", "WATCH", tag+"watched")
	keyCount, staleReader := len(fixedKeys)+len(counterKeys)+2, c.connectClient("singapore/2")
	c.waitUntil("the keys at the stale reader's site", func(ctx context.Context) error { return checkStaleRead(ctx, staleReader, fixedKeys) })

	writer, reader := c.connectClient("singapore/0"), c.connectClient("tokyo/3")
	stop := c.repeatUntilStopped(
		func(number int) error { return checkPipelineOrder(ctx, writer, counterKeys[:300], number) },
		func(number int) error { return checkMultiSlotReadOrder(ctx, writer, counterKeys[300:], number) },
		func(int) error { return checkKeySet(ctx, reader, fixedKeys, keyCount) },
		func(int) error { return checkScan(ctx, client, fixedKeys) },
		func(int) error { return checkStaleRead(ctx, staleReader, fixedKeys) })
	c.requestRebalancing("mumbai/2", 0, 1, 2)
	c.checkSlotCounts(c.waitForSlotMigrations("mumbai/2", 0), 5462, 5461, 5461, 0)
	stop()

	expectReply(client, "5", "ONCE", "token", "INCRBY", tag+"stock", 5)
	expectReply(watcher, "OK", "MULTI")
	expectReply(watcher, "QUEUED", "SET", tag+"watched", 1)
	expectReply(watcher, "[OK]", "EXEC")
	expectReply(client, "1", "PEXPIRE", tag+"hold", 1)
	c.waitUntil("the refund by the new owner's sweep", func(ctx context.Context) error {
		if stock := client.Get(ctx, tag+"stock"); stock.Val() != "7" {
			return fmt.Errorf("%v; expected 7", stock)
		}
		return nil
	})
	c.waitUntil("the new slots in CLUSTER SLOTS", func(ctx context.Context) error {
		ranges, err := reader.ClusterSlots(ctx).Result() //nolint:staticcheck // cluster clients still send it
		emptied := c.getNode("tokyo/3")
		if slices.ContainsFunc(ranges, func(slots redis.ClusterSlot) bool {
			return slices.ContainsFunc(slots.Nodes, func(node redis.ClusterNode) bool {
				return node.Addr == emptied.ClientAddress || node.Addr == emptied.ShardAddress
			})
		}) {
			return fmt.Errorf("the emptied node still has slots: %v", ranges)
		}
		return err
	})
	c.checkDigests(c.sites...)
	c.waitUntil("an empty source", func(ctx context.Context) error {
		verification, err := c.getAdmin("tokyo").Verify(ctx)
		if err == nil && verification.Partitions[3].Replicas[0].KeyCount != 0 {
			return fmt.Errorf("the emptied partition has keys: %+v", verification.Partitions[3])
		}
		return err
	})
}

// Nothing repeats the request, so the slot migrations must finish by themselves. Tokyo's nodes coordinate them.
func TestSlotMigrationFinishesDespiteKillsAndPauses(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 4})
	c.runUnderLoad(35*time.Second, func() {
		for round, fault := range []struct {
			action, undo string
			targets      []string
		}{
			{"kill", "start", []string{"tokyo/3"}},
			{"pause", "resume", []string{"tokyo/3"}},
			{"kill", "start", []string{"tokyo/0", "tokyo/1", "mumbai/3"}},
			{"kill", "start", c.sites},
			{"wipe", "start", []string{"tokyo/3", "singapore/0"}},
			{"pause", "resume", []string{"tokyo"}},
		} {
			// Partition 3 hands over all its slots in the even rounds, and gets as many back in the odd ones.
			partitions, expected := []slotmap.PartitionID{0, 1, 2}, []int{5462, 5461, 5461, 0}
			if round%2 == 1 {
				partitions, expected = append(partitions, 3), []int{4096, 4096, 4096, 4096}
			}
			c.requestRebalancing("mumbai/2", partitions...)
			c.waitForFirstHandover("mumbai/2", 3, 4096-expected[3])
			time.Sleep(time.Duration(round) * 70 * time.Millisecond) // Each fault meets another step.
			c.ApplyFault(fault.action, fault.targets...)
			time.Sleep(1500 * time.Millisecond)
			c.ApplyFault(fault.undo, fault.targets...)
			c.checkSlotCounts(c.waitForSlotMigrations("mumbai/2", 0), expected...)
		}
	})
}
