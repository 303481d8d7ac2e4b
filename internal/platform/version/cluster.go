package version

import (
	"fmt"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/platform/formats"
)

// Range is the cluster versions that a binary supports.
type Range struct {
	Min formats.Cluster `json:"min_cluster_version"`
	Max formats.Cluster `json:"max_cluster_version"`
}

func (r Range) String() string { return fmt.Sprintf("cluster versions %d to %d", r.Min, r.Max) }

// CheckSupport returns an error that names the remedy unless r contains required.
func (r Range) CheckSupport(required formats.Cluster) error {
	switch {
	case required > r.Max:
		return fmt.Errorf("the cluster is finalized at cluster version %d, and this binary supports %v; install the newer binary", required, r)
	case required < r.Min:
		return fmt.Errorf("the cluster has cluster version %d, and this binary supports %v; upgrade one cluster version at a time, and run 'onetrip upgrade finalize' after each", required, r)
	}
	return nil
}

// activated is the highest argument of Activate. A process runs one node.
var activated atomic.Uint32

// GetActive returns the cluster version whose formats this process writes, and whose commands it accepts. It differs
// between nodes while a finalization spreads, so the execution of a proposal must not depend on it.
func GetActive() formats.Cluster { return max(formats.Cluster(activated.Load()), formats.MinCluster) }

// IsActiveKnown reports whether GetActive has the cluster version of a membership. Until then it has formats.MinCluster.
func IsActiveKnown() bool { return activated.Load() != 0 }

// Activate raises the result of GetActive to the cluster version of a stored membership.
func Activate(stored formats.Cluster) {
	if uint32(stored) > activated.Load() {
		activated.Store(uint32(stored))
	}
}

// Override sets the result of GetActive for a test, and returns the function that restores it.
func Override(clusterVersion formats.Cluster) (restore func()) {
	previous := activated.Swap(uint32(clusterVersion))
	return func() { activated.Store(previous) }
}
