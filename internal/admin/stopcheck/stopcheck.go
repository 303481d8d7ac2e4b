// Package stopcheck is the node's side of 'onetrip safe-to-stop'.
package stopcheck

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/redundancy"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

// Dependencies are the parts of a node that the Checker uses.
type Dependencies struct {
	Self      config.NodeID
	Calls     *rpc.Endpoint
	Agreement *agreement.Service
}

// Checker computes the margins that would remain if some nodes stopped.
type Checker struct {
	Dependencies
}

// New returns the Checker of a node.
func New(dependencies Dependencies) *Checker {
	return &Checker{Dependencies: dependencies}
}

// ListRoutes returns the admin routes of this package.
func (c *Checker) ListRoutes() []admin.Route {
	return []admin.Route{admin.NewJSONRoute(http.MethodPost+" "+admin.StopCheckPath, admin.AccessReadOnly, c.checkStop)}
}

// checkStop covers the partitions of the requested nodes, or all if those hold no replica.
func (c *Checker) checkStop(ctx context.Context, request admin.StopCheckRequest) (admin.StopCheck, error) {
	v, failures := c.Agreement.SynchronizeView(ctx, func(v *view.View) []config.NodeID {
		return slices.DeleteFunc(v.Placement.GetNodes(), func(id config.NodeID) bool {
			return !slices.Contains(v.GetAcceptors(), id) && !slices.Contains(request.Nodes, v.Cluster.Nodes[id].Name)
		})
	})
	check := admin.StopCheck{Nodes: request.Nodes}
	if len(check.Nodes) == 0 {
		check.Nodes = []string{v.Cluster.Nodes[c.Self].Name}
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
	for index, replicas := range redundancy.CollectVoters(ctx, c.Calls, v, partitions, failures) {
		replicas = slices.DeleteFunc(replicas, func(stopping health.Voter) bool { return slices.Contains(check.Nodes, stopping.Node) })
		check.Partitions = append(check.Partitions, health.ComputeMargin(int(partitions[index]), replicas, knowledge.GetMajority(len(v.Cluster.Sites))))
	}
	if check.Check(0) != nil {
		return check, nil // A refusal is safe under any membership, and its table names the causes.
	}
	return check, c.Agreement.CheckViewIsCurrent(v, failures)
}
