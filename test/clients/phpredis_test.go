package clients

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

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
