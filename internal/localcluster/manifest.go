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
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/clusterfile"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/diskfile"
	"github.com/vurelia/onetrip/internal/linkfault"
	"github.com/vurelia/onetrip/internal/topology"
	"github.com/vurelia/onetrip/topologies"
)

// Entries of the data directory.
const (
	manifestName       = "local.json"
	configName         = "cluster.toml"
	faultFileName      = "faults.json"
	controlFileName    = "control.json"
	lockFileName       = "local.lock"
	nodesDirectoryName = "nodes"
	logsDirectoryName  = "logs"
)

const (
	manifestVersion = 1

	// By default the nodes divide a third of the machine's memory, within these limits for one node.
	minNodeCacheBytes = 8 << 20
	maxNodeCacheBytes = config.DefaultCacheBytes
)

// manifest holds the settings of a local cluster between runs. Every other file is derived from it.
type manifest struct {
	Version int `json:"version"`
	// IsFounded is set when the cluster is first ready. From then on it is never founded again,
	// since founding nodes that lost their data would silently discard acknowledged writes.
	IsFounded      bool              `json:"founded"`
	Sites          []string          `json:"sites"`
	SiteWeights    []float64         `json:"site_weights"`
	RoundTrips     [][]time.Duration `json:"rtt_ns"`
	NodesPerSite   int               `json:"nodes_per_site"`
	PartitionCount int               `json:"partition_count"`
	BasePort       int               `json:"base_port"`
	Scheme         string            `json:"scheme"`
	StatusInterval time.Duration     `json:"status_interval_ns"`
	CacheBytes     int64             `json:"cache_bytes"`
	IsSecure       bool              `json:"secure"`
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
	m.NodesPerSite = cmp.Or(options.NodesPerSite, m.NodesPerSite, 1)
	m.PartitionCount = cmp.Or(options.PartitionCount, m.PartitionCount, m.NodesPerSite)
	m.BasePort = cmp.Or(options.BasePort, m.BasePort, DefaultBasePort)
	m.Scheme = cmp.Or(options.Scheme, m.Scheme, config.DefaultScheme)
	m.StatusInterval = cmp.Or(options.StatusInterval, m.StatusInterval, config.DefaultStatusInterval)
	if m.NodesPerSite < 1 || m.NodesPerSite > math.MaxUint16 {
		return nil, fmt.Errorf("--nodes-per-site is %d; expected 1 to %d", m.NodesPerSite, math.MaxUint16)
	}
	if portCount := GetPortCount(m.getNodeCount()); m.BasePort < 1 || m.BasePort > math.MaxUint16+1-portCount {
		return nil, fmt.Errorf("--base-port is %d, but %d nodes need %d consecutive ports from 1 to %d", m.BasePort, m.getNodeCount(), portCount, math.MaxUint16)
	}
	var system syscall.Sysinfo_t
	_ = syscall.Sysinfo(&system) // It fails only for an invalid pointer.
	cacheShare := int64(system.Totalram) * int64(system.Unit) / 3 / int64(max(m.getNodeCount(), 1))
	m.CacheBytes = cmp.Or(options.CacheBytes, m.CacheBytes, min(max(cacheShare, minNodeCacheBytes), maxNodeCacheBytes))
	return &m, m.buildConfig().Validate()
}

// checkLayout returns an error if options contradict a setting on which the stored data depends.
func (m *manifest) checkLayout(options Options) error {
	switch {
	case options.Topology != nil && !slices.Equal(options.Topology.Sites, m.Sites):
		return fmt.Errorf("--topology has the sites %v, but the existing cluster has %v", options.Topology.Sites, m.Sites)
	case options.NodesPerSite != 0 && options.NodesPerSite != m.NodesPerSite:
		return fmt.Errorf("--nodes-per-site is %d, but the existing cluster has %d", options.NodesPerSite, m.NodesPerSite)
	case options.PartitionCount != 0 && options.PartitionCount != m.PartitionCount:
		return fmt.Errorf("--partitions is %d, but the existing cluster has %d", options.PartitionCount, m.PartitionCount)
	}
	return nil
}

func (m *manifest) getNodeCount() int { return len(m.Sites) * m.NodesPerSite }

// getAddress returns the loopback address of the port at offset from BasePort.
func (m *manifest) getAddress(offset int) string {
	return "127.0.0.1:" + strconv.Itoa(m.BasePort+offset)
}

func (m *manifest) getControlAddress() string {
	return m.getAddress(GetPortCount(m.getNodeCount()) - 1)
}

// buildConfig returns the nodes' configuration, with paths relative to the data directory.
func (m *manifest) buildConfig() *config.Cluster {
	cluster := &config.Cluster{
		Name:           "local",
		Scheme:         m.Scheme,
		PartitionCount: m.PartitionCount,
		StatusInterval: m.StatusInterval,
		TokenRetention: config.DefaultTokenRetention,
		StaleReadLimit: config.DefaultStaleReadLimit,
		CacheBytes:     m.CacheBytes,
		FaultFile:      faultFileName,
	}
	for siteIndex, site := range m.Sites {
		cluster.Sites = append(cluster.Sites, config.Site{Name: site, Weight: m.SiteWeights[siteIndex]})
		for index := range m.NodesPerSite {
			name, offset := fmt.Sprintf("%s-%d", site, index), len(cluster.Nodes)
			cluster.Nodes = append(cluster.Nodes, config.Node{
				Name:          name,
				Site:          site,
				ClientAddress: m.getAddress(offset),
				PeerAddress:   m.getAddress(m.getNodeCount() + offset),
				AdminAddress:  m.getAddress(2*m.getNodeCount() + offset),
				DataDirectory: filepath.Join(nodesDirectoryName, name),
			})
		}
	}
	return cluster
}

// buildClusterFile returns the content of cluster.json for the given absolute data directory.
func (m *manifest) buildClusterFile(directory string) *clusterfile.File {
	file := &clusterfile.File{Sites: m.Sites}
	for _, node := range m.buildConfig().Nodes {
		file.Nodes = append(file.Nodes, clusterfile.Node{
			Name:          node.Name,
			Site:          node.Site,
			ClientAddress: node.ClientAddress,
			AdminAddress:  node.AdminAddress,
			DataDirectory: filepath.Join(directory, node.DataDirectory),
		})
	}
	return file
}

func (m *manifest) save(directory string) error {
	content, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return diskfile.Replace(vfs.Default, filepath.Join(directory, manifestName), content)
}

// writeFiles writes the manifest and the files derived from it. The fault file is reset to no faults.
func (m *manifest) writeFiles(directory string) error {
	content, err := m.encodeConfig(directory)
	if err != nil {
		return err
	}
	if err := m.save(directory); err != nil {
		return err
	}
	const header = "# 'onetrip local' overwrites this file at every start. Copy it to describe a cluster of your own.\n\n"
	return errors.Join(
		diskfile.Replace(vfs.Default, filepath.Join(directory, configName), append([]byte(header), content...)),
		linkfault.Save(filepath.Join(directory, faultFileName), linkfault.NewState(m.RoundTrips)),
		clusterfile.Save(filepath.Join(directory, clusterfile.Name), m.buildClusterFile(directory)),
		os.MkdirAll(filepath.Join(directory, logsDirectoryName), 0o755),
	)
}
