// Package redundancy asks other nodes for their caught-up voters, before a replica is stopped or its data is given up.
package redundancy

import (
	"context"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/admin/report"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

const methodDescribeVoters rpc.Method = "describe-voters"

// nodeVoters describes the replicas of one node.
type nodeVoters map[placement.PartitionID]health.VoterState

// RegisterMethods lets other nodes read the state of the replicas that reporter describes.
func RegisterMethods(calls *rpc.Endpoint, reporter *report.Reporter) {
	rpc.AddMethod(calls, methodDescribeVoters, func(context.Context, struct{}) (nodeVoters, error) {
		voters := nodeVoters{}
		for id, replica := range reporter.DescribeNode().Replicas {
			voters[placement.PartitionID(id)] = replica.VoterState
		}
		return voters, nil
	})
}

// CheckPartitions returns an error unless each partition of ids is retired, or has caught-up voters on other nodes
// at a majority of the sites. The node's own replicas of ids must not run. Among any majority of replicas that call
// it, the last one to stop therefore gets an error, until one of the others is repaired.
func CheckPartitions(calls *rpc.Endpoint, ids []placement.PartitionID) error {
	ctx, v := context.Background(), calls.Views.Load()
	var peers []config.NodeID
	for index := range v.Cluster.Nodes {
		if id := config.NodeID(index); id != calls.Self {
			peers = append(peers, id)
		}
	}
	var reachablePeers []config.NodeID
	voterSites := map[placement.PartitionID]knowledge.SiteSet{}
	for index, outcome := range rpc.CallNodes[nodeVoters](ctx, calls, peers, methodDescribeVoters, struct{}{}) {
		if outcome.Err == nil {
			reachablePeers = append(reachablePeers, peers[index])
		}
		for id, state := range outcome.Result {
			if state.UnusableReason == "" {
				voterSites[id] = voterSites[id].With(v.Cluster.GetSite(peers[index]))
			}
		}
	}
	latest := agreement.FetchLatestMembership(ctx, calls, reachablePeers, v.Membership)
	for _, id := range ids {
		isRetired := latest.Version > 0 && latest.FindPartition(id) == nil
		if voterCount, majority := voterSites[id].Count(), knowledge.GetMajority(len(v.Cluster.Sites)); voterCount < majority && !isRetired {
			return fmt.Errorf("the data is kept and will be read again, because partition %d has %d caught-up voters on other nodes, and a repair needs %d", id, voterCount, majority)
		}
	}
	return nil
}

// CollectVoters returns, for each of partitions, the state of its replica at each site. It does not call the nodes in failures.
func CollectVoters(ctx context.Context, calls *rpc.Endpoint, v *view.View, partitions []placement.PartitionID, failures map[string]error) [][]health.Voter {
	var targets []config.NodeID
	for _, id := range partitions {
		targets = append(targets, v.Placement.GetReplicaNodes(id)...)
	}
	slices.Sort(targets)
	targets = slices.Compact(targets)
	outcomes := rpc.MapConcurrently(targets, rpc.MaxConcurrentNodes, func(target config.NodeID) (outcome rpc.Outcome[nodeVoters]) {
		if outcome.Err = failures[v.Cluster.Nodes[target].Name]; outcome.Err == nil {
			outcome.Result, outcome.Err = rpc.CallNode[nodeVoters](ctx, calls, target, methodDescribeVoters, struct{}{})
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
