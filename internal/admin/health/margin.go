package health

import (
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// Values of VoterState.UnusableReason.
const (
	ReasonNotVoting = "does not vote, or reaches no majority"
	ReasonNoReplica = "has no replica yet"
	reasonNoAnswer  = "did not answer"
)

// VoterState is what ComputeMargin needs to know about one replica.
type VoterState struct {
	// UnusableReason says why the replica cannot be relied on. It is empty for a caught-up voter.
	UnusableReason string            `json:"unusable_reason,omitempty"`
	Connected      knowledge.SiteSet `json:"connected"`
	// IsServing is the replica's own report, which one that lags can keep.
	IsServing bool `json:"serving"`
}

// PartitionMargin is the result of ComputeMargin for some replicas of a partition.
type PartitionMargin struct {
	ID int `json:"id"`
	// Voters are the nodes whose replicas vote, have caught up and reach a majority of such sites.
	Voters []string `json:"voters"`
	// Unusable holds the reason for each other node.
	Unusable []UnusableReplica `json:"unusable"`
	// Margin is the number of Voters that may fail, whichever they are, and leave a fully connected majority. It is negative if there is none.
	Margin int `json:"margin"`
	// HasCutLinks is set if Margin is below the number of Voters beyond a majority.
	HasCutLinks bool `json:"cut_links,omitempty"`
}

// DescribeUnusable lists each node of Unusable with its reason.
func (p *PartitionMargin) DescribeUnusable() string {
	var reasons []string
	for _, replica := range p.Unusable {
		reasons = append(reasons, replica.Node+" "+replica.Reason)
	}
	return strings.Join(reasons, "; ")
}

// UnusableReplica is a replica that does not count towards a majority.
type UnusableReplica struct {
	Node   string `json:"node"`
	Reason string `json:"reason"`
}

// Voter is a replica that may count towards a majority.
type Voter struct {
	VoterState
	Node string
	Site knowledge.Site
}

// ComputeMargin counts the caught-up voters. If those are a majority, it leaves out any that reaches a
// majority only through sites that are not in replicas, or do not count.
func ComputeMargin(id int, replicas []Voter, majority int) PartitionMargin {
	var caughtUp, voters knowledge.SiteSet
	var links knowledge.Matrix
	for _, remaining := range replicas {
		if remaining.UnusableReason == "" {
			caughtUp = caughtUp.With(remaining.Site)
		}
	}
	margin := PartitionMargin{ID: id, Voters: []string{}, Unusable: []UnusableReplica{}}
	for _, remaining := range replicas {
		if remaining.UnusableReason == "" && caughtUp.Count() >= majority && (remaining.Connected&caughtUp).Count() < majority {
			remaining.UnusableReason = "would reach no majority"
		}
		if remaining.UnusableReason == "" {
			margin.Voters = append(margin.Voters, remaining.Node)
			voters, links[remaining.Site] = voters.With(remaining.Site), remaining.Connected
		} else {
			margin.Unusable = append(margin.Unusable, UnusableReplica{Node: remaining.Node, Reason: remaining.UnusableReason})
		}
	}
	margin.Margin = min(len(margin.Voters)-majority, countToleratedFailures(voters, &links, majority))
	margin.HasCutLinks = margin.Margin < len(margin.Voters)-majority
	return margin
}

// countToleratedFailures returns the largest number of failures among voters after which, whichever fail, a majority
// remains in which each reaches each other. It returns -1 if there is none now.
func countToleratedFailures(voters knowledge.SiteSet, links *knowledge.Matrix, majority int) int {
	var quorums []knowledge.SiteSet
	for quorum := range voters.AllSubsets(majority) {
		if !slices.ContainsFunc(slices.Collect(quorum.All()), func(site knowledge.Site) bool { return !links[site].HasAll(quorum) }) {
			quorums = append(quorums, quorum)
		}
	}
	for failureCount := 0; ; failureCount++ {
		for survivors := range voters.AllSubsets(voters.Count() - failureCount) {
			if !slices.ContainsFunc(quorums, survivors.HasAll) {
				return failureCount - 1
			}
		}
	}
}
