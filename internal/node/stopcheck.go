package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/placement"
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
		status := local.GetStatus()
		state := voterState{Connected: status.Connected}
		switch lag := n.monitor.Now().Sub(status.Stable.Timestamp); {
		case n.isDraining.Load():
			state.UnusableReason = "is stopping"
		case !local.IsServing():
			state.UnusableReason = "does not vote, or reaches no majority"
		case lag.Abs() > maxVoterLag: // It is negative at the end of an epoch, until the next makes progress.
			state.UnusableReason = fmt.Sprintf("is more than %v behind", maxVoterLag)
		}
		voters[id] = state
	}
	return voters, nil
}

// checkStop asks each node that shares a partition with the requested ones for its replicas' state.
func (n *node) checkStop(ctx context.Context, request admin.StopCheckRequest) (admin.StopCheck, error) {
	v := n.view.Load()
	cluster, layout := v.cluster, v.placement
	check := admin.StopCheck{Nodes: request.Nodes, Partitions: []admin.PartitionMargin{}}
	if len(check.Nodes) == 0 {
		check.Nodes = []string{cluster.Nodes[n.self].Name}
	}
	var partitions []placement.PartitionID
	for _, name := range check.Nodes {
		id, err := cluster.FindNode(name)
		if err != nil {
			return check, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
		}
		partitions = append(partitions, layout.GetPartitions(id)...)
	}
	slices.Sort(partitions)
	partitions = slices.Compact(partitions)

	var targets []config.NodeID
	for _, id := range partitions {
		targets = append(targets, layout.GetReplicaNodes(id)...)
	}
	slices.Sort(targets)
	targets = slices.Compact(targets)
	outcomes := callNodes[nodeVoters](ctx, n, targets, methodDescribeVoters, struct{}{})
	for _, id := range partitions {
		var replicas []remainingReplica
		for site, target := range layout.GetReplicaNodes(id) {
			outcome := outcomes[slices.Index(targets, target)]
			state, exists := outcome.result[id]
			if outcome.err != nil {
				state.UnusableReason = fmt.Sprintf("did not answer (%v)", outcome.err)
			} else if !exists {
				state.UnusableReason = "has no replica yet"
			}
			if name := cluster.Nodes[target].Name; !slices.Contains(check.Nodes, name) {
				replicas = append(replicas, remainingReplica{state, name, knowledge.Site(site)})
			}
		}
		check.Partitions = append(check.Partitions, computeMargin(id, replicas, knowledge.GetMajority(len(cluster.Sites))))
	}
	return check, nil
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
	var caughtUp knowledge.SiteSet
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
		} else {
			margin.Unusable = append(margin.Unusable, admin.UnusableReplica{Node: remaining.node, Reason: remaining.UnusableReason})
		}
	}
	margin.Margin = len(margin.Voters) - majority
	return margin
}
