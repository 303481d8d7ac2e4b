package node

import (
	"context"
	"fmt"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
)

func (n *node) setUpDiskTrust() {
	n.addRoutes(admin.NewJSONRoute("POST /trust-disk", admin.AccessAdmin, func(ctx context.Context, _ struct{}) (struct{}, error) {
		n.logger.Warn("an operator states that this disk was not rolled back")
		v := n.view.Load()
		for _, local := range v.partitions {
			if err := local.TrustDisk(ctx); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, checkNoStoppedReplica(v, n.self)
	}))
}

// checkNoStoppedReplica returns an error if a move has stopped a replica of self, which then cannot record the statement.
func checkNoStoppedReplica(v *view, self config.NodeID) error {
	var ids []placement.PartitionID
	site := v.cluster.GetSite(self)
	for _, assignment := range v.membership.Partitions {
		if assignment.IsStopped(site) && assignment.Nodes[site] == v.cluster.Nodes[self].Name {
			ids = append(ids, assignment.ID)
		}
	}
	if len(ids) > 0 {
		return fmt.Errorf("only the running replicas are trusted; a move has stopped those of the partitions %v, so resume 'onetrip reconfigure', "+
			"and repeat this command at the nodes on which it starts them", ids)
	}
	return nil
}
