package membership

import "testing"

func TestDigestTellsAncestorFromFork(t *testing.T) {
	first := New(buildCluster("a:01", "b:0", "c:0"), 1)
	ancestor, fork := first.WithoutNodes(nil), first.WithoutNodes([]string{"a1"})
	for current := ancestor; current.Version <= ancestor.Version+maxAncestorCount; current = current.WithoutNodes(nil) {
		if current.ContradictsDigest(2, ancestor.ComputeDigest()) || !current.ContradictsDigest(2, fork.ComputeDigest()) {
			t.Fatalf("version %d does not tell its ancestor of version 2 from a fork", current.Version)
		}
	}
}
