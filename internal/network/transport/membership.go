package transport

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

const (
	// maxPermanentSitePeers is the largest number of peers in the own site that stay connected while unused.
	maxPermanentSitePeers = 15
	// removalDelay is how long the connection to a former peer is kept, for the replies to requests in flight.
	removalDelay = 5 * time.Second
)

// peerMode says when the connection to a node is opened.
type peerMode uint8

const (
	modeNone      peerMode = iota // the node is not a peer
	modePermanent                 // always
	modeOnDemand                  // after Connect at either end
)

// membership is an immutable view of the cluster. Its slices are indexed by NodeID.
type membership struct {
	cluster *config.Cluster
	modes   []peerMode
	peers   []*peer // nil for a node that has never been a peer
}

func (m *membership) getPeer(id config.NodeID) *peer {
	if int(id) >= len(m.peers) {
		return nil
	}
	return m.peers[id]
}

// SelectOnDemandPeers returns those of peers whose connection exists only while it is used: the peers of
// a large own site. So the connections of an idle node do not grow with the cluster.
func SelectOnDemandPeers(cluster *config.Cluster, self config.NodeID, peers []config.NodeID) []config.NodeID {
	sitePeers := slices.DeleteFunc(slices.Clone(peers), func(id config.NodeID) bool { return cluster.Nodes[id].Site != cluster.Nodes[self].Site })
	if len(sitePeers) <= maxPermanentSitePeers {
		return nil
	}
	return sitePeers
}

// Reconfigure replaces the cluster and the peers. cluster must keep the index of every node of the
// previous one. A connection ends at once if its node has a new name or address, and after removalDelay
// if that node is no longer a peer; until then frames still pass in both directions.
func (t *Transport) Reconfigure(cluster *config.Cluster, peers []config.NodeID) {
	t.membershipMutex.Lock()
	defer t.membershipMutex.Unlock()
	previous := t.membership.Load()
	next := &membership{cluster: cluster, modes: make([]peerMode, len(cluster.Nodes)), peers: make([]*peer, len(cluster.Nodes))}
	copy(next.peers, previous.peers)
	for _, id := range peers {
		next.modes[id] = modePermanent
		if next.peers[id] == nil {
			next.peers[id] = newPeer(t, id)
		}
	}
	for _, id := range SelectOnDemandPeers(cluster, t.options.Self, peers) {
		next.modes[id] = modeOnDemand
	}
	t.membership.Store(next)
	for id, p := range previous.peers {
		if p == nil {
			continue
		}
		switch before, after := previous.cluster.Nodes[id], cluster.Nodes[id]; {
		case next.modes[id] == modeNone:
			if previous.modes[id] != modeNone {
				p.scheduleDisconnection()
			}
		case before.Name != after.Name || before.PeerAddress != after.PeerAddress:
			p.closeConnection()
		}
		if next.modes[id] == modePermanent {
			p.requestDial()
		}
	}
	t.startPeersLocked()
}

// scheduleDisconnection replaces the timer of an earlier removal. The caller holds membershipMutex.
func (p *peer) scheduleDisconnection() {
	if p.removalTimer != nil {
		p.removalTimer.Stop()
	}
	p.removalTimer = time.AfterFunc(removalDelay, p.disconnectIfRemoved)
}

// startPeersLocked starts the goroutine of each new peer, and the lookup of each new host name, while Serve runs.
func (t *Transport) startPeersLocked() {
	if !t.isServing {
		return
	}
	t.names.prefetchNames(t.getCluster())
	for _, p := range t.membership.Load().peers {
		if p != nil && !p.isStarted {
			p.isStarted = true
			t.goroutines.Go(p.maintainConnection)
		}
	}
}

func (t *Transport) setServing(isServing bool) {
	t.membershipMutex.Lock()
	defer t.membershipMutex.Unlock()
	t.isServing = isServing
	t.startPeersLocked()
}

// findCaller returns the ID of the node that names itself in a handshake, if it may connect.
func (t *Transport) findCaller(name string, isStream bool) (config.NodeID, error) {
	current := t.membership.Load()
	id, err := current.cluster.FindNode(name)
	switch {
	case err != nil:
		return 0, fmt.Errorf("the acceptor's configuration has no node %q", name)
	case isStream && t.streamHandler == nil:
		return 0, errors.New("the acceptor has no stream handler")
	case !isStream && current.modes[id] == modeNone:
		return 0, fmt.Errorf("the acceptor expects no peer connection from node %q", name)
	}
	return id, nil
}

func (t *Transport) getCluster() *config.Cluster { return t.membership.Load().cluster }

func (t *Transport) getNodeName(node config.NodeID) string { return t.getCluster().Nodes[node].Name }
