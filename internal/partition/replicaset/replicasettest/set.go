// Package replicasettest builds a replicaset.Set for tests.
package replicasettest

import (
	"log/slog"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/datadir"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// NewSet returns the Set of the first node of cluster, with the membership current, an unopened log and no links.
func NewSet(t *testing.T, cluster *config.Cluster, current *membership.Membership) *replicaset.Set {
	logger, reportFailure := slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	directory, err := datadir.Open(cluster, 0, datadir.Options{Memory: &diskproof.Memory{}, Logger: logger, OnFailure: reportFailure})
	testutil.RequireNoError(t, err)
	views, layout := &view.Holder{ClusterVersion: new(version.Active)}, placement.New(cluster)
	views.Store(&view.View{Membership: current, Cluster: cluster, Placement: layout})
	links := transport.New(transport.Options{Cluster: cluster, Logger: logger})
	t.Cleanup(func() { testutil.RequireNoError(t, links.Close()) })
	monitor := clock.NewMonitor(links, cluster, 0, layout.GetPeers(0), nil)
	return replicaset.New(replicaset.Dependencies{
		Logger: logger, Storage: directory, Views: views, Transport: links, Monitor: monitor, ReportFailure: reportFailure,
		Calls:  rpc.New(rpc.Dependencies{Logger: logger, Views: views}),
		Router: router.New(router.Options{Cluster: cluster, Placement: layout, Transport: links, Monitor: monitor}),
	})
}
