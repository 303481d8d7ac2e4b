package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// criticalRefusalShare is the Input.RefusalShare from which refusals are critical.
const criticalRefusalShare = 0.05

// maxClockError exceeds what the unequal directions of a link can add to a NodeReport.ClockError.
const maxClockError = time.Second

// Kind identifies a Condition for programs.
type Kind string

// The kinds of conditions.
const (
	KindIsolated         Kind = "isolated"
	KindNoMajority       Kind = "no_majority"
	KindUnverifiedDisks  Kind = "unverified_disks"
	KindLostDisks        Kind = "lost_disks"
	KindUninitialized    Kind = "uninitialized"
	KindRestoring        Kind = "restoring"
	KindHalted           Kind = "halted"
	KindReplicasDiffer   Kind = "replicas_differ"
	KindSuspended        Kind = "suspended"
	KindClockStep        Kind = "clock_step"
	KindWrongClocks      Kind = "wrong_clocks"
	KindDoubtedClocks    Kind = "doubted_clocks"
	KindNoMargin         Kind = "no_margin"
	KindRefusals         Kind = "refusals"
	KindSitesDown        Kind = "sites_down"
	KindUnreachableNodes Kind = "unreachable_nodes"
	KindNotVoting        Kind = "not_voting"
	KindCutLinks         Kind = "cut_links"
	KindDegradedLinks    Kind = "degraded_links"
	KindUnpolled         Kind = "unpolled"
)

// Condition is one thing that is wrong.
type Condition struct {
	Kind     Kind     `json:"kind"`
	Severity Severity `json:"severity"`
	// Summary is a clause. Detail has sentences on the effect and the remedy.
	Summary string `json:"summary"`
	Detail  string `json:"detail"`
	// Sites are the cause.
	Sites []string `json:"sites"`
	// Partitions are those whose writes are refused for this reason.
	Partitions []int `json:"partitions,omitempty"`
}

func (a *assessment) newCondition(kind Kind, severity Severity, sites knowledge.SiteSet, summary, detail string) Condition {
	return Condition{Kind: kind, Severity: severity, Summary: summary, Detail: detail, Sites: a.getSiteNames(sites)}
}

func (a *assessment) addCondition(kind Kind, severity Severity, sites knowledge.SiteSet, summary, detail string) {
	a.result.Conditions = append(a.result.Conditions, a.newCondition(kind, severity, sites, summary, detail))
}

func (a *assessment) listConditions() {
	a.result.Conditions = []Condition{}
	a.addRefusedPartitions()
	a.addReplicaConditions()
	a.addSuspendedWrites()
	a.addClockConditions()
	if a.isAtRisk(a.result.Margin) {
		a.addNoMargin()
	}
	if !a.result.IsIsolated {
		a.addDownSites()
		a.addLinkConditions()
		a.addNodeConditions()
	}
	a.addRefusalShare()
	if count := a.countPartitions(WritesUnknown); count > 0 {
		a.addCondition(KindUnpolled, SeverityUnknown, 0, "no report yet of "+formatCount(count, "partition"), "The nodes of a large site are polled in turns.")
	}
	slices.SortStableFunc(a.result.Conditions, func(first, second Condition) int { return second.Severity.getRank() - first.Severity.getRank() })
}

// addNoMargin tells a real lack of voters from a node that has lost several of its own links, and so cannot count them.
// A single cut link lowers the margin at every node.
func (a *assessment) addNoMargin() {
	if uncounted := a.findSites(SiteUnreachable); uncounted.Count() > 1 {
		a.addCondition(KindNoMargin, SeverityCritical, uncounted, "this node cannot confirm that writes survive one more site failure",
			"Its margin omits "+a.formatSites(uncounted)+", which run but do not answer it. Ask a node at another site.")
		return
	}
	a.addCondition(KindNoMargin, SeverityCritical, 0, "one more site failure can stop writes",
		"Stop or reboot no node until more sites vote. "+a.describeRebootQuorum())
}

// addRefusedPartitions adds one condition for each distinct cause.
func (a *assessment) addRefusedPartitions() {
	for _, p := range a.result.Partitions {
		if p.Writes != WritesRefused {
			continue
		}
		index := slices.IndexFunc(a.result.Conditions, func(added Condition) bool { return added.Summary == p.refusal.Summary })
		if index < 0 {
			index, a.result.Conditions = len(a.result.Conditions), append(a.result.Conditions, p.refusal)
		}
		a.result.Conditions[index].Partitions = append(a.result.Conditions[index].Partitions, p.ID)
	}
}

func (a *assessment) addReplicaConditions() {
	const runbook = `Keep every data directory, and follow "Replicas differ" in docs/backup.md.`
	var halted, differing knowledge.SiteSet
	for _, p := range a.result.Partitions {
		if differing |= p.differing; p.refusal.Kind != KindHalted {
			halted |= p.halted &^ p.differing
		}
	}
	if differing != 0 {
		a.addCondition(KindReplicasDiffer, SeverityCritical, differing, "the data differs at "+a.formatSites(differing), runbook)
	}
	if halted != 0 {
		a.addCondition(KindHalted, SeverityCritical, halted, "a replica has halted at "+a.formatSites(halted), runbook)
	}
}

func (a *assessment) addSuspendedWrites() {
	count := 0
	for _, p := range a.result.Partitions {
		count += p.SuspendedCount
	}
	if count > 0 {
		a.addCondition(KindSuspended, SeverityWarning, 0, formatCount(count, "command")+selectForm(count, " waits", " wait")+" for another partition",
			"Their keys get -NOQUORUM until that partition has a majority again.")
	}
}

func (a *assessment) addClockConditions() {
	var step time.Duration
	var wrong, doubting knowledge.SiteSet
	var doubt string
	for site := range a.getAllSites().All() {
		for _, node := range a.Nodes[site] {
			observation := a.Observations[node]
			step = cmp.Or(step, observation.PendingClockStep)
			if observation.ClockError.Abs() > maxClockError {
				wrong = wrong.With(site)
			}
			if observation.ClockDoubt != "" {
				doubting, doubt = doubting.With(site), "At "+node+", "+observation.ClockDoubt+"."
			}
		}
	}
	if step != 0 {
		a.addCondition(KindClockStep, SeverityCritical, 0, "absolute deadlines are refused",
			"Most wall clocks have stepped "+FormatClockStep(step)+". Repair the clocks, or run 'onetrip accept-time' if they are right.")
	} else if wrong != 0 {
		a.addCondition(KindWrongClocks, SeverityWarning, wrong, "a wall clock is wrong at "+a.formatSites(wrong),
			"Repair it. Keys expire on time only while a majority of the sites have right clocks.")
	}
	if doubting != 0 {
		a.addCondition(KindDoubtedClocks, SeverityWarning, doubting, "reads are not local at "+a.formatSites(doubting), doubt+" Reads take a round trip until that is repaired.")
	}
}

func (a *assessment) addDownSites() {
	down := a.findSites(SiteDown)
	if down == 0 || a.result.Writes == WritesRefused {
		return
	}
	a.addCondition(KindSitesDown, SeverityWarning, down, a.formatSites(down)+selectForm(down.Count(), " is down", " are down"),
		"No reachable node hears "+selectForm(down.Count(), "it", "them")+". Start the nodes, or repair the network.")
}

func (a *assessment) addNodeConditions() {
	var nodes []string
	var sites knowledge.SiteSet
	for site := range (a.getAllSites() &^ a.findSites(SiteDown)).All() {
		s := &a.result.Sites[site]
		if len(s.UnreachableNodes) > 0 {
			nodes, sites = append(nodes, s.UnreachableNodes...), sites.With(site)
		} else if s.State == SiteNotVoting || s.State == SitePartlyVoting {
			a.addCondition(KindNotVoting, SeverityWarning, knowledge.NewSiteSet(site), "a replica at "+s.Name+" "+s.unusableReason,
				"It does not count towards a majority until it votes and has caught up.")
		}
	}
	if sites != 0 {
		a.addCondition(KindUnreachableNodes, SeverityWarning, sites, "this node gets no answer from "+formatList(nodes),
			"A replica that does not answer does not count towards the survivable failures.")
	}
}

func (a *assessment) addLinkConditions() {
	var cutNames, degradedNames []string
	var slowest Link
	var cutEnds, degradedEnds knowledge.SiteSet
	for _, link := range a.result.Links {
		name := link.Sites[0] + "–" + link.Sites[1]
		if link.IsCut {
			cutNames, cutEnds = append(cutNames, name), cutEnds|link.ends
		} else {
			degradedNames, degradedEnds = append(degradedNames, name), degradedEnds|link.ends
			if link.RoundTrip+link.Jitter > slowest.RoundTrip+slowest.Jitter {
				slowest = link
			}
		}
	}
	describeLinks := func(names []string) string {
		return fmt.Sprintf(selectForm(len(names), "the link %s is", "the links %s are"), formatList(names))
	}
	if cutEnds != 0 {
		a.addCondition(KindCutLinks, SeverityWarning, cutEnds, describeLinks(cutNames)+" cut", "Both ends run. Their data needs a relay through a third site.")
	}
	detail := fmt.Sprintf("Look for packet loss, congestion or a longer route. A slow round trip from %s to %s takes %.0f ms instead of %.0f.",
		slowest.Sites[0], slowest.Sites[1], slowest.RoundTrip+slowest.Jitter, slowest.Baseline)
	if causes := a.findSites(SiteDegraded); causes != 0 {
		a.addCondition(KindDegradedLinks, SeverityWarning, causes, "the network of "+a.formatSites(causes)+" is degraded", detail)
	} else if degradedEnds != 0 {
		a.addCondition(KindDegradedLinks, SeverityWarning, degradedEnds, describeLinks(degradedNames)+" degraded", detail)
	}
}

func (a *assessment) addRefusalShare() {
	const detail = "Clients get -NOQUORUM, -OVERLOADED or -UNKNOWN."
	switch {
	case a.result.Writes == WritesRefused:
	case a.RefusalShare >= criticalRefusalShare:
		a.addCondition(KindRefusals, SeverityCritical, 0, fmt.Sprintf("%.0f%% of the commands are refused or unknown", 100*a.RefusalShare), detail)
	case a.RefusalShare > 0:
		a.addCondition(KindRefusals, SeverityWarning, 0, "some commands are refused or unknown", detail)
	}
}

func (a *assessment) summarizeCluster() {
	c := &a.result
	if len(c.Conditions) == 0 {
		c.Severity, c.Summary = SeverityOK, fmt.Sprintf("Writes commit, and all %d sites vote", len(a.Sites))
		return
	}
	prefix := map[WriteState]string{
		WritesCommit:        "Writes commit, but ",
		WritesRefused:       "Writes are refused: ",
		WritesPartlyRefused: fmt.Sprintf("Writes to %d of %d partitions are refused: ", a.countPartitions(WritesRefused), len(a.Partitions)),
		WritesUnknown:       "Still polling: ",
	}[c.Writes]
	if c.IsIsolated {
		prefix = strings.Replace(prefix, "refused", "refused here", 1)
	}
	c.Severity, c.Summary = c.Conditions[0].Severity, prefix+c.Conditions[0].Summary
}
