package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

const (
	testSiteCount                   = 7
	testSites     knowledge.SiteSet = 1<<testSiteCount - 1
)

func newMatrix(milliseconds float64) (matrix [][]float64) {
	for site := range testSiteCount {
		matrix = append(matrix, slices.Repeat([]float64{milliseconds}, testSiteCount))
		matrix[site][site] = 0
	}
	return matrix
}

// newInput returns a healthy cluster of the sites a to g as site a sees it, with one partition for each node of a site.
func newInput(nodesPerSite int) *Input {
	input := &Input{Observations: map[string]Observation{}, Delays: Delays{newMatrix(100), newMatrix(1), newMatrix(100)}}
	input.Sites, input.Nodes = strings.Split("abcdefg", ""), make([][]string, testSiteCount)
	for id := range nodesPerSite {
		placement := Placement{ID: id}
		for site, name := range input.Sites {
			node := fmt.Sprint(name, id)
			input.Nodes[site], placement.Nodes = append(input.Nodes[site], node), append(placement.Nodes, node)
			replica := Replica{VoterState: VoterState{IsServing: true, Connected: testSites}, Epoch: 1, Voters: testSites}
			input.Observations[node] = Observation{NodeReport: NodeReport{Replicas: map[int]Replica{id: replica}}, Round: 2}
		}
		input.Partitions = append(input.Partitions, placement)
	}
	return input
}

// changeReplicas changes the reports of partition 0 at sites.
func (i *Input) changeReplicas(sites knowledge.SiteSet, change func(*Replica)) {
	for site := range sites.All() {
		if replicas := i.Observations[i.Nodes[site][0]].Replicas; replicas != nil {
			replica := replicas[0]
			change(&replica)
			replicas[0] = replica
		}
	}
}

func stopServing(r *Replica) { r.IsServing, r.UnusableReason = false, ReasonNotVoting }

// failNodes fails the nodes of partition 0 at sites.
func (i *Input) failNodes(sites knowledge.SiteSet) {
	for site := range sites.All() {
		i.Observations[i.Nodes[site][0]], i.Delays.RoundTrips[0][site] = Observation{Round: 2, HasFailed: true}, 0
	}
	i.changeReplicas(testSites, func(r *Replica) {
		if r.Connected &^= sites; r.Connected.Count() < knowledge.GetMajority(testSiteCount) {
			stopServing(r)
		} else {
			r.Voters &^= sites
		}
	})
}

func (i *Input) cutLink(first, second knowledge.Site) {
	i.changeReplicas(knowledge.NewSiteSet(first), func(r *Replica) { r.Connected = r.Connected.Without(second) })
	i.changeReplicas(knowledge.NewSiteSet(second), func(r *Replica) { r.Connected = r.Connected.Without(first) })
}

func TestAssessClusterNamesEffectAndCause(t *testing.T) {
	changeAll := func(change func(*Replica)) func(*Input) {
		return func(i *Input) { i.changeReplicas(testSites, change) }
	}
	for expectedSummary, testCase := range map[string]struct {
		applyFault       func(*Input)
		expectedSeverity Severity
		expectedMargin   int
	}{
		"Writes commit, and all 7 sites vote":                      {func(*Input) {}, SeverityOK, 3},
		"Writes commit, but g is down":                             {func(i *Input) { i.failNodes(0b1000000) }, SeverityWarning, 2},
		"Writes commit, but one more site failure can stop writes": {func(i *Input) { i.failNodes(0b1110000) }, SeverityCritical, 0},
		"Writes are refused: no majority without d, e, f and g":    {func(i *Input) { i.failNodes(0b1111000) }, SeverityCritical, -1},
		"Writes are refused here: this node is isolated":           {func(i *Input) { i.failNodes(0b1111110) }, SeverityCritical, -1},
		"Writes commit, but the link b–c is cut":                   {func(i *Input) { i.cutLink(1, 2) }, SeverityWarning, 2},
		"Writes commit, but the link a–b is cut": {func(i *Input) {
			i.cutLink(0, 1)
			i.Observations["b0"] = Observation{Round: 2, HasFailed: true}
		}, SeverityWarning, 2},
		"Writes commit, but the link b–c is degraded":     {func(i *Input) { i.Delays.Jitter[1][2] = 60 }, SeverityWarning, 3},
		"Writes commit, but the network of a is degraded": {func(i *Input) { i.Delays.RoundTrips[0] = newMatrix(250)[0] }, SeverityWarning, 3},
		"Writes commit, but the data differs at c": {func(i *Input) {
			i.changeReplicas(0b100000, func(r *Replica) { r.DifferingSites = []string{"c"} })
		}, SeverityCritical, 3},
		"Writes commit, but 2 commands wait for another partition": {changeAll(func(r *Replica) { r.SuspendedCount = 2 }), SeverityWarning, 3},
		"Writes commit, but a replica has halted at b": {func(i *Input) {
			i.changeReplicas(0b10, func(r *Replica) { stopServing(r); r.IsHalted = true })
		}, SeverityCritical, 2},
		"Writes commit, but a replica at b is blocked": {func(i *Input) {
			i.changeReplicas(0b10, func(r *Replica) { r.UnusableReason = "is blocked" })
		}, SeverityWarning, 2},
		"Writes commit, but absolute deadlines are refused": {func(i *Input) {
			i.Observations["c0"] = Observation{NodeReport: NodeReport{Replicas: i.Observations["c0"].Replicas, PendingClockStep: time.Hour, ClockError: time.Hour}, Round: 2}
		}, SeverityCritical, 3},
		"Writes commit, but a wall clock is wrong at c": {func(i *Input) {
			i.Observations["c0"] = Observation{NodeReport: NodeReport{Replicas: i.Observations["c0"].Replicas, ClockError: -time.Hour}, Round: 2}
		}, SeverityWarning, 3},
		"Writes commit, but reads are not local at c": {func(i *Input) {
			i.Observations["c0"] = Observation{NodeReport: NodeReport{Replicas: i.Observations["c0"].Replicas, ClockDoubt: "cause"}, Round: 2}
		}, SeverityWarning, 3},
		"Writes commit, but 95% of the commands are refused or unknown": {func(i *Input) { i.RefusalShare = 0.95 }, SeverityCritical, 3},
		"Writes commit, but some commands are refused or unknown":       {func(i *Input) { i.RefusalShare = 0.01 }, SeverityWarning, 3},
		"Writes are refused: the majority depends on a rebooted site": {
			changeAll(func(r *Replica) { stopServing(r); r.Refusal = "cause" }), SeverityCritical, -1},
		"Writes are refused: too many replicas have halted": {
			changeAll(func(r *Replica) { stopServing(r); r.IsHalted, r.Refusal = true, "cause" }), SeverityCritical, -1},
		"Writes are refused: a restore is not known to have finished": {
			changeAll(func(r *Replica) { r.IsRestoring, r.Refusal = true, "cause" }), SeverityCritical, -1},
		"Writes are refused: no reachable replica is initialized": {
			changeAll(func(r *Replica) { stopServing(r); r.Epoch, r.Refusal = 0, "cause" }), SeverityCritical, -1},
		"Writes are refused: no connected majority of caught-up voters": {changeAll(stopServing), SeverityCritical, -1},
	} {
		input := newInput(1)
		testCase.applyFault(input)
		if c := AssessCluster(*input); c.Summary != expectedSummary || c.Severity != testCase.expectedSeverity || c.Margin != testCase.expectedMargin {
			t.Errorf("the health is %s:\n%sexpected %s, %q and a margin of %d", c.Severity, c.FormatText(), testCase.expectedSeverity, expectedSummary, testCase.expectedMargin)
		}
	}
}

func TestNodeWithOneLinkReportsItsMarginAsALowerBound(t *testing.T) {
	input := newInput(1)
	for site := range testSites.Without(0).Without(1).All() {
		input.cutLink(0, site)
		input.Observations[input.Nodes[site][0]] = Observation{Round: 2, HasFailed: true}
	}
	input.changeReplicas(0b1, stopServing)
	const expected = "Writes commit, but this node cannot confirm that writes survive one more site failure"
	if c := AssessCluster(*input); c.Summary != expected || c.Margin != 0 || !slices.Equal(c.Conditions[0].Sites, input.Sites[2:]) {
		t.Errorf("the health is:\n%sexpected %q, a margin of 0 and the sites c to g", c.FormatText(), expected)
	}
}

func TestIsolatedNodeCallsNoSiteDown(t *testing.T) {
	input := newInput(1)
	input.failNodes(testSites.Without(0))
	c := AssessCluster(*input)
	if !c.IsIsolated || len(c.Conditions) != 1 || slices.ContainsFunc(c.Sites[1:], func(site Site) bool { return site.State != SiteUnknown }) {
		t.Errorf("the health is %+v; expected an isolated node, and unknown sites", c)
	}
}

func TestNodesWithoutReplicasAreUninitialized(t *testing.T) {
	input := newInput(1)
	for node := range input.Observations {
		input.Observations[node] = Observation{Round: 1}
	}
	if c := AssessCluster(*input); c.Writes != WritesRefused || c.Conditions[0].Kind != KindUninitialized {
		t.Errorf("the health is %sexpected an uninitialized cluster", c.FormatText())
	}
}

func TestOnePartitionWithoutMajority(t *testing.T) {
	input := newInput(2)
	input.failNodes(0b1111000)
	const expected = "Writes to 1 of 2 partitions are refused: no majority without d, e, f and g"
	if c := AssessCluster(*input); c.Summary != expected || c.Margin != -1 || c.Sites[3].State != SitePartlyVoting {
		t.Errorf("the health is %+v; expected %q", c, expected)
	}
}

func TestEarlierReportsDoNotHideLostMajority(t *testing.T) {
	input := newInput(2)
	input.failNodes(0b1111000)
	for _, node := range input.Partitions[1].Nodes {
		input.Observations[node] = Observation{NodeReport: input.Observations[node].NodeReport, Round: 1}
	}
	if c := AssessCluster(*input); c.Writes != WritesRefused || !slices.Equal(c.Conditions[0].Partitions, []int{0, 1}) {
		t.Errorf("the health is %sexpected one cause for both partitions", c.FormatText())
	}
}

func TestServingReplicaStandsInForUnpolledOnes(t *testing.T) {
	input := newInput(2)
	input.failNodes(0b1000000)
	input.Observations = map[string]Observation{"a0": input.Observations["a0"]}
	if c := AssessCluster(*input); c.Margin != 2 || c.Writes != WritesUnknown || c.Partitions[1].Severity != SeverityUnknown {
		t.Errorf("the health is %+v; expected a margin of 2, and an unknown partition 1", c)
	}
}

func TestFloorIgnoresDelayAboveBaseline(t *testing.T) {
	var baseline Baseline
	input := newInput(1)
	baseline.AddSample(0, newMatrix(100))
	baseline.AddSample(time.Second, newMatrix(0))
	for index, expected := range []float64{100, 100, 300} {
		baseline.AddSample(time.Duration(index)*baselinePeriod+time.Minute, newMatrix(300))
		input.Delays.RoundTrips, input.Delays.Baseline = newMatrix(300), baseline.GetRoundTrips(testSiteCount)
		if floor := AssessCluster(*input).Sites[0].Floor; floor != expected {
			t.Errorf("in period %d the floor is %v ms; expected %v", index, floor, expected)
		}
	}
}

func TestCheckReadinessNamesCause(t *testing.T) {
	for expected, readiness := range map[string]Readiness{
		"<nil>":              {IsMember: true, HasServingRoute: true},
		"stopping":           {IsMember: true, HasServingRoute: true, IsDraining: true},
		"not a member":       {HasServingRoute: true},
		"partition 2":        {IsMember: true, HasServingRoute: true, StoppedPartitions: []int{5, 2}},
		"no serving replica": {IsMember: true},
	} {
		if err := CheckReadiness(readiness); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("CheckReadiness(%+v) returned %v; expected %q", readiness, err, expected)
		}
	}
}
