package sim

import (
	"runtime"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestDiskCopySeeds(t *testing.T) { checkSeedRange(t, FirstDiskCopySeed, "DiskCopies") }

func TestOutdatedTimeBoundsSeeds(t *testing.T) {
	checkSeedRange(t, firstOutdatedTimeBoundsSeed, "OutdatedStamps")
}

func TestLargePayloadSeeds(t *testing.T) { checkSeedRange(t, firstLargePayloadSeed, "LargePayloads") }

func TestDoubleRollbackSeeds(t *testing.T) {
	testutil.SkipIfShort(t)
	checkSeedRange(t, firstDoubleRollbackSeed, "DoubleRollbacks")
}

func TestFaultyBootstrapSeeds(t *testing.T) {
	checkSeedRange(t, firstFaultyBootstrapSeed, "InterruptedFoundings")
}

func checkSeedRange(t *testing.T, firstSeed uint64, expectedEvent string) {
	report := RunSeeds(firstSeed, firstSeed+60, runtime.GOMAXPROCS(0))
	for _, failure := range report.Failures {
		t.Errorf("go run ./cmd/onetrip-sim --seed %d: %v", failure.Seed, failure.Err)
	}
	if report.Counts[expectedEvent] == 0 {
		t.Errorf("no seed covers %s", expectedEvent)
	}
}

// In this seed an epoch freezes while its delegate defers forwarded proposals.
func TestDelegateOfFrozenEpochStaysConnected(t *testing.T) {
	for _, failure := range RunSeed(FirstSlotMigrationSeed+firstLocalReadSeed+463, nil).Failures {
		t.Error(failure.Err)
	}
}
