package membership

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// buildCluster takes a description such as "a:012" for each site: its name, and one digit for each node.
func buildCluster(sites ...string) *config.Cluster {
	cluster := &config.Cluster{Name: "shop"}
	for _, description := range sites {
		site, digits, _ := strings.Cut(description, ":")
		cluster.Sites = append(cluster.Sites, config.Site{Name: site})
		for _, digit := range digits {
			name := site + string(digit)
			cluster.Nodes = append(cluster.Nodes, config.Node{Name: name, Site: site, PeerAddress: name + ":1"})
		}
	}
	return cluster
}

func isAlwaysReachable(string) bool { return true }

func describePartitions(m *Membership) string {
	var text []string
	for _, partition := range m.Partitions {
		text = append(text, fmt.Sprint(partition.ID, partition.Nodes))
	}
	return strings.Join(text, " ")
}

func TestPlanMovesOnlyWhatIsNeeded(t *testing.T) {
	for _, test := range []struct {
		target            []string
		expected          string
		expectedMoveCount int
	}{
		{[]string{"a:0123", "b:0123", "c:0123"}, "0 [a0 b0 c0] 1 [a1 b1 c1] 2 [a2 b2 c2] 3 [a3 b3 c3]", 0},
		{[]string{"a:02", "b:02", "c:02"}, "0 [a0 b0 c0] 2 [a2 b2 c2]", 0},
		{[]string{"a:02", "b:012", "c:012"}, "0 [a0 b0 c0] 1 [a0 b1 c1] 2 [a2 b2 c2]", 1},
		{[]string{"a:902", "b:210", "c:012"}, "0 [a0 b0 c0] 1 [a9 b1 c1] 2 [a2 b2 c2]", 1},
		{[]string{"a:0123", "b:012", "c:012"}, "0 [a0 b0 c0] 1 [a1 b1 c1] 2 [a2 b2 c2] 3 [a3 b0 c0]", 0},
		{[]string{"a:012", "z:01", "c:012"}, "0 [a0 z0 c0] 1 [a1 z1 c1] 2 [a2 z0 c2]", 3},
		{[]string{"a:12", "b:02", "c:02"}, "0 [a1 b0 c0] 2 [a2 b2 c2]", 1},
	} {
		steps := New(buildCluster("a:012", "b:012", "c:012"), 1).PlanSteps(NewTarget(buildCluster(test.target...)), isAlwaysReachable)
		moveCount := 0
		for _, step := range steps {
			if step.Action == ActionDrain {
				moveCount += len(step.Partitions)
			}
		}
		if actual := describePartitions(steps[len(steps)-1].Next); actual != test.expected || moveCount != test.expectedMoveCount {
			t.Errorf("%v gives %s by %d moves, expected %s by %d", test.target, actual, moveCount, test.expected, test.expectedMoveCount)
		}
	}
}

func TestOldNodeKeepsItsPeersUntilItsSuccessorServes(t *testing.T) {
	cluster := buildCluster("a:01", "b:01", "c:01")
	for _, step := range New(cluster, 1).PlanSteps(NewTarget(buildCluster("a:02", "b:01", "c:01")), isAlwaysReachable)[:4] {
		_, layout := step.Next.Resolve(cluster, step.Next)
		if actual, expected := layout.GetPeers(1), []config.NodeID{0, 3, 5, 6}; !slices.Equal(actual, expected) {
			t.Errorf("after %q the peers of a1 are %v, expected %v", step.Description, actual, expected)
		}
	}
}

func TestUnreachableReplicaMovesFirst(t *testing.T) {
	steps := New(buildCluster("a:0", "b:0", "c:0"), 1).PlanSteps(NewTarget(buildCluster("a:1", "b:0", "c:1")), func(name string) bool { return name != "c0" })
	if actual, expected := steps[1].Description, "drain and stop partition 0 on node c0"; actual != expected {
		t.Errorf("the second step is %q, expected %q", actual, expected)
	}
}

func TestCheckTargetRefusesMistakenFiles(t *testing.T) {
	current := New(buildCluster("a:01", "b:01", "c:01"), 1)
	for expected, modify := range map[string]func(*config.Cluster){
		`describes cluster "other"`:          func(c *config.Cluster) { c.Name = "other" },
		"the site count cannot change":       func(c *config.Cluster) { *c = *buildCluster("a:0", "b:0", "c:0", "d:0", "e:0") },
		"the order of sites cannot change":   func(c *config.Cluster) { slices.Reverse(c.Sites) },
		`"a1" is at site "b" in the file`:    func(c *config.Cluster) { c.Nodes[1].Site = "b" },
		`"a0" is at site "z" in the file`:    func(c *config.Cluster) { c.Sites[0].Name, c.Nodes[0].Site, c.Nodes[1].Site = "z", "z", "z" },
		`the peer address a1:1 of node "a1"`: func(c *config.Cluster) { c.Nodes[1].Name = "renamed" },
		`"a0" is listed twice`:               func(c *config.Cluster) { c.Nodes[1].Name = "a0" },
		`site "a" has no nodes`:              func(c *config.Cluster) { c.Nodes = c.Nodes[2:] },
		"partition_count -1":                 func(c *config.Cluster) { c.PartitionCount = -1 },
	} {
		cluster := buildCluster("a:01", "b:01", "c:01")
		modify(cluster)
		if err := current.CheckTarget(NewTarget(cluster)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestResolveKeepsIndexesAndTheFilesAddresses(t *testing.T) {
	first, file := New(buildCluster("a:01", "b:0", "c:0"), 1), buildCluster("a:21", "b:0", "z:0")
	file.Nodes[1].PeerAddress = "from-file:1"
	cluster, layout := first.Resolve(file, New(file, 0))
	if node := cluster.Nodes[layout.GetNode(0, 0)]; node.Name != "a0" || cluster.Nodes[0].Name != "a2" || layout.GetPeers(0) != nil {
		t.Errorf("the nodes are %+v, expected a2 at index 0 as no member and partition 0 on a0", cluster.Nodes)
	}
	next := first.newSuccessor()
	next.FindNode("b0").Addresses.Peer = "changed:1"
	cluster, _ = next.Resolve(cluster, first)
	if a1, b0 := cluster.Nodes[1].PeerAddress, cluster.Nodes[2].PeerAddress; a1 != "from-file:1" || b0 != "changed:1" {
		t.Errorf("a1 is at %s and b0 at %s, expected from-file:1 and changed:1", a1, b0)
	}
}

// The target changes after a random number of steps, as when an operator interrupts a change and edits the file.
func TestInterruptedPlansStaySafeAndConverge(t *testing.T) {
	testutil.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 2))
	current := New(buildCluster("a:012", "b:012", "c:012"), 1)
	for range 3000 {
		sites := []string{"a:", "b:", "c:"}
		for site := range sites {
			for _, digit := range random.Perm(6)[:1+random.IntN(5)] {
				sites[site] += fmt.Sprint(digit)
			}
		}
		cluster := buildCluster(sites...)
		cluster.PartitionCount = random.IntN(3) * random.IntN(5)
		target := NewTarget(cluster)
		if err := current.CheckTarget(target); err != nil {
			t.Fatal(err)
		}
		steps, previous := current.PlanSteps(target, func(name string) bool { return name != "c3" }), current
		for _, step := range steps {
			checkStep(t, previous, step)
			if previous = step.Next; random.IntN(4) == 0 {
				current = previous
			}
		}
		checkResult(t, previous, target)
	}
}

func checkStep(t *testing.T, previous *Membership, step *Step) {
	t.Helper()
	next, movingSites := step.Next, knowledge.SiteSet(0)
	for _, old := range previous.Partitions {
		if next.FindPartition(old.ID) == nil && old.State != StateBootstrap && (old.State != StateRetiring || step.Action != ActionClose) {
			t.Fatalf("%q deletes %+v, which may own slots", step.Description, old)
		}
	}
	for _, partition := range next.Partitions {
		old := previous.FindPartition(partition.ID)
		if partition.OldNode != "" && next.FindNode(partition.OldNode).IsLeaving {
			t.Fatalf("%q lets the old node of %+v leave", step.Description, partition)
		}
		if old == nil && partition.ID < previous.NextPartition {
			t.Fatalf("%q reuses the ID %d", step.Description, partition.ID)
		}
		for site := range knowledge.Site(len(next.Sites)) {
			if node := next.FindNode(partition.Nodes[site]); node == nil || node.IsLeaving || node.Site != site {
				t.Fatalf("%q places %+v on the node %+v", step.Description, partition, node)
			}
			isRestarted := old != nil && (old.Nodes[site] != partition.Nodes[site] || old.IsStopped(site) && !partition.IsStopped(site))
			if isRestarted && (old.State != StateFenced || old.MovingSite != site || step.Action != ActionConfirmFence) {
				t.Fatalf("%q changes %+v to %+v without a fence", step.Description, old, partition)
			}
			if partition.IsMoving(site) {
				movingSites = movingSites.With(site)
			}
		}
	}
	if movingSites.Count() > 1 || next.Partitions[0].State == StateBootstrap || next.Version != previous.Version+1 {
		t.Fatalf("%q gives %+v", step.Description, next)
	}
}

func checkResult(t *testing.T, result *Membership, target *Target) {
	t.Helper()
	if ids := result.GetPartitionIDs(StateActive); len(ids) != target.PartitionCount || len(ids) != len(result.Partitions) || !result.IsBalanced {
		t.Fatalf("the result is %+v, expected %d active and balanced partitions", result, target.PartitionCount)
	}
	for site := range knowledge.Site(len(target.Sites)) {
		var loads []int
		replicaCount := 0
		for _, name := range target.getSiteNodes(site) {
			hosted := slices.DeleteFunc(result.GetPartitionIDs(StateActive), func(id placement.PartitionID) bool { return result.FindPartition(id).Nodes[site] != name })
			loads, replicaCount = append(loads, len(hosted)), replicaCount+len(hosted)
		}
		if slices.Max(loads)-slices.Min(loads) > 1 || replicaCount != target.PartitionCount {
			t.Fatalf("the nodes of site %d hold %v replicas in %s", site, loads, describePartitions(result))
		}
	}
}
