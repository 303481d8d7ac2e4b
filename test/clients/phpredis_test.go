package clients

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func checkPhpredisFailure(t *testing.T, class, method, address string) {
	host, port, err := net.SplitHostPort(address)
	testutil.RequireNoError(t, err)
	var result struct {
		HasFailed    bool    `json:"hasFailed"`
		LastError    string  `json:"lastError"`
		Seconds      float64 `json:"seconds"`
		LaterReplies []any   `json:"laterReplies"`
	}
	output := runProgram(t, "", "php", "php/failed_check.php", class, method, host, port)
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &result))
	if !result.HasFailed || !strings.Contains(result.LastError, "CHECKFAILED 0") || result.Seconds > 2 ||
		fmt.Sprint(result.LaterReplies) != "[true false first]" {
		t.Errorf("the result is %s, expected a failure with CHECKFAILED within 2 s, and then the replies true, false and first", output)
	}
}

func TestPhpredisReportsFailedCheckAndKeepsLaterReplies(t *testing.T) {
	address, _ := startCluster(t)
	for _, class := range []string{"Redis", "RedisCluster"} {
		for _, method := range []string{"MULTI", "FCALL"} {
			t.Run(class+"/"+method, func(t *testing.T) { checkPhpredisFailure(t, class, method, address) })
		}
	}
}

// A client fails if it sends its next command between the closing errors and the FIN.
func TestEveryPhpredisClientReconnectsAfterFailedCheck(t *testing.T) {
	address, _ := startCluster(t)
	var running sync.WaitGroup
	for clientIndex := range 30 {
		running.Go(func() {
			t.Run(fmt.Sprint(clientIndex), func(t *testing.T) { checkPhpredisFailure(t, "Redis", "MULTI", address) })
		})
	}
	running.Wait()
}

func runPHPScript(t *testing.T, script, mode, address string, arguments ...string) string {
	t.Helper()
	host, port, _ := net.SplitHostPort(address)
	return runProgram(t, "", "php", append([]string{"php/" + script, mode, host, port}, arguments...)...)
}

func TestPhpredisThrowsForARefusal(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.GetFile().Nodes[0]
	cluster.ApplyFault("partition", node.Site)
	client := newPlainClient(t, &redis.Options{Addr: node.ClientAddress})
	testutil.WaitUntil(t, "the site refuses writes", func() bool {
		return redis.HasErrorPrefix(client.Incr(t.Context(), "{seat}probe").Err(), "NOQUORUM")
	})
	for _, class := range []string{"Redis", "RedisCluster"} {
		t.Run(class, func(t *testing.T) { expectPrintedError(t, runPHPScript(t, "refusal.php", class, node.ClientAddress)) })
	}
}

func TestPhpredisWithAPrefixCannotHoldASoldSeat(t *testing.T) {
	t.Parallel()
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	recipe := findInDocument(t, "docs/clients.md", "(?s)```php\n(.*?)```")[0]
	for _, method := range []string{"MULTI", "RECIPE"} {
		t.Run(method, func(t *testing.T) {
			testutil.RequireNoError(t, parsePrintedError(runPHPScript(t, "prefixed_check.php", method, address, recipe)))
		})
	}
	t.Run("FCALL without _prefix", func(t *testing.T) { expectPrintedError(t, runPHPScript(t, "prefixed_check.php", "FCALL", address)) })
}

// startPublishing publishes on channel until t ends.
func startPublishing(t *testing.T, address, channel string) {
	publisher := newPlainClient(t, &redis.Options{Addr: address})
	var publishing sync.WaitGroup
	t.Cleanup(publishing.Wait)
	publishing.Go(func() {
		for timer.SleepFor(t.Context(), 50*time.Millisecond) == nil {
			publisher.Publish(t.Context(), channel, "held") // The next one replaces a refused message.
		}
	})
}

// The bug shows only if the close arrives before the callback returns.
func TestPhpredisSubscriberThrowsIfItIsClosedDuringItsCallback(t *testing.T) {
	t.Parallel()
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	for _, class := range []string{"Redis", "RedisCluster"} {
		t.Run(class, func(t *testing.T) {
			startPublishing(t, address, class+":changes")
			output := runPHPScript(t, "subscriber.php", class, address)
			knownissue.ExpectIntermittentFailure(t, func() error { return parsePrintedError(output) })
		})
	}
}

// The bug shows only if the close arrives before the callback returns.
func TestPhpredisSubscriberThrowsAfterClientKill(t *testing.T) {
	t.Parallel()
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	startPublishing(t, address, "changes")
	output := runPHPScript(t, "killed_subscriber.php", "changes", address)
	knownissue.ExpectIntermittentFailure(t, func() error { return parsePrintedError(output) })
}

func TestPhpredisReportsFailedCheckInsideAPipeline(t *testing.T) {
	t.Parallel()
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	t.Run("FCALL", func(t *testing.T) { requireNoOutput(t, runPHPScript(t, "pipelined_multi.php", "FCALL", address)) })
	t.Run("MULTI", func(t *testing.T) { expectPrintedError(t, runPHPScript(t, "pipelined_multi.php", "MULTI", address)) })
}

func TestPhpredisClusterRunsNoPartOfAnInterruptedMulti(t *testing.T) {
	t.Parallel()
	seed := startShardedCluster(t)
	t.Run("client address", func(t *testing.T) {
		requireNoOutput(t, runPHPScript(t, "interrupted_multi.php", "seat:1", seed.ClientAddress))
	})
	t.Run("shard address", func(t *testing.T) {
		expectPrintedError(t, runPHPScript(t, "interrupted_multi.php", "seat:2", seed.ShardAddress))
	})
}
