package linkfault

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
)

// Injector is one node's view of the fault file. It is safe for concurrent use, and a nil
// *Injector injects nothing.
type Injector struct {
	cluster *config.Cluster
	self    config.NodeID
	sites   []knowledge.Site // by node

	reloadMutex sync.Mutex // keeps an older file from replacing a newer one
	conditions  atomic.Pointer[conditions]
}

type conditions struct {
	inbound   [knowledge.MaxSites]Link
	clockSkew time.Duration
}

// NewInjector reads cluster.FaultFile. It returns nil if that is empty.
func NewInjector(cluster *config.Cluster, self config.NodeID) (*Injector, error) {
	if cluster.FaultFile == "" {
		return nil, nil
	}
	injector := &Injector{cluster: cluster, self: self}
	for node := range cluster.Nodes {
		injector.sites = append(injector.sites, cluster.GetSite(config.NodeID(node)))
	}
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
	i.reloadMutex.Lock()
	defer i.reloadMutex.Unlock()
	state, err := Load(i.cluster.FaultFile)
	if err != nil {
		return err
	}
	siteCount := len(i.cluster.Sites)
	if len(state.RoundTripMilliseconds) != siteCount {
		return fmt.Errorf("fault file %s describes %d sites; the cluster has %d",
			i.cluster.FaultFile, len(state.RoundTripMilliseconds), siteCount)
	}
	loaded := &conditions{clockSkew: convertMilliseconds(state.ClockSkewMilliseconds[i.cluster.Nodes[i.self].Name])}
	for site := range knowledge.NewFullSiteSet(siteCount).All() {
		loaded.inbound[site] = state.GetLink(site, i.sites[i.self])
	}
	i.conditions.Store(loaded)
	return nil
}

// GetInboundLink returns the condition of the traffic that this node receives from a peer.
func (i *Injector) GetInboundLink(from config.NodeID) Link {
	if i == nil {
		return Link{}
	}
	return i.conditions.Load().inbound[i.sites[from]]
}

// GetClockSkew returns the offset of this node's wall clock.
func (i *Injector) GetClockSkew() time.Duration {
	if i == nil {
		return 0
	}
	return i.conditions.Load().clockSkew
}
