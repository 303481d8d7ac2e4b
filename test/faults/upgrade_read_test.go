package faults

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The cluster has run no transaction across slots, and the upgraded node has no client.
func TestFirstUpgradedNodeRefusesNoReadElsewhere(t *testing.T) {
	const clientCount = 20
	releasedBinary, currentBinary := clustertest.BuildReleasedExecutable(t), clustertest.BuildExecutable(t)
	acquireClusterSlot(t)
	c := clustertest.Start(t, localcluster.Options{NodesPerSite: 2, Executable: releasedBinary})
	var clients errgroup.Group
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	for index := range clientCount {
		client := redis.NewClient(&redis.Options{Addr: c.GetFile().Nodes[1+index%5].ClientAddress, MaxRetries: -1})
		first, second := "{a}"+strconv.Itoa(index), "{b}"+strconv.Itoa(index)
		clients.Go(func() (err error) {
			defer func() { _ = client.Close() }()
			for err == nil && !isStopped.Load() {
				pipeline := client.Pipeline()
				pipeline.MGet(t.Context(), first, second)
				pipeline.Set(t.Context(), first, 1, 0)
				pipeline.Set(t.Context(), second, 1, 0)
				pipeline.MGet(t.Context(), first, second)
				_, err = pipeline.Exec(t.Context())
			}
			return err
		})
	}
	c.ApplyFault("upgrade", currentBinary, "site0/0")
	time.Sleep(time.Second)
	isStopped.Store(true)
	testutil.RequireNoError(t, clients.Wait())
}
