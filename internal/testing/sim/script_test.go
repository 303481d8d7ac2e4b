package sim

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var scriptSeedCount = flag.Uint64("script-seeds", 60, "number of seeds of TestRandomFaultsWithScripts")

func runWithScripts(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	options := drawOptions(random, 3)
	options.Seed, options.PausesSteps, options.HasLongRows = seed, seed%2 == 0, seed%4 == 0
	options.KeyCount = drawElement(random, 4, 8, 8, manyKeyCount)
	if hasLocalReads(seed) {
		options.MaxClockError = drawMilliseconds(random, 1, 10, 40)
	}
	s := &scenario{Cluster: NewCluster(options), scriptRate: drawElement(random, 0.02, 0.2, 0.5)}
	if err := s.runPhases(); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

func TestRandomFaultsWithScripts(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range *scriptSeedCount {
		runWithScripts(t, seed)
	}
}

func TestRandomFaultsWithScriptsAndLocalReads(t *testing.T) {
	testutil.SkipIfShort(t)
	for offset := range *scriptSeedCount {
		runWithScripts(t, firstLocalReadSeed+offset)
	}
}

func TestPipelineOfNewScriptsTakesThreeAttempts(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), nil)
	var scripts []*Operation
	for range 8 {
		scripts = append(scripts, s.nodes[0].Submit(Command{Session: 1, Keys: []Key{0}, UndeclaredKeys: []Key{1}, IsScript: true}))
	}
	s.requireExecuted(scripts...)
	for index, script := range scripts {
		if script.Result.AttemptCount > 3 {
			t.Errorf("script %d took %d attempts, expected at most 3", index, script.Result.AttemptCount)
		}
	}
}
