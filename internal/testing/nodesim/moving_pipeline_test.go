//go:build linux

package nodesim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/accounts"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Each node pauses again and again, as on a machine with too few cores.
func TestPipelinesAcrossSlotsFailNoCommandWhileSlotsMove(t *testing.T) {
	const maxRunDuration, maxPauseDuration, accountCount = 40 * time.Millisecond, 30 * time.Millisecond, 60
	runOnEquidistantSites(t, 20*time.Millisecond, func(t *testing.T, p procedure) {
		var running sync.WaitGroup
		var isStopped atomic.Bool
		defer running.Wait()
		defer isStopped.Store(true)
		for index, pipelineLength := range []int{60, 60, 60, 6, 6, 6} {
			running.Go(func() {
				client := p.newSiteClient(index % len(p.Sites))
				defer func() { _ = client.Close() }()
				l, err := accounts.CreateLedger(t.Context(), client, fmt.Sprintf("%d:%d:", p.scenario.Seed, index), accountCount)
				for err == nil && !isStopped.Load() {
					err = l.CheckTransferPipeline(t.Context(), client, pipelineLength)
				}
				if err != nil {
					t.Errorf("client %d: %v", index, err)
				}
			})
		}
		for index, m := range p.ListMachines() {
			random := rand.New(rand.NewPCG(p.scenario.Seed, uint64(index)))
			running.Go(func() {
				for !isStopped.Load() {
					time.Sleep(time.Duration(random.Int64N(int64(maxRunDuration))))
					m.process.processor.setPaused(true)
					time.Sleep(time.Duration(random.Int64N(int64(maxPauseDuration))))
					m.process.processor.setPaused(false)
				}
			})
		}
		p.runDuringSlotMove(8*time.Second, time.Second, 512, func(*Machine, int) {})
		testutil.RequireNoError(t, p.verifyReplicas(t.Context()))
	})
}

// Each read has keys in every batch of slots, and the pauses of its site's other node keep it between its watches and its parts.
// So the detection of outdated claims does not depend on the seed.
func TestOverlappingReadsOfSeveralPartitionsFailNoCommandWhileSlotsMove(t *testing.T) {
	const keyCount, interval, pauseDuration = 200, 4 * time.Millisecond, 15 * time.Millisecond
	runOnEquidistantSites(t, 20*time.Millisecond, func(t *testing.T, p procedure) {
		var keys []string
		for index := range keyCount {
			keys = append(keys, fmt.Sprint("read:", index))
		}
		var running sync.WaitGroup
		var isStopped atomic.Bool
		defer running.Wait()
		defer isStopped.Store(true)
		clients := map[*Machine]*redis.Client{}
		for _, machines := range p.Sites {
			clients[machines[0]] = p.newNodeClient(machines[0], 64)
			defer func() { _ = clients[machines[0]].Close() }()
			running.Go(func() {
				for processor := machines[1].process.processor; !isStopped.Load(); time.Sleep(2 * time.Millisecond) {
					processor.setPaused(true)
					time.Sleep(pauseDuration)
					processor.setPaused(false)
				}
			})
		}
		var failure sync.Once
		p.runDuringSlotMove(4*time.Second, interval, 512, func(m *Machine, index int) {
			if err := clients[m].MGet(t.Context(), keys...).Err(); err != nil {
				failure.Do(func() { t.Errorf("read %d: %v", index, err) })
			}
		})
	})
}
