package datadir

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOnlyARunOfTheSameNodeOnAnotherPathVoidsProofs(t *testing.T) {
	const bootstrap, voteDigest = 7, 9
	stored := replica.DiskProof{Incarnation: 1, Boot: 2, Version: 3}
	for name, test := range map[string]struct {
		bootstrap      membership.BootstrapID
		nodeName, path string
		isVoided       bool
	}{
		"restart":         {bootstrap, "self", "/first", false},
		"another cluster": {bootstrap + 1, "self", "/second", false},
		"another node":    {bootstrap, "other", "/second", false},
		"another path":    {bootstrap, "self", "/second", true},
	} {
		options := Options{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}, Logger: slog.New(slog.DiscardHandler)}
		first, other := &Directory{Options: options, Path: "/first", nodeName: "self"}, &Directory{Options: options, Path: test.path, nodeName: test.nodeName}
		for _, d := range []*Directory{first, other} {
			testutil.RequireNoError(t, d.FileSystem.MkdirAll(d.GetStoreDirectory(0), 0o700))
		}
		readLineage := func() uint64 {
			vote, err := options.Memory.OpenVote(first.Path, voteDigest)
			testutil.RequireNoError(t, err)
			return vote.GetLineage()
		}
		replicaProof, copyProof, err := first.openProofs(0)
		testutil.RequireNoError(t, err)
		replicaProof.StoreProof(stored)
		copyProof.StoreProof(stored)
		lineage := readLineage()

		testutil.RequireNoError(t, other.SaveMembership(&membership.Membership{Bootstrap: test.bootstrap}, paxos.Acceptor{}))
		testutil.RequireNoError(t, first.ClaimProofs(bootstrap))
		for file, isVoided := range map[string]bool{"proof": replicaProof.LoadProof() != stored, "proof of the log's copy": copyProof.LoadProof() != stored, "vote": readLineage() != lineage} {
			if isVoided != test.isVoided {
				t.Errorf("%s: isVoided is %t for the %s; expected %t", name, isVoided, file, test.isVoided)
			}
		}
	}
}
