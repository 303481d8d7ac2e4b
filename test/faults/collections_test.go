package faults

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// In a template, "@" is the hash tag, "#" a random number, and "*" repeats the rest of the line.
var (
	collectionWrites = []string{
		"ZADD @z * # member#", "ZADD @z * # member#", "ZINCRBY @z # member#", "ZPOPMIN @z 9", "BZPOPMAX @z2 @z 0", "ZREMRANGEBYSCORE @z # #",
		"ZUNIONSTORE @z2 2 @z @s", "ZRANGESTORE @z2 @z 0 #", "HSET @h * member# #", "HDEL @h * member#", "HINCRBY @h member# #",
		"SADD @s * member#", "SREM @s * member#", "SMOVE @s @s2 member#", "RPUSH @l * member#", "LPOP @l 9", "LTRIM @l 3 #",
		"BLMOVE @l @l2 LEFT RIGHT 0", "SETBIT @b # 1", "RENAME @z @z2", "RENAME @l @l2", "PEXPIRE @z2 0", "DEL @l2 @s2",
	}
	collectionReads = []string{
		"ZRANGE @z 0 -1 WITHSCORES", "ZRANGE @z2 0 -1 WITHSCORES", "ZMSCORE @z * member#", "ZRANK @z member#", "HLEN @h", "HMGET @h * member#",
		"ZUNION 1 @s", "ZUNION 1 @s2", "LRANGE @l 0 -1", "LRANGE @l2 0 -1", "BITCOUNT @b",
	}
)

// movedSlotCount is the number of slots, from 0, whose migration the test waits for.
const movedSlotCount = 256

func listMovedTags(count int) (tags []string) {
	for number := 0; len(tags) < count; number++ {
		if tag := fmt.Sprintf("{%d}", number); slotmap.GetSlot([]byte(tag)) < movedSlotCount {
			tags = append(tags, tag)
		}
	}
	return tags
}

func expandTemplate(template, tag string, random *mathrand.Rand) (arguments []any) {
	prefix, repeated, _ := strings.Cut(strings.ReplaceAll(template, "@", tag), "*")
	for word := range strings.FieldsSeq(prefix + strings.Repeat(repeated, 1+random.IntN(300))) {
		arguments = append(arguments, strings.Replace(word, "#", fmt.Sprint(random.IntN(1500)), 1))
	}
	return arguments
}

// collectionEvent is one transaction. A write increments the version of its hash tag, and a read gets it.
type collectionEvent struct {
	commands [][]any
	reply    string
	// position is twice that version, plus 1 for a read.
	position              int64
	sendTime, receiveTime time.Time
}

// collectionHistory records the transactions of several clients on the keys of one hash tag.
type collectionHistory struct {
	tag                           string
	writeTemplates, readTemplates []string
	mutex                         sync.Mutex
	events                        []collectionEvent
}

// executeTransaction returns the reply to EXEC.
func executeTransaction(ctx context.Context, client *redis.Client, commands ...[]any) ([]any, error) {
	pipeline := client.Pipeline()
	pipeline.Do(ctx, "MULTI")
	for _, arguments := range commands {
		pipeline.Do(ctx, arguments...)
	}
	reply := pipeline.Do(ctx, "EXEC")
	if _, err := pipeline.Exec(ctx); err != nil {
		return nil, err
	}
	return reply.Slice()
}

// recordTransaction repeats a transaction at random ones of clients until it gets a reply.
func (h *collectionHistory) recordTransaction(ctx context.Context, clients []*redis.Client, random *mathrand.Rand, isWrite bool) error {
	event, header := collectionEvent{sendTime: time.Now()}, [][]any{{"STRLEN", h.tag}}
	templates := h.readTemplates
	if isWrite {
		header, templates = [][]any{{"APPEND", h.tag, "+"}, {"TOKEN", h.tag, rand.Text()}}, nil
		for range 3 {
			templates = append(templates, h.writeTemplates[random.IntN(len(h.writeTemplates))])
		}
	} else {
		event.position = 1
	}
	for _, template := range templates {
		event.commands = append(event.commands, expandTemplate(template, h.tag, random))
	}
	return pollUntil(ctx, func(ctx context.Context) error {
		replies, err := executeTransaction(ctx, clients[random.IntN(len(clients))], slices.Concat(header, event.commands)...)
		if err == nil {
			event.position += 2 * replies[0].(int64)
			event.reply, event.receiveTime = fmt.Sprint(replies[len(header):]), time.Now()
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.events = append(h.events, event)
		}
		return err
	})
}

// checkEvents checks that the order of the versions has each write once, respects real time, and gives the same replies in reference.
func (h *collectionHistory) checkEvents(ctx context.Context, reference *redis.Client) error {
	slices.SortFunc(h.events, func(a, b collectionEvent) int {
		return cmp.Or(cmp.Compare(a.position, b.position), a.sendTime.Compare(b.sendTime))
	})
	var version int64
	var latestSendTime time.Time
	for _, event := range h.events {
		if version += 1 - event.position%2; event.position/2 != version {
			return fmt.Errorf("%s: a transaction has version %d, expected %d", h.tag, event.position/2, version)
		}
		if event.receiveTime.Before(latestSendTime) {
			return fmt.Errorf("%s: version %d was acknowledged before an earlier transaction was sent", h.tag, version)
		}
		if event.sendTime.After(latestSendTime) {
			latestSendTime = event.sendTime
		}
		if expected, err := executeTransaction(ctx, reference, event.commands...); err != nil || fmt.Sprint(expected) != event.reply {
			return errors.Join(err, fmt.Errorf("%s: version %d: %v has the reply %s, expected %v", h.tag, version, event.commands, event.reply, expected))
		}
	}
	return nil
}

// passJob blocks in BLMOVE at consumer while it pushes job, and returns once activeKey has that many jobs.
// An attempt with an unknown outcome may move a later job, so each call checks the list instead of the reply.
func passJob(ctx context.Context, producer, consumer *redis.Client, readyKey, activeKey string, job int) error {
	pushed := make(chan error, 1)
	go func() {
		pushed <- pollUntil(ctx, func(ctx context.Context) error {
			return producer.Do(ctx, "ONCE", job, "RPUSH", readyKey, job).Err()
		})
	}()
	return errors.Join(pollUntil(ctx, func(ctx context.Context) error {
		moveErr := consumer.Do(ctx, "BLMOVE", readyKey, activeKey, "LEFT", "RIGHT", 1).Err()
		if count, err := consumer.LLen(ctx, activeKey).Result(); count != int64(job) {
			return errors.Join(moveErr, err, fmt.Errorf("%d jobs are active, expected %d", count, job))
		}
		return nil
	}), <-pushed)
}

func TestCollectionHistoriesMatchRedisUnderFaults(t *testing.T) {
	const tagCount, stepTransactionCount = 4, 100
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	reference := redis.NewClient(&redis.Options{Network: "unix", Addr: testutil.StartRedis(t).RemoteAddr().String()})
	t.Cleanup(func() { _ = reference.Close() })
	var clients []*redis.Client
	for _, site := range c.sites {
		clients = append(clients, c.connectClient(site))
	}
	tags := listMovedTags(tagCount + 1)
	readyKey, activeKey := tags[0]+"ready", tags[0]+"active"
	var expectedJobs []string
	rounds := []func(int) error{func(job int) error {
		expectedJobs = append(expectedJobs, fmt.Sprint(job))
		return passJob(t.Context(), clients[job%len(clients)], clients[(job+1)%len(clients)], readyKey, activeKey, job)
	}}
	var histories [tagCount + 1]collectionHistory
	var transactionCount atomic.Int64
	for index := range 2 * tagCount {
		history, random := &histories[index%tagCount], mathrand.New(mathrand.NewPCG(uint64(index), 0))
		history.tag, history.writeTemplates, history.readTemplates = tags[index%tagCount], collectionWrites, collectionReads
		rounds = append(rounds, func(number int) error {
			defer transactionCount.Add(1)
			return history.recordTransaction(t.Context(), clients, random, number%4 > 0)
		})
	}
	streams, outbox := &histories[tagCount], outboxHistory{key: tags[tagCount] + "outbox", clients: clients}
	streams.tag, streams.writeTemplates, streams.readTemplates = tags[tagCount], streamWrites, streamReads
	for seed := range uint64(2) {
		random := mathrand.New(mathrand.NewPCG(seed, 1))
		rounds = append(rounds, func(number int) error { return streams.recordTransaction(t.Context(), clients, random, number%4 > 0) })
	}
	stop := c.repeatUntilStopped(append(rounds, outbox.listRounds(t)...)...)
	waitForTransactions := func() {
		expectedCount := transactionCount.Load() + stepTransactionCount
		c.waitUntil("further transactions", func(context.Context) error {
			if count := transactionCount.Load(); count < expectedCount {
				return fmt.Errorf("%d have finished, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	startSites := func(sites ...string) {
		c.ApplyFault("start", sites...)
		for _, site := range sites {
			c.waitUntilReady(site+"/0", site+"/1")
		}
		waitForTransactions()
	}
	waitForTransactions()
	c.ApplyFault("kill", "tokyo")
	waitForTransactions()
	startSites("tokyo")
	c.ApplyFault("kill", c.sites...)
	startSites(c.sites...)
	c.ApplyFault("wipe", "mumbai")
	startSites("mumbai")
	if slots := c.waitForSlotMigrations("tokyo", c.requestRebalancing("tokyo", 1)-movedSlotCount); slots.Partitions[0].Owned[0].First < movedSlotCount {
		t.Fatalf("partition 0 owns %v, expected no slot below %d", slots.Partitions[0].Owned, movedSlotCount)
	}
	waitForTransactions()
	stop()
	outbox.checkEntries(t)
	for index := range histories {
		testutil.RequireNoError(t, histories[index].recordTransaction(t.Context(), clients, mathrand.New(mathrand.NewPCG(0, 0)), false))
		testutil.RequireNoError(t, histories[index].checkEvents(t.Context(), reference))
	}
	c.waitUntil("the lists of jobs", func(ctx context.Context) error {
		lists, err := executeTransaction(ctx, clients[0], []any{"LRANGE", activeKey, 0, -1}, []any{"LLEN", readyKey})
		if expected := fmt.Sprint([]any{expectedJobs, 0}); err == nil && fmt.Sprint(lists) != expected {
			t.Errorf("the active jobs and the count of ready jobs are %v, expected %s", lists, expected)
		}
		return err
	})
	t.Logf("%d transactions and %d jobs", transactionCount.Load(), len(expectedJobs))
	c.checkDigests(c.sites...)
}
