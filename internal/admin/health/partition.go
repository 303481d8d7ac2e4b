package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Partition is the health of a partition. Its epoch is that of the replica on Node, which is empty if none has reported.
type Partition struct {
	ID        int         `json:"id"`
	Node      string      `json:"node"`
	IsServing bool        `json:"serving"`
	Epoch     order.Epoch `json:"epoch"`
	Scheme    string      `json:"scheme"`
	LiveSites []string    `json:"live_sites"`
	// IsRestoring, SuspendedCount and DifferingSites are as in Replica.
	IsRestoring    bool       `json:"restoring,omitempty"`
	SuspendedCount int        `json:"suspended,omitempty"`
	DifferingSites []string   `json:"differing_sites,omitempty"`
	Severity       Severity   `json:"severity"`
	Summary        string     `json:"summary"`
	Writes         WriteState `json:"writes"`
	// Margin is that of ComputeMargin, and -1 unless writes commit.
	Margin int `json:"margin"`

	// refusal explains WritesRefused.
	refusal Condition
	// reachable has the sites whose replica has answered, or is heard by one that has.
	live, reachable, halted, differing knowledge.SiteSet
	cuts                               knowledge.Matrix
	// voters is indexed by site.
	voters []Voter
}

// observedReplica is a Replica with the round of its report. Round is 0 if there is no report.
type observedReplica struct {
	Replica
	site  knowledge.Site
	round int
}

// compareReports prefers a replica that serves, because one that does not may be cut off, and then the later report.
func compareReports(first, second observedReplica) int {
	switch {
	case first.IsServing == second.IsServing:
		return cmp.Or(cmp.Compare(first.round, second.round), cmp.Compare(first.Epoch, second.Epoch))
	case first.IsServing:
		return 1
	}
	return -1
}

// listReports returns the reports of a partition's replicas, and their latest round. It omits an earlier report whose
// site is now silent, or whose majority depends on such sites.
func (a *assessment) listReports(placement Placement) (reports []observedReplica, lastRound int) {
	currentRound := 0
	for _, node := range a.Nodes[a.OwnSite] {
		currentRound = max(currentRound, a.Observations[node].Round)
	}
	for site := range (a.getAllSites() &^ a.silentSites).All() {
		observation := a.Observations[placement.Nodes[site]]
		replica, exists := observation.Replicas[placement.ID]
		isOutdated := observation.Round < currentRound && replica.IsServing && (replica.Voters&^a.silentSites).Count() < a.majority
		if exists && !isOutdated {
			reports, lastRound = append(reports, observedReplica{replica, site, observation.Round}), max(lastRound, observation.Round)
		}
	}
	return reports, lastRound
}

func (a *assessment) assessPartition(placement Placement) Partition {
	p := Partition{ID: placement.ID, Margin: -1}
	reports, lastRound := a.listReports(placement)
	var reference observedReplica
	if len(reports) > 0 {
		reference = slices.MaxFunc(reports, compareReports)
		p.Node, p.IsServing, p.Epoch, p.Scheme = placement.Nodes[reference.site], reference.IsServing, reference.Epoch, reference.Scheme
	}
	p.live = reference.GetLiveSites()
	p.LiveSites = a.getSiteNames(p.live)
	var unpolled knowledge.SiteSet
	for site := range a.getAllSites().All() {
		p.voters = append(p.voters, Voter{a.getVoterState(placement, site, &reference), placement.Nodes[site], site})
		switch observation := a.Observations[placement.Nodes[site]]; {
		case a.silentSites.Has(site):
		case observation.Round == 0:
			unpolled = unpolled.With(site)
		case observation.hasAnswered():
			p.reachable = p.reachable.With(site)
		}
	}
	a.mergeReports(&p, reports)
	p.IsRestoring, p.DifferingSites = reference.IsRestoring, a.getSiteNames(p.differing)
	p.findCuts(slices.DeleteFunc(slices.Clone(reports), func(report observedReplica) bool { return report.round < lastRound }))
	switch {
	case p.IsServing && !reference.IsRestoring:
		p.Writes, p.Margin = WritesCommit, max(0, ComputeMargin(p.ID, p.voters, a.majority).Margin)
		p.SuspendedCount = reference.SuspendedCount
		a.summarizeServingPartition(&p)
	case !p.IsServing && unpolled != 0 && len(a.Sites)-a.silentSites.Count() >= a.majority:
		p.Writes, p.Severity, p.Summary = WritesUnknown, SeverityUnknown, "no serving replica has been polled yet"
	default:
		p.refusal = a.explainRefusal(&p, reports)
		p.Writes, p.Severity, p.Summary = WritesRefused, SeverityCritical, p.refusal.Summary
	}
	return p
}

// getVoterState returns the state of the replica at site. A serving reference stands in for a missing or earlier report.
func (a *assessment) getVoterState(placement Placement, site knowledge.Site, reference *observedReplica) VoterState {
	observation := a.Observations[placement.Nodes[site]]
	replica, exists := observation.Replicas[placement.ID]
	isInferred := reference.IsServing && observation.Round < reference.round
	switch {
	case a.silentSites.Has(site) || observation.HasFailed && !isInferred:
		return VoterState{UnusableReason: reasonNoAnswer}
	case isInferred && (reference.Voters & reference.Connected).Has(site):
		return VoterState{Connected: reference.Voters, IsServing: true}
	case isInferred:
		return VoterState{UnusableReason: ReasonNotVoting}
	case !exists:
		return VoterState{UnusableReason: ReasonNoReplica}
	}
	return replica.VoterState
}

func (a *assessment) mergeReports(p *Partition, reports []observedReplica) {
	for _, report := range reports {
		p.reachable |= report.Connected.With(report.site)
		if report.IsHalted {
			p.halted = p.halted.With(report.site)
		}
		for site := range a.getAllSites().All() {
			if slices.Contains(report.DifferingSites, a.Sites[site]) {
				p.differing = p.differing.With(site)
			}
		}
	}
}

// findCuts records each pair of running replicas of which one does not hear the other.
func (p *Partition) findCuts(reports []observedReplica) {
	var running knowledge.SiteSet
	for _, report := range reports {
		running |= report.Connected.With(report.site)
	}
	running &^= p.halted
	for _, report := range reports {
		if running.Has(report.site) {
			p.cuts[report.site] = running.Without(report.site) &^ report.Connected
		}
	}
}

func (a *assessment) summarizeServingPartition(p *Partition) {
	p.Severity, p.Summary = SeverityOK, fmt.Sprintf("epoch %d, %s", p.Epoch, p.Scheme)
	if absent := a.getAllSites() &^ p.live; absent != 0 {
		p.Summary += ", without " + a.formatSites(absent)
	}
	switch {
	case p.differing != 0:
		p.Severity, p.Summary = SeverityCritical, "the data differs at "+a.formatSites(p.differing)
	case a.isAtRisk(p.Margin):
		p.Severity = SeverityCritical
	case p.Margin < len(a.Sites)-a.majority:
		p.Severity = SeverityWarning
	}
}

// isAtRisk reports whether failures have used up the whole margin.
func (a *assessment) isAtRisk(margin int) bool { return margin == 0 && len(a.Sites) > a.majority }

func (a *assessment) explainRefusal(p *Partition, reports []observedReplica) Condition {
	missing := a.getAllSites() &^ p.reachable
	refusingIndex := slices.IndexFunc(reports, func(report observedReplica) bool { return report.Refusal != "" && report.Epoch == p.Epoch })
	switch lostSites := a.findLostMajority(reports); {
	case lostSites != 0:
		return a.newCondition(KindLostDisks, SeverityCritical, lostSites, "the disks of "+a.formatSites(lostSites)+" are lost",
			"The other voters are no majority, so no replica can catch up. Start enough of those nodes on their own disks again. "+
				"If the disks are gone, wipe nothing, and run 'onetrip backup --salvage' as docs/backup.md describes.")
	case a.result.IsIsolated:
		return a.newCondition(KindIsolated, SeverityCritical, knowledge.NewSiteSet(a.OwnSite), "this node is isolated",
			"It reaches no other site, so their state is unknown, and they may be serving. Ask a node at another site, and check the network of "+a.Sites[a.OwnSite]+".")
	case p.reachable.Count() < a.majority:
		if a.silentSites.Count() > len(a.Sites)-a.majority {
			missing = a.silentSites // The other replicas may only be unpolled.
		}
		return a.newCondition(KindNoMajority, SeverityCritical, missing, "no majority without "+a.formatSites(missing),
			fmt.Sprintf("A write needs %d of the %d sites. Start or reconnect %d more. If the missing sites run, they may be serving, so ask one of their nodes. %s",
				a.majority, len(a.Sites), a.majority-len(a.Sites)+missing.Count(), a.describeRebootQuorum()))
	case p.Epoch == 0:
		return a.newCondition(KindUninitialized, SeverityCritical, missing, "no reachable replica is initialized",
			"Run 'onetrip init' if the cluster is new. Otherwise start or reconnect the nodes that have its data.")
	case refusingIndex < 0:
		return a.newCondition(KindNoMajority, SeverityCritical, missing, "no connected majority of caught-up voters",
			"Enough replicas run, but they are catching up, changing the epoch, or cut off from each other.")
	}
	kind, summary := KindUnverifiedDisks, "the majority depends on a rebooted site"
	switch refusing := &reports[refusingIndex]; {
	case refusing.IsHalted:
		kind, summary, missing = KindHalted, "too many replicas have halted", p.halted
	case refusing.IsRestoring:
		kind, summary, missing = KindRestoring, "a restore is not known to have finished", 0
	}
	return a.newCondition(kind, SeverityCritical, missing, summary, formatSentence(reports[refusingIndex].Refusal))
}

// findLostMajority returns the voters of the latest reported epoch that have lost their disks, if the others are no majority.
func (a *assessment) findLostMajority(reports []observedReplica) (lostSites knowledge.SiteSet) {
	if len(reports) == 0 {
		return 0
	}
	latest := slices.MaxFunc(reports, func(first, second observedReplica) int { return cmp.Compare(first.Epoch, second.Epoch) })
	for _, report := range reports {
		if report.HasLostDisk && report.Epoch == latest.Epoch && latest.Voters.Has(report.site) {
			lostSites = lostSites.With(report.site)
		}
	}
	if (latest.Voters &^ lostSites).Count() >= a.majority {
		return 0
	}
	return lostSites
}

func (a *assessment) describeRebootQuorum() string {
	return fmt.Sprintf("A majority that depends on a rebooted site needs %d connected sites, or 'onetrip trust-disk'.",
		min(len(a.Sites), knowledge.GetUnverifiedQuorumSize(len(a.Sites))))
}
