// Package upgrade raises the cluster version once every node supports it, and keeps the data directory of an earlier
// release unchanged until its node has joined. docs/safety.md has the rules.
package upgrade

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

const methodDescribeVersion rpc.Method = "describe-version"

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Logger    *slog.Logger
	Storage   *datadir.Directory
	Views     *view.Holder
	Calls     *rpc.Endpoint
	Replicas  *replicaset.Set
	Agreement *agreement.Service
}

// Service is the node's side of 'onetrip upgrade'.
type Service struct {
	Dependencies
	isJoinForced atomic.Bool
}

// New returns the Service of a node, and registers its call methods.
func New(dependencies Dependencies) *Service {
	s := &Service{Dependencies: dependencies}
	rpc.AddMethod(s.Calls, methodDescribeVersion, s.describeVersion)
	rpc.AddMethod(s.Calls, methodPromiseVersion, s.storePromise)
	return s
}

// ListRoutes returns the admin routes of this package.
func (s *Service) ListRoutes() []admin.Route {
	return []admin.Route{
		admin.NewJSONRoute("POST "+admin.FinalizePath, admin.AccessAdmin, s.finalizeUpgrade),
		admin.NewJSONRoute("GET "+admin.VersionsPath, admin.AccessReadOnly, func(ctx context.Context, _ struct{}) (admin.Versions, error) {
			v := s.Views.Load()
			return admin.Versions{ClusterVersion: s.Views.GetClusterVersion(v.Membership), Nodes: s.describeNodes(ctx, v)}, nil
		}),
	}
}

func (s *Service) describeVersion(context.Context, struct{}) (admin.NodeVersion, error) {
	promise, err := s.Storage.LoadVersionPromise()
	return admin.NodeVersion{Build: s.Views.GetBuild(), HasPromise: promise.IsBinding(s.Views.GetMembership())}, err
}

func (s *Service) describeNodes(ctx context.Context, v *view.View) []admin.NodeVersion {
	return s.callMembers(ctx, v, methodDescribeVersion, struct{}{})
}

// callMembers includes the leaving nodes, since they compile and forward commands.
func (s *Service) callMembers(ctx context.Context, v *view.View, method rpc.Method, arguments any) (nodes []admin.NodeVersion) {
	ids := v.Placement.GetNodes()
	for index, outcome := range rpc.CallNodes[admin.NodeVersion](ctx, s.Calls, ids, method, arguments) {
		if outcome.Result.Node = v.Cluster.Nodes[ids[index]].Name; outcome.Err != nil {
			outcome.Result.Error = outcome.Err.Error()
		}
		nodes = append(nodes, outcome.Result)
	}
	return nodes
}

// checkNodes returns an error that names each of nodes that is not known to support required.
func checkNodes(nodes []admin.NodeVersion, required formats.Cluster) error {
	var lines []string
	for _, node := range nodes {
		if node.Error != "" {
			lines = append(lines, fmt.Sprintf("%s failed: %s", node.Node, node.Error))
		} else if node.Build.CheckSupport(required) != nil {
			lines = append(lines, fmt.Sprintf("%s runs %v", node.Node, node.Build))
		}
	}
	if len(lines) > 0 {
		return fmt.Errorf("every node must run a binary with cluster version %d, but:\n  %s", required, strings.Join(lines, "\n  "))
	}
	return nil
}

// SelectInitialVersion returns the highest cluster version that all nodes of the provisional v support.
func (s *Service) SelectInitialVersion(ctx context.Context, v *view.View) (formats.Cluster, error) {
	nodes, selected := s.describeNodes(ctx, v), s.Views.GetBuild().Max
	for _, node := range nodes {
		if node.Error == "" {
			selected = min(selected, node.Build.Max)
		}
	}
	return selected, checkNodes(nodes, selected)
}
