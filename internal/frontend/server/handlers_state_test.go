package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestTimeReadsTheWallClock(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	before := time.Now().UnixMicro()
	client.sendCommands("TIME")
	var seconds, microseconds int64
	_, err := fmt.Sscanf(client.readReply(), "[%d %d]", &seconds, &microseconds)
	testutil.RequireNoError(t, err)
	if actual, after := seconds*1e6+microseconds, time.Now().UnixMicro(); actual < before || actual > after {
		t.Errorf("TIME is %d microseconds, expected %d to %d", actual, before, after)
	}
}

func TestWaitFollowsEarlierWritesAndCountsAMajority(t *testing.T) {
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	client.sendCommands("SET a 1", "WAIT 1 0", "WAIT 5 0")
	(<-backend)(replyOK)
	client.expectReplies("OK", "1", "1")
}

func TestRepliesMatchRedisInBothProtocols(t *testing.T) {
	client, redis := startServer(t, newTestOptions()).connectClient(), testutil.StartRedis(t)
	redisReplies := resp.NewReplyReader(redis)
	runOnBoth := func(line string) (actual, expected string) {
		client.sendCommands(line)
		_, err := redis.Write(encodeCommands(line))
		testutil.RequireNoError(t, err)
		reply, err := client.replies.ReadEncoded()
		testutil.RequireNoError(t, err)
		redisReply, err := redisReplies.ReadEncoded()
		testutil.RequireNoError(t, err)
		return string(reply), string(redisReply)
	}
	for _, protocol := range []string{"2", "3"} {
		runOnBoth("HELLO " + protocol)
		for _, line := range []string{
			"ROLE", "ROLE x", "TIME x", "WAIT 1", "WAIT x 0", "WAIT 0 x", "WAIT 0 -1", "WAIT 0 9223372036854775807",
			"INCRBYFLOAT {t}a 1.5", "RENAME {t}a {t}b", "RENAME {t}a {t}b", "RENAMENX {t}b {t}b", "KEYS *", "KEYS x", "SCAN 0 MATCH {t}*",
			"MULTI", "ROLE", "WAIT 1 0", "WAIT 0 x", "INCRBYFLOAT {t}b 1e2", "EXEC",
		} {
			if actual, expected := runOnBoth(line); actual != expected {
				t.Errorf("%s replies %q in RESP%s, expected %q", line, actual, protocol, expected)
			}
		}
	}
}
