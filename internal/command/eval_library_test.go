package command_test

import (
	"fmt"
	"strings"
	"testing"
)

// Each script has the calls that a queue library makes for all of ARGV[1] jobs at once.
var batchScripts = map[string]struct {
	jobCount     int
	setUp, batch string
}{
	"recover stalled jobs": {3000,
		`redis.call('HSET', prefix .. id, 'data', string.rep('x', 100), 'opts', '{}') redis.call('LPUSH', prefix .. 'active', id) redis.call('SADD', prefix .. 'stalled', id)`,
		`for _, id in ipairs(redis.call('SMEMBERS', prefix .. 'stalled')) do
			if redis.call('EXISTS', prefix .. id .. ':lock') == 0 and redis.call('LREM', prefix .. 'active', 1, id) > 0 then
				redis.call('HINCRBY', prefix .. id, 'stalls', 1)
				redis.call('HGET', prefix .. id, 'scheduler')
				redis.call('HMGET', prefix .. 'meta', 'paused', 'concurrency', 'max', 'duration')
				redis.call('RPUSH', prefix .. 'wait', id)
				redis.call('ZADD', prefix .. 'marker', 0, '0')
				redis.call('XADD', prefix .. 'events', '*', 'event', 'waiting', 'jobId', id, 'prev', 'active')
				redis.call('XADD', prefix .. 'events', '*', 'event', 'stalled', 'jobId', id)
			end
		end`},
	"remove completed jobs": {5000,
		`redis.call('HSET', prefix .. id, 'data', string.rep('x', 100)) redis.call('ZADD', prefix .. 'completed', id, id)`,
		`for _, id in ipairs(redis.call('ZREVRANGE', prefix .. 'completed', 0, -1)) do
			local key = prefix .. id
			redis.call('HMGET', key, 'parentKey', 'deid')
			redis.call('DEL', key, key .. ':logs', key .. ':dependencies', key .. ':processed', key .. ':failed', key .. ':unsuccessful')
		end`},
	"move a group": {10_000,
		`redis.call('ZADD', prefix .. 'group', 1700000000, redis.sha1hex(id):sub(1, 36))`,
		`local members = redis.call('ZRANGE', prefix .. 'group', 0, -1, 'WITHSCORES')
		for index = 1, #members, 2 do redis.call('ZADD', prefix .. 'aggregation', members[index + 1], members[index]) end
		redis.call('ZREMRANGEBYRANK', prefix .. 'group', 0, -1)`},
}

func (d *database) runSource(source string, arguments ...int) string {
	words := [][]byte{[]byte("EVAL"), []byte("local prefix = KEYS[1] " + source + " return 1"), []byte("1"), []byte("{queue}:tickets:")}
	for _, argument := range arguments {
		words = append(words, fmt.Append(nil, argument))
	}
	return formatReply(d.runCommand(words))
}

func TestBatchesOfQueueLibrariesAreWithinTheLimits(t *testing.T) {
	const setUpBatchSize = 500
	for name, test := range batchScripts {
		d := newDatabase(t)
		for first := 1; first <= test.jobCount; first += setUpBatchSize {
			if reply := d.runSource("for id = tonumber(ARGV[1]), tonumber(ARGV[2]) do "+test.setUp+" end", first, first+setUpBatchSize-1); reply != ":1" {
				t.Fatalf("%s: the set-up got %q", name, reply)
			}
		}
		if d.version = fourthReleaseVersion; !strings.Contains(d.runSource(test.batch), "exceeds the limit") {
			t.Errorf("%s: %d jobs are within the limits of cluster version 1", name, test.jobCount)
		}
		d.version = 0
		if reply := d.runSource(test.batch); reply != ":1" {
			t.Errorf("%s: %d jobs got %q", name, test.jobCount, reply)
		}
	}
}

func TestScriptIsChargedOnceForTheValueThatItExtends(t *testing.T) {
	const source = "for _ = 1, 2000 do redis.call('APPEND', prefix, string.rep('x', 100)) redis.call('EXPIRE', prefix, 60) end"
	if reply := newDatabase(t).runSource(source); reply != ":1" {
		t.Errorf("2000 calls of APPEND got %q", reply)
	}
	if reply := newFourthReleaseDatabase(t).runSource(source); !strings.Contains(reply, "exceeds the limit") {
		t.Errorf("2000 calls of APPEND got %q under cluster version 1, expected the error of a limit", reply)
	}
}
