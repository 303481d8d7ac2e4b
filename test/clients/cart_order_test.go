package clients

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPipelineKeepsOrderOfCartAndLaterWriteAtShardAddress(t *testing.T) {
	seed := startShardedCluster(t)
	for _, library := range []string{"node-redis-cluster", "glide-cluster", "unnamed-ioredis-cluster"} {
		t.Run(library, func(t *testing.T) { requireNoOutput(t, runNodeScript(t, "cart_order.js", library, seed.ShardAddress)) })
	}
	t.Run("only the topology connection has no handshake", func(t *testing.T) {
		output := runNodeScript(t, "cart_order.js", "unnamed-root-node-redis-cluster", seed.ShardAddress)
		knownissue.ExpectIntermittentFailure(t, func() error {
			if output != "" {
				return fmt.Errorf("the program printed %q, expected no output", output)
			}
			return nil
		})
	})
}

func TestPipelineKeepsOrderOfCartAndLaterWriteWithoutLibraryName(t *testing.T) {
	seed := startShardedCluster(t)
	client, plain := newUnnamedClusterClient(t, seed.ShardAddress), newPlainClient(t, &redis.Options{Addr: seed.ClientAddress})
	for index := range 20 {
		cart, seat := fmt.Sprint("{a}", index), fmt.Sprint("{b}", index) // slots 15495 and 3300, which have different owners
		pipeline := client.Pipeline()
		pipeline.FCall(t.Context(), "onetrip_exec", []string{cart, seat}, 3, "SET", 1, "held", 3, "SET", 2, "held")
		pipeline.Set(t.Context(), seat, "sold", 0)
		_, err := pipeline.Exec(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, checkValue(t, plain, seat, "sold"))
	}
}
