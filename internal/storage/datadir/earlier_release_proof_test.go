package datadir

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// directoryRun is one run of a node. Release 05be01f4 uses the proofs without ClaimProofs.
type directoryRun struct {
	path             string
	isEarlierRelease bool
}

func TestProofHoldsOnlyInTheLastDataDirectoryIfEitherReleaseRan(t *testing.T) {
	const bootstrap, voteDigest, first, second = 7, 9, "/first", "/second"
	for name, test := range map[string]struct {
		runs       []directoryRun
		isVerified bool // in the last run
	}{
		"earlier release on the other directory": {[]directoryRun{{first, false}, {second, true}, {first, false}}, false},
		"upgrade at the return":                  {[]directoryRun{{first, true}, {second, true}, {first, false}}, false},
		"rollback at the return":                 {[]directoryRun{{first, false}, {second, false}, {first, true}}, false},
		"upgrade on the other directory":         {[]directoryRun{{first, true}, {second, false}, {first, true}}, false},
		"rollback at a second return":            {[]directoryRun{{first, false}, {second, false}, {first, false}, {second, true}}, false},
		"rollback after the upgrade's return":    {[]directoryRun{{first, true}, {second, true}, {first, false}, {second, true}}, false},
		"upgrade after a move":                   {[]directoryRun{{first, true}, {second, true}, {second, false}}, true},
		"restart after the return":               {[]directoryRun{{first, false}, {second, true}, {second, true}, {first, false}, {first, false}}, true},
	} {
		for memoryName, memory := range map[string]*diskproof.Memory{"simulated memory": {}, "runtime directory": nil} {
			t.Run(name+"/"+memoryName, func(t *testing.T) {
				runtimeDirectory := t.TempDir()
				t.Setenv(diskproof.DirectoryVariable, runtimeDirectory)
				t.Cleanup(func() { testutil.RequireNoError(t, diskproof.RemoveDirectory(runtimeDirectory)) })
				options := Options{FileSystem: vfs.NewMem(), Memory: memory, Logger: slog.New(slog.DiscardHandler)}
				versions, lineages := map[string]replica.DiskVersion{}, map[string]uint64{}
				var hasProof, hasLineage bool
				for index, run := range test.runs {
					d := &Directory{Options: options, Path: run.path, nodeName: "self", previousPath: run.path}
					if versions[run.path] == 0 && index > 0 { // It is a copy of the first.
						d.previousPath, versions[run.path] = first, versions[first]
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
				if hasProof != test.isVerified || hasLineage != test.isVerified {
					t.Errorf("hasProof is %t and hasLineage is %t; expected %t for both", hasProof, hasLineage, test.isVerified)
				}
			})
		}
	}
}

// The directories have no store, so the only proof is that of the vote on the membership.
func TestVoteProofWithoutReplicasIsVoidAfterEarlierReleaseRanElsewhere(t *testing.T) {
	const bootstrap, voteDigest, first, second = 7, 9, "/first", "/second"
	checkReturn := func(isEarlierRelease bool) error {
		options := Options{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}, Logger: slog.New(slog.DiscardHandler)}
		var lineages []uint64
		for _, run := range []directoryRun{{first, false}, {second, isEarlierRelease}, {first, false}} {
			d := &Directory{Options: options, Path: run.path, nodeName: "self", previousPath: first}
			testutil.RequireNoError(t, d.FileSystem.MkdirAll(d.Path, 0o700))
			if !run.isEarlierRelease {
				testutil.RequireNoError(t, d.ClaimProofs(bootstrap))
			}
			vote, err := d.Memory.OpenVote(d.Path, voteDigest)
			testutil.RequireNoError(t, err)
			lineages = append(lineages, vote.GetLineage())
		}
		if lineages[2] == lineages[0] {
			return errors.New("the vote in /first has kept its lineage after a run on /second; expected a new one")
		}
		return nil
	}
	testutil.RequireNoError(t, checkReturn(false))
	knownissue.ExpectFailure(t, func() error { return checkReturn(true) })
}
