//go:build linux

package nodesim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
