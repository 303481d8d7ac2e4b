//go:build linux

package nodesim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Each release must declare the counter of a hold that may still be on its way from another site.
func TestPipelinedHoldsAndImmediateExpiriesOfAllSitesGetNoError(t *testing.T) {
	runBootstrappedProcedure(t, siteCount, 1, func(t *testing.T, p procedure) {
		const commandCount, interval, seatCount, releaseFraction = 3000, 2 * time.Millisecond, 20, 0.3
		time.Sleep(settlingDuration)
		var senders sync.WaitGroup
		var replies replyCounts
		for site, machines := range p.Sites {
			random := rand.New(rand.NewPCG(p.scenario.Seed, uint64(site)))
			senders.Go(func() {
				p.streamCommands(machines[0], commandCount, interval, &replies, func() string {
					seat := fmt.Sprint("{show}seat", random.IntN(seatCount))
					if random.Float64() < releaseFraction {
						return fmt.Sprint("EXPIRE ", seat, " 0")
					}
					return fmt.Sprintf("FCALL onetrip_exec 2 %s {show}customer%d 5 SET 1 held EX 600 4 ONEXPIRE 1 2 1", seat, random.Int())
				})
			})
		}
		senders.Wait()
		testutil.RequireNoError(t, replies.checkCodes(commandCount*siteCount, "OK"))
	})
}
