package faults

import (
	"context"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

// enqueueSource stores its token in the next entry of the queue KEYS[1], and that entry's number in the key "last". It declares neither.
const enqueueSource = `redis.call('TOKEN', KEYS[1], ARGV[1])
local number = redis.call('INCR', KEYS[1])
redis.call('MSET', KEYS[1] .. number, ARGV[1], KEYS[1] .. 'last', number)
return number`

// countEntriesSource returns the queue's counter, its number of entries, and the number of those that end with "+".
const countEntriesSource = `local count, appendedCount = 0, 0
for entry in function() return redis.call('GET', KEYS[1] .. count + 1) or nil end do
  count, appendedCount = count + 1, appendedCount + (entry:match('^[^+]+%+$') and 1 or 0)
end
return {tonumber(redis.call('GET', KEYS[1])) or 0, count, appendedCount}`

// enqueueEntry runs the script at one site, and then reads and writes its undeclared keys at another.
func enqueueEntry(ctx context.Context, client, remote *redis.Client, queue, token string) error {
	var number, lastNumber int
	err := pollUntil(ctx, func(ctx context.Context) (err error) {
		if number, err = redis.NewScript(enqueueSource).Run(ctx, client, []string{queue}, token).Int(); err != nil {
			return err
		}
		if lastNumber, err = remote.Get(ctx, queue+"last").Int(); err != nil {
			return err
		}
		return remote.Do(ctx, "ONCE", token+"+", "APPEND", fmt.Sprint(queue, number), "+").Err()
	})
	if err == nil && lastNumber < number {
		err = fmt.Errorf("the last entry of %s is %d after entry %d was acknowledged", queue, lastNumber, number)
	}
	return err
}

func TestScriptsWithUndeclaredKeysSurviveSlotMigration(t *testing.T) {
	const queueCount = 8
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	clients := [...]*redis.Client{c.connectClient("tokyo/0"), c.connectClient("mumbai/1")}
	var entryCounts [queueCount][len(clients)]int64
	var rounds []func(int) error
	for queue := range queueCount {
		for index, client := range clients {
			rounds = append(rounds, func(int) error {
				entryCounts[queue][index]++
				return enqueueEntry(t.Context(), client, clients[1-index], fmt.Sprintf("{%d}", queue), fmt.Sprint(index, entryCounts[queue][index]))
			})
		}
	}
	stop := c.repeatUntilStopped(rounds...)
	c.ApplyFault("resize", "3")
	stop()
	c.checkSlotBalance(0, 1, 2)
	for queue, counts := range entryCounts {
		c.waitUntil("a count of the entries", func(ctx context.Context) error {
			actual, err := c.connectClient("singapore").EvalRO(ctx, countEntriesSource, []string{fmt.Sprintf("{%d}", queue)}).Int64Slice()
			if expected := counts[0] + counts[1]; err == nil && (expected == 0 || [3]int64(actual) != [3]int64{expected, expected, expected}) {
				t.Errorf("queue %d has the counts %v, expected %d", queue, actual, expected)
			}
			return err
		})
	}
	t.Logf("entry counts %v", entryCounts)
	c.checkDigests(c.sites...)
}
