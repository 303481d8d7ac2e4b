package sim

import (
	"io"
	"maps"
	"runtime"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// requiredCounts are the simulator's events that the quick seeds must cover, besides replica.Counters.
var requiredCounts = []string{
	"ClustersOf3", "ClustersOf5", "ClustersOf7", "ClustersOf9", "MajorityHeals", "RequestedSwitches",
	"LostMessages", "DuplicatedMessages", "ReorderedMessages", "StalledLinks", "LimitedLinks", "Cuts", "Partitions", "Flaps",
	"Crashes", "KeptUnsyncedRecords", "LostUnsyncedRecords", "UnsyncedFlushes", "PowerLosses", "Pauses", "Resumes", "SlowDisks",
	string(Wipe), string(LostLog), string(LostStore), string(Rollback), "ClockJumps", "InterruptedRecoveries",
	"PowerOffs", "HiddenRollbacks", "SharedRollbacks", "TrustedDisks",
	"ExecutedAnswers", "NoQuorumAnswers", "OverloadedAnswers", "UnknownAnswers", "UnknownWritesExecuted", "KeylessReads",
	"PausedSteps", "LongRowLoads", "GlobalWrites",
}

func TestQuickSeeds(t *testing.T) {
	testutil.SkipIfShort(t)
	report := RunSeeds(0, 200, runtime.GOMAXPROCS(0))
	for _, failure := range report.Failures {
		t.Errorf("go run ./cmd/onetrip-sim --seed %d: %v", failure.Seed, failure.Err)
	}
	report.Counts["LocalReads"] = RunSeeds(firstLocalReadSeed, firstLocalReadSeed+5, 1).Counts["LocalReads"]
	for _, name := range requiredCounts {
		report.Counts[name] += 0
	}
	for _, name := range verdictCounts {
		delete(report.Counts, name)
	}
	delete(report.Counts, "Guards") // They need real commands, so the tests of package nodesim require both.
	delete(report.Counts, "InconclusiveGuards")
	for name, count := range report.Counts {
		if count == 0 {
			t.Errorf("no seed covers %s", name)
		}
	}
}

func TestSeedsAreDeterministic(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(10) {
		plain, traced := RunSeed(seed, nil), RunSeed(seed, io.Discard)
		if plain.Digest != traced.Digest || !maps.Equal(plain.Counts, traced.Counts) {
			t.Errorf("two runs of seed %d differ: %+v and %+v", seed, plain, traced)
		}
		if digests[plain.Digest] {
			t.Errorf("seed %d has the digest %x of an earlier seed", seed, plain.Digest)
		}
		digests[plain.Digest] = true
	}
}

func BenchmarkRunSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		RunSeed(seed, nil)
	}
}
