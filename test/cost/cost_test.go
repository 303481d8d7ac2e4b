// Package cost checks that every accepted request has bounded work and allocations.
package cost

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// instrumentedPackages are those in which execution spends its time.
const instrumentedPackages = "./probe,../../internal/command/...,../../internal/cluster/slotmap,../../internal/consensus/order,../../internal/frontend/resp," +
	"../../internal/storage/rowformat,../../internal/platform/...,internal/strconv,math/big,bytes,strings,slices,sort"

// The work of a request is the number of basic blocks that it executes, which the compiler's coverage counters record.
// So it depends neither on the machine's speed nor on what the code charges.
func TestCostAtTheLimitsIsBounded(t *testing.T) {
	testutil.SkipIfShort(t)
	const maxShardCount = 16
	probe, shardCount := filepath.Join(t.TempDir(), "probe"), min(runtime.GOMAXPROCS(0), maxShardCount)
	if output, err := exec.Command("go", "build", "-covermode=count", "-ldflags=-checklinkname=0", "-coverpkg="+instrumentedPackages, "-o", probe, "./probe").CombinedOutput(); err != nil {
		t.Fatalf("build the probe: %v\n%s", err, output)
	}
	for shardIndex := range shardCount {
		t.Run(strconv.Itoa(shardIndex), func(t *testing.T) {
			t.Parallel()
			run := exec.Command(probe, "-shard", strconv.Itoa(shardIndex), "-shards", strconv.Itoa(shardCount))
			run.Env = append(run.Environ(), "GOCOVERDIR="+t.TempDir(), "GOMAXPROCS=2")
			output, err := run.CombinedOutput()
			if err != nil || len(output) == 0 {
				t.Errorf("the probe printed %d bytes, and ended with the error %v", len(output), err)
			}
			for line := range strings.Lines(string(output)) {
				if !strings.HasPrefix(line, "ok ") {
					t.Error(line)
				} else if testing.Verbose() {
					t.Log(line)
				}
			}
		})
	}
}
