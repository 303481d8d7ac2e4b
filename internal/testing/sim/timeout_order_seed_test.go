package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var deadlineSeedCount = flag.Uint64("deadline-seeds", 60, "number of seeds in each range of TestRandomFaultsWithDeadlines")

func TestRandomFaultsWithDeadlines(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, firstSeed := range []uint64{0, firstLocalReadSeed} {
		for seed := firstSeed; seed < firstSeed+*deadlineSeedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 0))
				options := drawOptions(random, 3)
				options.Seed, options.HasDeadlines = seed, true
				if hasLocalReads(seed) {
					options.MaxClockError = drawMilliseconds(random, 1, 10, 40)
				}
				testutil.RequireNoError(t, (&scenario{Cluster: NewCluster(options)}).runPhases())
			})
		}
	}
}
