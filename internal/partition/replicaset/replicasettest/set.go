// Package replicasettest builds a replicaset.Set for tests.
package replicasettest

import (
	"log/slog"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/storage/datadir"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// NewSet returns the Set of the first node of cluster, with the membership current, an unopened log and no network.
func NewSet(t *testing.T, cluster *config.Cluster, current *membership.Membership) *replicaset.Set {
	logger, reportFailure := slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	directory, err := datadir.Open(cluster, 0, datadir.Options{Memory: &diskproof.Memory{}, Logger: logger, OnFailure: reportFailure})
	testutil.RequireNoError(t, err)
	views := &view.Holder{}
	views.Store(&view.View{Membership: current, Cluster: cluster})
	calls := rpc.New(rpc.Dependencies{Logger: logger, Views: views})
	return replicaset.New(replicaset.Dependencies{Logger: logger, Storage: directory, Views: views, Calls: calls, ReportFailure: reportFailure})
}
