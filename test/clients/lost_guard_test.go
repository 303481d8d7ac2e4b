package clients

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
)

// requireNoOutput checks a program that prints its error, and otherwise nothing.
func requireNoOutput(t *testing.T, output string) {
	t.Helper()
	if output != "" {
		t.Errorf("the program printed %q, expected no output", output)
	}
}

func TestGlideAndNodeRedisKeepTheGuardOfATransaction(t *testing.T) {
	t.Parallel()
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	t.Run("valkey-glide reconnects after WATCH", func(t *testing.T) {
		requireNoOutput(t, runNodeScript(t, "glide_watch.js", "glide", address))
	})
	t.Run("node-redis has a keyPrefix", func(t *testing.T) {
		requireNoOutput(t, runNodeScript(t, "prefixed_check.js", "node-redis", address))
	})
}

func TestIoredisIsRefusedEveryCommandWhoseKeysItDoesNotKnow(t *testing.T) {
	t.Parallel()
	address := clustertest.Start(t, localcluster.Options{}).GetFile().Nodes[0].ClientAddress
	requireNoOutput(t, runNodeScript(t, "own_commands.js", "ioredis", address))
}
