package clients

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func testDiagnosis(t *testing.T, address string) {
	ctx, client := t.Context(), newPlainClient(t, &redis.Options{Addr: address})
	target := newPlainClient(t, &redis.Options{Addr: address, ClientName: "target", PoolSize: 1})
	info, err := target.ClientInfo(ctx).Result()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, client.ConfigSet(ctx, "slowlog-log-slower-than", "0").Err())
	testutil.RequireNoError(t, target.Echo(ctx, "slow").Err())
	testutil.RequireNoError(t, client.ConfigSet(ctx, "slowlog-log-slower-than", "-1").Err())
	entries, err := client.SlowLogGet(ctx, 1).Result()
	if err != nil || len(entries) != 1 || !slices.Equal(entries[0].Args, []string{"echo", "slow"}) || entries[0].ClientAddr != info.Addr || entries[0].ClientName != "target" {
		t.Errorf("SLOWLOG GET returned %+v and %v, expected the ECHO of %+v", entries, err, info)
	}
	if count, err := client.ClientKillByFilter(ctx, "ID", fmt.Sprint(info.ID)).Result(); count != 1 {
		t.Errorf("CLIENT KILL returned %d and %v, expected 1", count, err)
	}
	if line := client.InfoMap(ctx, "commandstats").Item("Commandstats", "cmdstat_client|kill"); !strings.HasPrefix(line, "calls=1,") {
		t.Errorf("cmdstat_client|kill is %q, expected one call", line)
	}
	t.Run("redis-py", func(t *testing.T) { runPythonCheck(t, "plain", "diagnosis", address) })
}
