package testutil

import (
	"testing"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
)

// A test process has the cluster version of a new cluster.
func init() { version.Activate(formats.MaxCluster) }

// SetClusterVersion sets the active cluster version of the process until the end of a test, which must not be parallel.
func SetClusterVersion(t testing.TB, clusterVersion formats.Cluster) {
	t.Cleanup(version.Override(clusterVersion))
}
