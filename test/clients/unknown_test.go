package clients

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The pause must catch a write that the replica's node has accepted and not yet proposed.
func TestUnknownWriteDoesNotOverwriteLaterWrite(t *testing.T) {
	const writerCount, roundCount = 64, 3
	cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	nodes := cluster.GetFile().Nodes
	client := newPlainClient(t, &redis.Options{Addr: nodes[0].ClientAddress, PoolSize: writerCount, MaxRetries: -1})
	resumed := newPlainClient(t, &redis.Options{Addr: nodes[1].ClientAddress})
	checkedCount := 0
	for roundIndex := range roundCount {
		var writers sync.WaitGroup
		var isPaused atomic.Bool
		overwrittenKeys := make(chan string, writerCount)
		for writerIndex := range writerCount {
			writers.Go(func() {
				key := fmt.Sprintf("{a}:%d:%d", roundIndex, writerIndex) // The second node has this slot.
				var err error
				for err == nil && !isPaused.Load() {
					time.Sleep(rand.N(20 * time.Millisecond))
					err = client.Set(t.Context(), key, "first", 0).Err()
				}
				if redis.HasErrorPrefix(err, "UNKNOWN") && client.Set(t.Context(), key, "second", 0).Err() == nil {
					overwrittenKeys <- key
				}
			})
		}
		time.Sleep(300 * time.Millisecond)
		cluster.ApplyFault("pause", nodes[1].Site+"/1")
		isPaused.Store(true)
		writers.Wait()
		close(overwrittenKeys)
		checkedCount += len(overwrittenKeys)
		cluster.ApplyFault("resume", nodes[1].Site+"/1")
		time.Sleep(time.Second)
		for key := range overwrittenKeys {
			testutil.RequireNoError(t, checkValue(t, resumed, key, "second"))
		}
	}
	if checkedCount == 0 {
		t.Error("no acknowledged write followed an -UNKNOWN; expected at least 1")
	}
}
