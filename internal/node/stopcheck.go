package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

const methodDescribeVoters rpc.Method = "describe-voters"

// nodeVoters describes the replicas of one node.
type nodeVoters map[placement.PartitionID]health.VoterState

// setUpStopCheck registers the route and the call method behind 'onetrip safe-to-stop'.
func (n *node) setUpStopCheck() {
	rpc.AddMethod(n.calls, methodDescribeVoters, n.describeVoters)
	n.addRoutes(admin.NewJSONRoute(http.MethodPost+" "+admin.StopCheckPath, admin.AccessReadOnly, n.checkStop))
}

func (n *node) describeVoters(context.Context, struct{}) (nodeVoters, error) {
	voters := nodeVoters{}
	for id, replica := range n.reporter.DescribeNode().Replicas {
		voters[placement.PartitionID(id)] = replica.VoterState
	}
	return voters, nil
}

// checkStop covers the partitions of the requested nodes, or all if those hold no replica.
func (n *node) checkStop(ctx context.Context, request admin.StopCheckRequest) (admin.StopCheck, error) {
	v, failures := n.agreement.SynchronizeView(ctx, func(v *view.View) []config.NodeID {
		return slices.DeleteFunc(v.Placement.GetNodes(), func(id config.NodeID) bool {
			return !slices.Contains(v.GetAcceptors(), id) && !slices.Contains(request.Nodes, v.Cluster.Nodes[id].Name)
		})
	})
	check := admin.StopCheck{Nodes: request.Nodes}
	if len(check.Nodes) == 0 {
		check.Nodes = []string{v.Cluster.Nodes[n.self].Name}
	}
	var partitions []placement.PartitionID
	for _, name := range check.Nodes {
		id, err := v.Cluster.FindNode(name)
		if err != nil {
			return check, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
		}
		partitions = append(partitions, v.Placement.GetPartitions(id)...)
		check.CanMoveReplicas = check.CanMoveReplicas || slices.ContainsFunc(v.Membership.Nodes, func(other membership.Node) bool {
			return other.Site == v.Cluster.GetSite(id) && !other.IsLeaving && !slices.Contains(check.Nodes, other.Name)
		})
	}
	if partitions = slices.Compact(slices.Sorted(slices.Values(partitions))); len(partitions) == 0 {
		partitions = v.Placement.GetPartitionIDs()
	}
	for index, replicas := range n.collectVoters(ctx, v, partitions, failures) {
		replicas = slices.DeleteFunc(replicas, func(stopping health.Voter) bool { return slices.Contains(check.Nodes, stopping.Node) })
		check.Partitions = append(check.Partitions, health.ComputeMargin(int(partitions[index]), replicas, knowledge.GetMajority(len(v.Cluster.Sites))))
	}
	if check.Check(0) != nil {
		return check, nil // A refusal is safe under any membership, and its table names the causes.
	}
	return check, n.agreement.CheckViewIsCurrent(v, failures)
}

// collectVoters returns, for each of partitions, the state of its replica at each site. It does not call the nodes in failures.
func (n *node) collectVoters(ctx context.Context, v *view.View, partitions []placement.PartitionID, failures map[string]error) [][]health.Voter {
	var targets []config.NodeID
	for _, id := range partitions {
		targets = append(targets, v.Placement.GetReplicaNodes(id)...)
	}
	slices.Sort(targets)
	targets = slices.Compact(targets)
	outcomes := rpc.MapConcurrently(targets, rpc.MaxConcurrentNodes, func(target config.NodeID) (outcome rpc.Outcome[nodeVoters]) {
		if outcome.Err = failures[v.Cluster.Nodes[target].Name]; outcome.Err == nil {
			outcome.Result, outcome.Err = rpc.CallNode[nodeVoters](ctx, n.calls, target, methodDescribeVoters, struct{}{})
		}
		return outcome
	})
	replicas := make([][]health.Voter, len(partitions))
	for index, id := range partitions {
		for site, target := range v.Placement.GetReplicaNodes(id) {
			outcome := outcomes[slices.Index(targets, target)]
			state, exists := outcome.Result[id]
			if outcome.Err != nil {
				state.UnusableReason = fmt.Sprintf("did not answer (%v)", outcome.Err)
			} else if !exists {
				state.UnusableReason = health.ReasonNoReplica
			}
			replicas[index] = append(replicas[index], health.Voter{VoterState: state, Node: v.Cluster.Nodes[target].Name, Site: knowledge.Site(site)})
		}
	}
	return replicas
}
