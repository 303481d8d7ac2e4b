package transport

import (
	"cmp"
	"fmt"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
)

// ClusterVersions describes one end of a connection.
type ClusterVersions struct {
	// Supported defaults to the range of this binary.
	Supported version.Range
	// Active is zero until the node has a membership.
	Active formats.Cluster
}

func serializeClusterVersions(c *codec.Coder, versions *ClusterVersions) {
	codec.Unsigned(c, &versions.Supported.Min)
	codec.Unsigned(c, &versions.Supported.Max)
	codec.Unsigned(c, &versions.Active)
}

func (v ClusterVersions) getWritten() formats.Cluster { return max(v.Active, v.Supported.Min) }

// canServe reports whether v reads what peer writes, and supports the cluster version of peer's membership, if any.
func (v ClusterVersions) canServe(peer ClusterVersions) bool {
	return peer.getWritten() <= v.Supported.Max && (peer.Active == 0 || peer.Active >= v.Supported.Min)
}

func (t *Transport) getClusterVersions() ClusterVersions {
	own := t.versions.Load().Cluster
	own.Supported = cmp.Or(own.Supported, version.Current.Range)
	return own
}

// GetClusterVersion returns the cluster version whose formats this node writes.
func (t *Transport) GetClusterVersion() formats.Cluster { return t.getClusterVersions().getWritten() }

// checkClusterVersions refuses a link if one end writes formats that are too new or too old for the other. It refuses no stream,
// since the membership that an outdated node fetches stops it with the remedy.
func (t *Transport) checkClusterVersions(request hello) error {
	dialer, acceptor := request.clusterVersions, t.getClusterVersions()
	if request.isStream || acceptor.canServe(dialer) && dialer.canServe(acceptor) {
		return nil
	}
	return fmt.Errorf("%w: node %q writes cluster version %d and supports %v; node %q writes %d and supports %v", ErrIncompatible,
		request.fromName, dialer.getWritten(), dialer.Supported, request.toName, acceptor.getWritten(), acceptor.Supported)
}

// checkAcceptorVersion refuses an accepted link to a node whose cluster version is too old for the dialer. Release 0.5.0 accepts such a link.
func checkAcceptorVersion(request hello, acceptorVersion formats.Cluster) error {
	if request.isStream || request.clusterVersions.canServe(ClusterVersions{Active: acceptorVersion}) {
		return nil
	}
	return fmt.Errorf("%w: node %q runs at cluster version %d, and node %q supports %v", ErrIncompatible,
		request.toName, acceptorVersion, request.fromName, request.clusterVersions.Supported)
}
