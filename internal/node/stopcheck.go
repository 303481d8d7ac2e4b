package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

const (
	methodDescribeVoters method = "describe-voters"
	// maxVoterLag is how far behind the protocol clock a caught-up replica's stable position may be.
	maxVoterLag = 2 * time.Second
)

// voterState is what a stop check needs to know about one replica.
type voterState struct {
	// UnusableReason says why the replica cannot be relied on. It is empty for a caught-up voter.
	UnusableReason string            `json:"unusable_reason,omitempty"`
	Connected      knowledge.SiteSet `json:"connected"`
	// IsServing is the replica's own report, which one that lags can keep.
	IsServing bool `json:"serving"`
}

// nodeVoters describes the replicas of one node.
type nodeVoters map[placement.PartitionID]voterState

// setUpStopCheck registers the route and the call method behind 'onetrip safe-to-stop'.
func (n *node) setUpStopCheck() {
	addMethod(n, methodDescribeVoters, n.describeVoters)
	n.addRoutes(admin.NewJSONRoute(http.MethodPost+" "+admin.StopCheckPath, admin.AccessReadOnly, n.checkStop))
}

func (n *node) describeVoters(context.Context, struct{}) (nodeVoters, error) {
	voters := nodeVoters{}
	for id, local := range n.getPartitions() {
		status, isBlocked := local.GetStatus(), local.IsBlocked()
		state := voterState{Connected: status.Connected, IsServing: local.IsServing()}
		switch {
		case n.isDraining.Load():
			state.UnusableReason = "is stopping"
		case !state.IsServing && !isBlocked:
			state.UnusableReason = "does not vote, or reaches no majority"
		case n.isBehind(status):
			state.UnusableReason = fmt.Sprintf("is more than %v behind", maxVoterLag)
		case isBlocked:
			state.UnusableReason = "is blocked"
		}
		voters[id] = state
	}
	return voters, nil
}

// isBehind also holds for a replica whose loop is blocked, since its status then ages. The lag is negative at the end of
// an epoch, until the next makes progress.
func (n *node) isBehind(status *replica.Status) bool {
	return n.monitor.Now().Sub(status.Stable.Timestamp).Abs() > maxVoterLag
}

// checkStop covers the partitions of the requested nodes, or all if those hold no replica.
func (n *node) checkStop(ctx context.Context, request admin.StopCheckRequest) (admin.StopCheck, error) {
	v, failures := n.synchronizeView(ctx, func(v *view) []config.NodeID {
		return slices.DeleteFunc(v.placement.GetNodes(), func(id config.NodeID) bool {
			return !slices.Contains(v.getAcceptors(), id) && !slices.Contains(request.Nodes, v.cluster.Nodes[id].Name)
		})
	})
	check := admin.StopCheck{Nodes: request.Nodes}
	if len(check.Nodes) == 0 {
		check.Nodes = []string{v.cluster.Nodes[n.self].Name}
	}
	var partitions []placement.PartitionID
	for _, name := range check.Nodes {
		id, err := v.cluster.FindNode(name)
		if err != nil {
			return check, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
		}
		partitions = append(partitions, v.placement.GetPartitions(id)...)
		check.CanMoveReplicas = check.CanMoveReplicas || slices.ContainsFunc(v.membership.Nodes, func(other membership.Node) bool {
			return other.Site == v.cluster.GetSite(id) && !other.IsLeaving && !slices.Contains(check.Nodes, other.Name)
		})
	}
	if partitions = slices.Compact(slices.Sorted(slices.Values(partitions))); len(partitions) == 0 {
		partitions = v.placement.GetPartitionIDs()
	}
	for index, replicas := range n.collectVoters(ctx, v, partitions, failures) {
		replicas = slices.DeleteFunc(replicas, func(stopping remainingReplica) bool { return slices.Contains(check.Nodes, stopping.node) })
		check.Partitions = append(check.Partitions, computeMargin(partitions[index], replicas, knowledge.GetMajority(len(v.cluster.Sites))))
	}
	if check.Check(0) != nil {
		return check, nil // A refusal is safe under any membership, and its table names the causes.
	}
	return check, n.checkViewIsCurrent(v, failures)
}

// collectVoters returns, for each of partitions, the state of its replica at each site. It does not call the nodes in failures.
func (n *node) collectVoters(ctx context.Context, v *view, partitions []placement.PartitionID, failures map[string]error) [][]remainingReplica {
	var targets []config.NodeID
	for _, id := range partitions {
		targets = append(targets, v.placement.GetReplicaNodes(id)...)
	}
	slices.Sort(targets)
	targets = slices.Compact(targets)
	outcomes := mapConcurrently(targets, maxConcurrentNodes, func(target config.NodeID) (outcome callOutcome[nodeVoters]) {
		if outcome.err = failures[v.cluster.Nodes[target].Name]; outcome.err == nil {
			outcome.result, outcome.err = callNode[nodeVoters](ctx, n, target, methodDescribeVoters, struct{}{})
		}
		return outcome
	})
	replicas := make([][]remainingReplica, len(partitions))
	for index, id := range partitions {
		for site, target := range v.placement.GetReplicaNodes(id) {
			outcome := outcomes[slices.Index(targets, target)]
			state, exists := outcome.result[id]
			if outcome.err != nil {
				state.UnusableReason = fmt.Sprintf("did not answer (%v)", outcome.err)
			} else if !exists {
				state.UnusableReason = "has no replica yet"
			}
			replicas[index] = append(replicas[index], remainingReplica{state, v.cluster.Nodes[target].Name, knowledge.Site(site)})
		}
	}
	return replicas
}

// remainingReplica is a replica on a node that would keep running.
type remainingReplica struct {
	voterState
	node string
	site knowledge.Site
}

// computeMargin counts the caught-up voters. If those are a majority, it leaves out any that reaches a
// majority only through the stopping nodes or through replicas that do not count.
func computeMargin(id placement.PartitionID, replicas []remainingReplica, majority int) admin.PartitionMargin {
	var caughtUp, voters knowledge.SiteSet
	var links knowledge.Matrix
	for _, remaining := range replicas {
		if remaining.UnusableReason == "" {
			caughtUp = caughtUp.With(remaining.site)
		}
	}
	margin := admin.PartitionMargin{ID: int(id), Voters: []string{}, Unusable: []admin.UnusableReplica{}}
	for _, remaining := range replicas {
		if remaining.UnusableReason == "" && caughtUp.Count() >= majority && (remaining.Connected&caughtUp).Count() < majority {
			remaining.UnusableReason = "would reach no majority"
		}
		if remaining.UnusableReason == "" {
			margin.Voters = append(margin.Voters, remaining.node)
			voters, links[remaining.site] = voters.With(remaining.site), remaining.Connected
		} else {
			margin.Unusable = append(margin.Unusable, admin.UnusableReplica{Node: remaining.node, Reason: remaining.UnusableReason})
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
