package clients

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testutil"
)

// checkOnceOrder sends up to pipelineCount pipelines of two ONCE writes on one key to the shard addresses, and returns
// an error if the first write takes effect last. A firstKeyPosition of 0 is the default of go-redis.
func checkOnceOrder(t *testing.T, newClient func(*testing.T, string) *redis.ClusterClient, pipelineCount int, firstKeyPosition int8) error {
	seed := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}).GetFile().Nodes[0]
	waitForTopology(t, newPlainClient(t, &redis.Options{Addr: seed.ShardAddress}), 2)
	client := newClient(t, seed.ShardAddress)
	plain := newPlainClient(t, &redis.Options{Addr: seed.ClientAddress})
	for index := range pipelineCount {
		key := fmt.Sprint("seat", index)
		testutil.WaitUntil(t, "both writes of "+key+" succeed", func() bool {
			key += "'" // A failed attempt may have run one write.
			pipeline := client.Pipeline()
			tags := []string{"{a}", "{b}"} // slots 15495 and 3300, which have different masters
			for writeIndex, value := range []string{"held", "sold"} {
				write := redis.NewCmd(t.Context(), "ONCE", tags[(index+writeIndex)%2]+key, "SET", key, value)
				write.SetFirstKeyPos(firstKeyPosition)
				testutil.RequireNoError(t, pipeline.Process(t.Context(), write))
			}
			_, err := pipeline.Exec(t.Context())
			return err == nil
		})
		if err := checkValue(t, plain, key, "sold"); err != nil {
			return err
		}
	}
	return nil
}

func TestClusterPipelineKeepsOrderOfOnceWithKeyPosition(t *testing.T) {
	testutil.RequireNoError(t, checkOnceOrder(t, newUnnamedClusterClient, 20, 3))
}

func TestClusterPipelineKeepsOrderOfOnceWithDefaultSettings(t *testing.T) {
	testutil.RequireNoError(t, checkOnceOrder(t, newClusterClient, 100, 0))
}

func TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName(t *testing.T) {
	knownissue.ExpectIntermittentFailure(t, func() error { return checkOnceOrder(t, newUnnamedClusterClient, 100, 0) })
}

func TestRedisPyPipelineKeepsOrderOfOnceMSetEx(t *testing.T) {
	seed := clustertest.Start(t, localcluster.Options{NodesPerSite: 2}).GetFile().Nodes[0]
	waitForTopology(t, newPlainClient(t, &redis.Options{Addr: seed.ShardAddress, DisableIdentity: true}), 2)
	runPythonCheck(t, "cluster", "order", seed.ShardAddress)
}
