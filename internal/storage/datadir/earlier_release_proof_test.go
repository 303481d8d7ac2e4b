package datadir

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const firstPath, secondPath = "/first", "/second"

// directoryRun is one run of a node. Release 05be01f4 uses the proofs without ClaimProofs.
type directoryRun struct {
	path             string
	isEarlierRelease bool
}

// replayRuns reports whether the last of runs finds the proofs of its replica and of its vote.
func replayRuns(t *testing.T, memory *diskproof.Memory, runs []directoryRun) (hasProof, hasLineage bool) {
	const bootstrap, voteDigest = 7, 9
	options := Options{FileSystem: vfs.NewMem(), Memory: memory, Logger: slog.New(slog.DiscardHandler)}
	versions, lineages := map[string]replica.DiskVersion{}, map[string]uint64{}
	for index, run := range runs {
		d := &Directory{Options: options, Path: run.path, nodeName: "self", previousPath: run.path}
		if versions[run.path] == 0 && index > 0 { // It is a copy of the first.
			d.previousPath, versions[run.path] = firstPath, versions[firstPath]
		}
		testutil.RequireNoError(t, d.FileSystem.MkdirAll(d.GetStoreDirectory(0), 0o700))
		if !run.isEarlierRelease {
			testutil.RequireNoError(t, d.ClaimProofs(bootstrap))
		}
		proof, err := memory.Open(d.GetStoreDirectory(0))
		testutil.RequireNoError(t, err)
		vote, err := memory.OpenVote(d.Path, voteDigest)
		testutil.RequireNoError(t, err)
		hasProof, hasLineage = proof.LoadProof().Incarnation != 0, vote.GetLineage() == lineages[run.path]
		versions[run.path], lineages[run.path] = versions[run.path]+1, vote.GetLineage()
		proof.StoreProof(replica.DiskProof{Incarnation: 1, Boot: replica.BootID(index + 1), Version: versions[run.path]})
	}
	return hasProof, hasLineage
}

func TestProofHoldsOnlyInTheLastDataDirectoryIfEitherReleaseRan(t *testing.T) {
	for name, test := range map[string]struct {
		runs       []directoryRun
		isVerified bool // in the last run
	}{
		"earlier release on the other directory": {[]directoryRun{{firstPath, false}, {secondPath, true}, {firstPath, false}}, false},
		"upgrade at the return":                  {[]directoryRun{{firstPath, true}, {secondPath, true}, {firstPath, false}}, false},
		"rollback at the return":                 {[]directoryRun{{firstPath, false}, {secondPath, false}, {firstPath, true}}, false},
		"upgrade on the other directory":         {[]directoryRun{{firstPath, true}, {secondPath, false}, {firstPath, true}}, false},
		"rollback at a second return":            {[]directoryRun{{firstPath, false}, {secondPath, false}, {firstPath, false}, {secondPath, true}}, false},
		"rollback after the upgrade's return":    {[]directoryRun{{firstPath, true}, {secondPath, true}, {firstPath, false}, {secondPath, true}}, false},
		"upgrade after a move":                   {[]directoryRun{{firstPath, true}, {secondPath, true}, {secondPath, false}}, true},
		"restart after the return":               {[]directoryRun{{firstPath, false}, {secondPath, true}, {secondPath, true}, {firstPath, false}, {firstPath, false}}, true},
	} {
		for memoryName, memory := range map[string]*diskproof.Memory{"simulated memory": {}, "runtime directory": nil} {
			t.Run(name+"/"+memoryName, func(t *testing.T) {
				runtimeDirectory := t.TempDir()
				t.Setenv(diskproof.DirectoryVariable, runtimeDirectory)
				t.Cleanup(func() { testutil.RequireNoError(t, diskproof.RemoveDirectory(runtimeDirectory)) })
				hasProof, hasLineage := replayRuns(t, memory, test.runs)
				if hasProof != test.isVerified || hasLineage != test.isVerified {
					t.Errorf("hasProof is %t and hasLineage is %t; expected %t for both", hasProof, hasLineage, test.isVerified)
				}
			})
		}
	}
}

func TestProofIsVoidIfEarlierReleaseRunsElsewhereAndReturns(t *testing.T) {
	hasProof, hasLineage := replayRuns(t, &diskproof.Memory{}, []directoryRun{{firstPath, false}, {secondPath, true}, {firstPath, true}})
	knownissue.ExpectFailure(t, func() error {
		if hasProof || hasLineage {
			return fmt.Errorf("hasProof is %t and hasLineage is %t after the return; expected false for both", hasProof, hasLineage)
		}
		return nil
	})
}

// replayRunsWithoutReplicas returns the lineage of each run. The directories have no store, so the only proof is that of the vote on the membership.
func replayRunsWithoutReplicas(t *testing.T, runs ...directoryRun) (lineages []uint64) {
	const bootstrap, voteDigest = 7, 9
	options := Options{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}, Logger: slog.New(slog.DiscardHandler)}
	for _, run := range runs {
		d := &Directory{Options: options, Path: run.path, nodeName: "self", previousPath: firstPath}
		testutil.RequireNoError(t, d.FileSystem.MkdirAll(d.Path, 0o700))
		if !run.isEarlierRelease {
			testutil.RequireNoError(t, d.ClaimProofs(bootstrap))
		}
		vote, err := d.Memory.OpenVote(d.Path, voteDigest)
		testutil.RequireNoError(t, err)
		lineages = append(lineages, vote.GetLineage())
	}
	return lineages
}

func TestVoteProofWithoutReplicasIsVoidAfterEarlierReleaseRanElsewhere(t *testing.T) {
	for _, between := range []directoryRun{{secondPath, false}, {secondPath, true}, {firstPath, false}, {firstPath, true}} {
		lineages := replayRunsWithoutReplicas(t, directoryRun{firstPath, false}, between, directoryRun{firstPath, false})
		if hasLineage, expected := lineages[2] == lineages[0], between.path == firstPath; hasLineage != expected {
			t.Errorf("hasLineage is %t after the run %+v; expected %t", hasLineage, between, expected)
		}
	}
}

func TestVoteProofWithoutReplicasIsVoidAtRollbackToOtherDirectory(t *testing.T) {
	lineages := replayRunsWithoutReplicas(t, directoryRun{secondPath, true}, directoryRun{firstPath, false}, directoryRun{secondPath, true})
	knownissue.ExpectFailure(t, func() error {
		if lineages[2] == lineages[0] {
			return fmt.Errorf("the vote in %s has kept its lineage after a run on %s; expected a new one", secondPath, firstPath)
		}
		return nil
	})
}
