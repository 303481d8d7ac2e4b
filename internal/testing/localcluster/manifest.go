package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/topologies"
)

// Entries of the data directory.
const (
	manifestName       = "local.json"
	configName         = "cluster.toml"
	previousConfigName = "previous.toml"
	faultFileName      = "faults.json"
	controlFileName    = "control.json"
	lockFileName       = "local.lock"
	nodesDirectoryName = "nodes"
	logsDirectoryName  = "logs"
)

const (
	manifestVersion = 2
	maxNodesPerSite = 4096
)

// manifest holds the settings of a local cluster between runs. Every other file is derived from it.
type manifest struct {
	Version int `json:"version"`
	// IsBootstrapped is set when the cluster is first ready. From then on it is never bootstrapped again,
	// since bootstrap nodes that lost their data would silently discard acknowledged writes.
	IsBootstrapped bool `json:"founded"`
	memberList
	// Previous is the member list before an unfinished change of the nodes, or nil.
	Previous *memberList `json:"previous,omitempty"`
	// FirstNodeCount is the node count of the first start, which determines the ports.
	FirstNodeCount int `json:"first_node_count"`
	// PartitionCount is 0 for the node count of the largest site.
	PartitionCount  int               `json:"partition_count"`
	SiteWeights     []float64         `json:"site_weights"`
	RoundTrips      [][]time.Duration `json:"rtt_ns"`
	BasePort        int               `json:"base_port"`
	Scheme          string            `json:"scheme"`
	StatusInterval  time.Duration     `json:"status_interval_ns"`
	TokenRetention  time.Duration     `json:"token_retention_ns,omitempty"`
	ChangeRetention time.Duration     `json:"change_retention_ns,omitempty"`
	MaxClockError   time.Duration     `json:"max_clock_error_ns,omitempty"`
	DrainDelay      time.Duration     `json:"drain_delay_ns,omitempty"`
	CacheBytes      int64             `json:"cache_bytes"`
	IsSecure        bool              `json:"secure"`

	ShardTopology config.ShardTopology `json:"shard_topology,omitempty"`
}

// loadManifest returns the manifest in directory, or nil if directory holds no cluster.
func loadManifest(directory string) (*manifest, error) {
	path := filepath.Join(directory, manifestName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		for _, name := range []string{configName, clusterfile.Name, faultFileName, controlFileName, nodesDirectoryName} {
			if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
				return nil, fmt.Errorf("%s contains %s but no %s, so it is not a local cluster; choose another --data-dir", directory, name, manifestName)
			}
		}
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var saved manifest
	if err := json.Unmarshal(content, &saved); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if saved.Version != manifestVersion {
		return nil, fmt.Errorf("%s has format version %d; this binary reads version %d", path, saved.Version, manifestVersion)
	}
	if len(saved.SiteWeights) != len(saved.Sites) || len(saved.RoundTrips) != len(saved.Sites) {
		return nil, fmt.Errorf("%s: site_weights and rtt_ns must have one entry for each site", path)
	}
	for _, listed := range saved.listMemberLists() {
		isSiteUnknown := func(node memberListNode) bool { return int(node.Site) >= len(listed.Sites) }
		if len(listed.Sites) != len(saved.Sites) || listed.CreatedCounts == nil || slices.ContainsFunc(listed.Nodes, isSiteUnknown) {
			return nil, fmt.Errorf("%s: the sites, nodes and created_counts do not match", path)
		}
	}
	return &saved, nil
}

// buildManifest applies options to the saved manifest or, if saved is nil, to the defaults.
func buildManifest(saved *manifest, options Options) (*manifest, error) {
	var m manifest
	if saved != nil {
		if err := saved.checkLayout(options); err != nil {
			return nil, fmt.Errorf("%w; omit the flag to resume %s, or choose another --data-dir", err, options.DataDirectory)
		}
		m = *saved
	} else if options.Topology == nil {
		ring, err := topology.Parse(topologies.Ring7)
		if err != nil {
			return nil, err
		}
		options.Topology = ring
	}
	if t := options.Topology; t != nil {
		m.Sites, m.SiteWeights, m.RoundTrips = t.Sites, t.Weights, t.RoundTrips
	}
	m.Version, m.IsSecure = manifestVersion, m.IsSecure || options.IsSecure
	m.BasePort = cmp.Or(options.BasePort, m.BasePort, DefaultBasePort)
	m.Scheme = cmp.Or(options.Scheme, m.Scheme, config.DefaultScheme)
	m.StatusInterval = cmp.Or(options.StatusInterval, m.StatusInterval, config.DefaultStatusInterval)
	m.TokenRetention = cmp.Or(options.TokenRetention, m.TokenRetention)
	m.ChangeRetention = cmp.Or(options.ChangeRetention, m.ChangeRetention)
	m.MaxClockError = *cmp.Or(options.MaxClockError, &m.MaxClockError)
	m.ShardTopology = cmp.Or(options.ShardTopology, m.ShardTopology)
	m.DrainDelay = cmp.Or(options.DrainDelay, m.DrainDelay)
	if saved == nil {
		nodesPerSite := cmp.Or(options.NodesPerSite, 1)
		if nodesPerSite < 1 || nodesPerSite > maxNodesPerSite {
			return nil, fmt.Errorf("--nodes-per-site is %d; expected 1 to %d", nodesPerSite, maxNodesPerSite)
		}
		m.FirstNodeCount, m.PartitionCount, m.CreatedCounts = len(m.Sites)*nodesPerSite, options.PartitionCount, map[string]int{}
		for index := range m.FirstNodeCount {
			m.addNode(knowledge.Site(index / nodesPerSite))
		}
	}
	// By default the nodes divide a third of the memory.
	cacheShare := limits.GetMemoryLimit() / 3 / int64(max(len(m.Nodes), 1))
	m.CacheBytes = cmp.Or(options.CacheBytes, m.CacheBytes, min(max(cacheShare, limits.MinDefaultCacheBytes), limits.MaxDefaultCacheBytes))
	return &m, m.validateSettings()
}

func (m *manifest) validateSettings() error {
	if portCount := m.getPortCount(); m.BasePort < 1 || m.BasePort > math.MaxUint16+1-portCount {
		return fmt.Errorf("--base-port is %d, but %d nodes need %d consecutive ports from 1 to %d", m.BasePort, len(m.Nodes), portCount, math.MaxUint16)
	}
	return m.buildConfig(&m.memberList).Validate()
}

// checkLayout returns an error if options contradict a setting on which the stored data depends.
func (m *manifest) checkLayout(options Options) error {
	switch {
	case options.Topology != nil && !slices.Equal(options.Topology.Sites, m.Sites):
		return fmt.Errorf("--topology has the sites %v, but the existing cluster has %v", options.Topology.Sites, m.Sites)
	case options.NodesPerSite != 0 && options.NodesPerSite != m.getNodesPerSite():
		return fmt.Errorf("--nodes-per-site is %d, but the existing cluster has %d", options.NodesPerSite, m.getNodesPerSite())
	case options.PartitionCount != 0 && options.PartitionCount != m.getPartitionCount(&m.memberList):
		return fmt.Errorf("--partitions is %d, but the existing cluster has %d", options.PartitionCount, m.getPartitionCount(&m.memberList))
	}
	return nil
}

func (m *manifest) getPartitionCount(listed *memberList) int {
	return cmp.Or(m.PartitionCount, listed.getNodesPerSite())
}

// listMemberLists returns the current member list, after the previous one if there is one.
func (m *manifest) listMemberLists() []*memberList {
	if m.Previous == nil {
		return []*memberList{&m.memberList}
	}
	return []*memberList{m.Previous, &m.memberList}
}

func (m *manifest) saveToDirectory(directory string) error {
	content, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return diskfile.Replace(vfs.Default, filepath.Join(directory, manifestName), content)
}
