//go:build linux

package nodesim

import (
	"flag"
	"fmt"
	"regexp"
	"sync"
	"testing"
)

var isRuntimeDeterministic = flag.Bool("deterministic", false, "the build has the overlay of scripts/deterministic-runtime.sh")

func TestSeedReplaysExactly(t *testing.T) {
	if !*isRuntimeDeterministic {
		t.Skip("the stock runtime is not deterministic; run 'make simulation'")
	}
	t.Parallel()
	var digests [2]string
	var runs sync.WaitGroup
	for index := range digests {
		runs.Go(func() {
			output := runChildProcess(t, "TestSiteRoutesAroundItsKilledNode", *firstSeed, fmt.Sprint("-real-timer=", index == 1))
			digests[index] = regexp.MustCompile(`trace digest \w+`).FindString(output)
		})
	}
	if runs.Wait(); digests[0] == "" || digests[0] != digests[1] {
		t.Errorf("two runs of seed %d have %q, expected equal digests", *firstSeed, digests)
	}
}
