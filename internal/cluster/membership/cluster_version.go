package membership

import "github.com/vurelia/onetrip/internal/platform/formats"

// GetClusterVersion returns the stored cluster version, or zero if m is provisional. Nodes run at view.Holder.GetClusterVersion.
func (m *Membership) GetClusterVersion() formats.Cluster {
	if m.Version == 0 {
		return 0
	}
	return max(m.ClusterVersion, formats.FirstCluster)
}

// WithClusterVersion returns the successor of m that has clusterVersion.
func (m *Membership) WithClusterVersion(clusterVersion formats.Cluster) *Membership {
	next := m.newSuccessor()
	next.ClusterVersion = clusterVersion
	return next
}

// VersionPromise is a node's durable promise to run only binaries that support ClusterVersion, until it knows the
// successor of the membership with the version Membership.
type VersionPromise struct {
	ClusterVersion formats.Cluster `json:"cluster_version"`
	Membership     Version         `json:"membership"`
}

// IsBinding reports whether p applies to a node that has current.
func (p VersionPromise) IsBinding(current *Membership) bool {
	return p.ClusterVersion != 0 && current.Version <= p.Membership
}
