package version

import (
	"cmp"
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

// ConvertVersion returns the cluster version at which a binary with r continues a cluster whose membership has stored.
// That is a later one if the data directories need a conversion, and zero for a provisional membership.
func (r Range) ConvertVersion(stored formats.Cluster) formats.Cluster {
	if stored == 0 {
		return 0
	}
	return max(stored, min(r.Min, formats.MinCluster))
}

// Active is the cluster version of one node: the one whose formats it writes, and whose commands it accepts. It only rises,
// and differs between nodes while a finalization spreads, so the execution of a proposal must not depend on it.
// A nil Active has formats.MaxCluster. Its methods are safe for concurrent use.
type Active struct {
	raised      atomic.Uint32
	isConfirmed atomic.Bool
}

// NewActive returns a confirmed Active with clusterVersion.
func NewActive(clusterVersion formats.Cluster) *Active {
	a := new(Active)
	a.Raise(clusterVersion)
	a.SetConfirmed(true)
	return a
}

// Get returns the cluster version, which is formats.MinCluster without a membership.
func (a *Active) Get() formats.Cluster {
	if a == nil {
		return formats.MaxCluster
	}
	return cmp.Or(formats.Cluster(a.raised.Load()), formats.MinCluster)
}

// IsKnown reports whether the cluster has finalized no later version than Get (rule U6). Otherwise the node must give no
// final error that a later version would not give.
func (a *Active) IsKnown() bool { return a.Get() >= formats.MaxCluster || a.isConfirmed.Load() }

// SetConfirmed sets the result of IsKnown below formats.MaxCluster.
func (a *Active) SetConfirmed(isConfirmed bool) { a.isConfirmed.Store(isConfirmed) }

// Raise raises the result of Get to the cluster version of a stored membership.
func (a *Active) Raise(stored formats.Cluster) {
	for previous := a.raised.Load(); uint32(stored) > previous; previous = a.raised.Load() {
		a.raised.CompareAndSwap(previous, uint32(stored))
	}
}
