// Package health derives the health of a node and of its cluster from the reports of replicas. It has no I/O and no
// clock. 'onetrip status', 'onetrip safe-to-stop', /readyz, the metrics and the status page all show its results.
package health

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Replica is the report of one replica.
type Replica struct {
	VoterState
	// Epoch is 0 if the replica knows none.
	Epoch  order.Epoch `json:"epoch"`
	Scheme string      `json:"scheme"`
	// Voters are the live sites of Epoch.
	Voters   knowledge.SiteSet `json:"voters"`
	IsHalted bool              `json:"halted,omitempty"`
	// HasLostDisk is set if Epoch names another incarnation at the replica's site.
	HasLostDisk bool `json:"lost_disk,omitempty"`
	// IsRestoring is set while a restore that is or may be unfinished refuses clients.
	IsRestoring bool `json:"restoring,omitempty"`
	// Refusal is the cause and remedy of a refusal of clients, other than a missing majority.
	Refusal string `json:"refusal,omitempty"`
	// DifferingSites have a replica whose digest differs from the majority's.
	DifferingSites []string `json:"differing_sites,omitempty"`
	// SuspendedCount is the number of proposals that wait for another partition.
	SuspendedCount int `json:"suspended,omitempty"`
}

// GetLiveSites returns Voters. Without a majority no epoch can remove a failed site, so a replica that does not serve
// counts only the voters that it hears.
func (r *Replica) GetLiveSites() knowledge.SiteSet {
	if r.IsServing {
		return r.Voters
	}
	return r.Voters & r.Connected
}

// NodeReport is what one node contributes to an Input.
type NodeReport struct {
	// Replicas is indexed by partition.
	Replicas map[int]Replica `json:"replicas"`
	// PendingClockStep is how far most wall clocks have stepped ahead, or back if negative.
	PendingClockStep time.Duration `json:"pending_clock_step,omitempty"`
	// ClockError is how far the node's wall clock is ahead of the cluster's time, or behind it if negative.
	ClockError time.Duration `json:"clock_error,omitempty"`
	// ClockDoubt is the reason for which a node with max_clock_error does not trust its wall clock, or empty.
	ClockDoubt string `json:"clock_doubt,omitempty"`
}

// Observation is the outcome of the last call to a node. The zero value is that of a node that was not called.
type Observation struct {
	NodeReport
	// Round is positive, and higher for a later call.
	Round     int
	HasFailed bool
}

func (o Observation) hasAnswered() bool { return o.Round > 0 && !o.HasFailed }

// Layout lists the members of a cluster.
type Layout struct {
	Sites []string
	// Nodes holds the names of each site's nodes.
	Nodes      [][]string
	Partitions []Placement
}

// Placement has the name of the node with a partition's replica at each site.
type Placement struct {
	ID    int
	Nodes []string
}

func (l *Layout) getAllSites() knowledge.SiteSet { return knowledge.NewFullSiteSet(len(l.Sites)) }

func (l *Layout) getSiteNames(sites knowledge.SiteSet) []string {
	names := []string{}
	for site := range sites.All() {
		names = append(names, l.Sites[site])
	}
	return names
}

// Input is what a node at OwnSite knows about its cluster.
type Input struct {
	Layout
	OwnSite knowledge.Site
	// Observations is indexed by the name of a node.
	Observations map[string]Observation
	Delays       Delays
	// RefusalShare is the share of recent commands that were refused or had an unknown outcome.
	RefusalShare float64
}

// Severity ranks a condition, or the worst condition of a site, a partition or a cluster.
type Severity string

// The severities.
const (
	SeverityOK       Severity = "ok"
	SeverityUnknown  Severity = "unknown"
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

func (s Severity) getRank() int {
	return slices.Index([]Severity{SeverityOK, SeverityUnknown, SeverityWarning, SeverityCritical}, s)
}

// WriteState says what happens to the writes of the observing node's clients.
type WriteState string

// The write states. Only a cluster can have WritesPartlyRefused.
const (
	WritesCommit        WriteState = "commit"
	WritesPartlyRefused WriteState = "partly_refused"
	WritesRefused       WriteState = "refused"
	WritesUnknown       WriteState = "unknown"
)

// Cluster is the health of a cluster as one node sees it.
type Cluster struct {
	Severity Severity   `json:"severity"`
	Summary  string     `json:"summary"`
	Writes   WriteState `json:"writes"`
	// Margin is the least Partition.Margin of those whose writes are not unknown, or -1 if there is none.
	Margin int `json:"margin"`
	// IsIsolated is set if the node reaches no other site.
	IsIsolated bool `json:"isolated"`
	// Conditions are in descending severity.
	Conditions []Condition `json:"conditions"`
	Sites      []Site      `json:"sites"`
	// Links lists only those that are cut or degraded.
	Links      []Link      `json:"links"`
	Partitions []Partition `json:"-"`
}

// assessment holds the intermediate results of AssessCluster.
type assessment struct {
	Input
	result   Cluster
	majority int
	// silentSites failed every call of their last round. heardSites answered one, or are heard by a replica that did.
	silentSites, heardSites knowledge.SiteSet
}

// AssessCluster returns the health of the partitions, sites and links of input.
func AssessCluster(input Input) Cluster {
	a := assessment{Input: input, majority: knowledge.GetMajority(len(input.Sites))}
	a.findReachableSites()
	a.result.IsIsolated = len(a.Sites) > 1 && a.heardSites.Without(a.OwnSite) == 0
	for _, placement := range a.Partitions {
		a.result.Partitions = append(a.result.Partitions, a.assessPartition(placement))
	}
	a.assessWrites()
	a.assessLinks()
	a.assessSites()
	a.listConditions()
	a.summarizeCluster()
	return a.result
}

func (a *assessment) findReachableSites() {
	for site := range a.getAllSites().All() {
		lastRound, hasAnswered := 0, false
		for _, node := range a.Nodes[site] {
			lastRound = max(lastRound, a.Observations[node].Round)
		}
		for _, node := range a.Nodes[site] {
			if observation := a.Observations[node]; observation.Round == lastRound && observation.hasAnswered() {
				hasAnswered = true
				for _, replica := range observation.Replicas {
					a.heardSites |= replica.Connected
				}
			}
		}
		if hasAnswered || getDelay(a.Delays.RoundTrips, a.OwnSite, site) > 0 {
			a.heardSites = a.heardSites.With(site)
		}
		if !hasAnswered && lastRound > 0 {
			a.silentSites = a.silentSites.With(site)
		}
	}
}

func (a *assessment) countPartitions(state WriteState) (count int) {
	for index := range a.result.Partitions {
		if a.result.Partitions[index].Writes == state {
			count++
		}
	}
	return count
}

func (a *assessment) assessWrites() {
	var margins []int
	for _, partition := range a.result.Partitions {
		if partition.Writes != WritesUnknown {
			margins = append(margins, partition.Margin)
		}
	}
	if a.result.Margin = -1; len(margins) > 0 {
		a.result.Margin = slices.Min(margins)
	}
	switch refusedCount := a.countPartitions(WritesRefused); {
	case refusedCount == len(a.Partitions):
		a.result.Writes = WritesRefused
	case refusedCount > 0:
		a.result.Writes = WritesPartlyRefused
	case a.countPartitions(WritesUnknown) > 0:
		a.result.Writes = WritesUnknown
	default:
		a.result.Writes = WritesCommit
	}
}
