package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// redis-cli --stat takes a missing field for an empty database.
func TestInfoCountsKeys(t *testing.T) {
	client := newPlainClient(t, &redis.Options{Addr: clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress})
	testutil.WaitUntil(t, "SET succeeds", func() bool { return client.Set(t.Context(), "seat", 1, 0).Err() == nil })
	info, err := client.Info(t.Context()).Result()
	testutil.RequireNoError(t, err)
	knownissue.ExpectFailure(t, func() error {
		if expected := "db0:keys=1,"; !strings.Contains(info, expected) {
			return fmt.Errorf("the reply to INFO lacks %q", expected)
		}
		return nil
	})
}
