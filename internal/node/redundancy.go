package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

// checkRedundancy returns an error unless each partition of ids is retired, or has caught-up voters on other nodes
// at a majority of the sites. The node's own replicas of ids must not run. Among any majority of replicas that call
// it, the last one to stop therefore gets an error, until one of the others is repaired.
func (n *node) checkRedundancy(ids []placement.PartitionID) error {
	ctx, v := context.Background(), n.views.Load()
	var peers []config.NodeID
	for index := range v.Cluster.Nodes {
		if id := config.NodeID(index); id != n.self {
			peers = append(peers, id)
		}
	}
	var reachablePeers []config.NodeID
	voterSites := map[placement.PartitionID]knowledge.SiteSet{}
	for index, outcome := range rpc.CallNodes[nodeVoters](ctx, n.calls, peers, methodDescribeVoters, struct{}{}) {
		if outcome.Err == nil {
			reachablePeers = append(reachablePeers, peers[index])
		}
		for id, state := range outcome.Result {
			if state.UnusableReason == "" {
				voterSites[id] = voterSites[id].With(v.Cluster.GetSite(peers[index]))
			}
		}
	}
	latest := agreement.FetchLatestMembership(ctx, n.calls, reachablePeers, v.Membership)
	for _, id := range ids {
		isRetired := latest.Version > 0 && latest.FindPartition(id) == nil
		if voterCount, majority := voterSites[id].Count(), knowledge.GetMajority(len(v.Cluster.Sites)); voterCount < majority && !isRetired {
			return fmt.Errorf("the data is kept and will be read again, because partition %d has %d caught-up voters on other nodes, and a repair needs %d", id, voterCount, majority)
		}
	}
	return nil
}

// checkMembershipRedundancy returns cause, the error of an unreadable membership file, unless the peers serve every
// partition of this node without it.
func (n *node) checkMembershipRedundancy(cause error) error {
	ids, err := n.storage.ListPartitions()
	if err = errors.Join(err, n.checkRedundancy(ids)); err != nil {
		return errors.Join(cause, err)
	}
	n.logger.Warn("ignoring an unreadable membership file", "error", cause)
	return nil
}
