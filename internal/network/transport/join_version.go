package transport

import "fmt"

// Versions tells a node from an earlier one of the same name.
type Versions struct {
	// Own is the version of this node's membership, or zero if it has none.
	Own uint64
	// Joined has, by name, the version that gave a node its peer address.
	Joined  map[string]uint64
	Cluster ClusterVersions
}

// SetVersions makes the handshake refuse a dialer whose membership precedes the addition of the node of its name. The
// added node receives the newer membership from those who dial its address, and an earlier node of that name never does.
func (t *Transport) SetVersions(versions Versions) { t.versions.Store(&versions) }

// checkJoinVersion lets a dialer without a membership open streams, by which it gets one, but no link, which would replace the node's.
func (t *Transport) checkJoinVersion(request hello) error {
	if request.membershipVersion == 0 && request.isStream {
		return nil
	}
	if joined := t.versions.Load().Joined[request.fromName]; request.membershipVersion < joined {
		return fmt.Errorf("the dialer has membership %d, but node %q got its address in %d, so the dialer may be an earlier node of that name",
			request.membershipVersion, request.fromName, joined)
	}
	return nil
}
