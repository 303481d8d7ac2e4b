package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRandomFaultsWithPausedSteps(t *testing.T) {
	testutil.SkipIfShort(t)
	runWithPausedSteps(t, false)
}
func TestRandomFaultsWithLongRows(t *testing.T) {
	testutil.SkipIfShort(t)
	runWithPausedSteps(t, true)
}

func runWithPausedSteps(t *testing.T, hasLongRows bool) {
	for seed := range uint64(100) {
		options := drawOptions(rand.New(rand.NewPCG(seed, 0)), 3)
		options.Seed, options.PausesSteps, options.HasLongRows = seed, true, hasLongRows
		s := &scenario{Cluster: NewCluster(options)}
		if err := s.runPhases(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
