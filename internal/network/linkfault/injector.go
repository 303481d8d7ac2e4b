package linkfault

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// Injector is one node's view of the fault file. It is safe for concurrent use, and a nil
// *Injector injects nothing.
type Injector struct {
	self config.NodeID

	mutex      sync.Mutex // guards cluster and state, and keeps an older file from replacing a newer one
	cluster    *config.Cluster
	state      State
	conditions atomic.Pointer[conditions]
}

type conditions struct {
	inbound   [knowledge.MaxSites]Link
	sites     []knowledge.Site // by node
	clockSkew time.Duration
}

// NewInjector reads cluster.FaultFile. It returns nil if that is empty.
func NewInjector(cluster *config.Cluster, self config.NodeID) (*Injector, error) {
	if cluster.FaultFile == "" {
		return nil, nil
	}
	injector := &Injector{cluster: cluster, self: self}
	if err := injector.Reload(); err != nil {
		return nil, err
	}
	return injector, nil
}

// Reload reads the fault file again. Its conditions are in force when Reload returns; after an
// error the previous ones remain.
func (i *Injector) Reload() error {
	if i == nil {
		return errors.New("fault injection is off: the configuration names no fault file")
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	state, err := Load(i.cluster.FaultFile)
	if err != nil {
		return err
	}
	siteCount := len(i.cluster.Sites)
	if len(state.RoundTripMilliseconds) != siteCount {
		return fmt.Errorf("fault file %s describes %d sites; the cluster has %d",
			i.cluster.FaultFile, len(state.RoundTripMilliseconds), siteCount)
	}
	i.state = state
	i.publishConditionsLocked()
	return nil
}

// Reconfigure replaces the cluster, which must have as many sites as the previous one and keep the
// index of each node.
func (i *Injector) Reconfigure(cluster *config.Cluster) {
	if i == nil {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.cluster = cluster
	i.publishConditionsLocked()
}

func (i *Injector) publishConditionsLocked() {
	next := &conditions{clockSkew: convertMilliseconds(i.state.ClockSkewMilliseconds[i.cluster.Nodes[i.self].Name])}
	for id, node := range i.cluster.Nodes {
		site, err := i.cluster.FindSite(node.Site)
		if previous := i.conditions.Load(); err != nil && previous != nil && id < len(previous.sites) {
			site = previous.sites[id] // A removed node may name a site that has been renamed since.
		}
		next.sites = append(next.sites, site)
	}
	for site := range knowledge.NewFullSiteSet(len(i.cluster.Sites)).All() {
		next.inbound[site] = i.state.GetLink(site, next.sites[i.self])
	}
	i.conditions.Store(next)
}

// GetInboundLink returns the condition of the traffic that this node receives from a peer.
func (i *Injector) GetInboundLink(from config.NodeID) Link {
	if i == nil {
		return Link{}
	}
	current := i.conditions.Load()
	if int(from) >= len(current.sites) {
		return Link{} // The transport was reconfigured first.
	}
	return current.inbound[current.sites[from]]
}

// GetClockSkew returns the offset of this node's wall clock.
func (i *Injector) GetClockSkew() time.Duration {
	if i == nil {
		return 0
	}
	return i.conditions.Load().clockSkew
}
