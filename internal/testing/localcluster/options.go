package localcluster

import (
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/topology"
)

// DefaultBasePort is the first port of a new cluster unless Options.BasePort is set.
const DefaultBasePort = 7400

// Options configures Start. A zero field takes its saved value when DataDirectory holds a cluster,
// and its default otherwise.
type Options struct {
	// DataDirectory holds the configuration, logs and data of all nodes. It is required.
	DataDirectory string
	// Executable is the onetrip binary. The default is the running executable.
	Executable string
	// Topology gives the sites and the injected delays. The default is ring7.
	// The sites of an existing cluster cannot change.
	Topology *topology.Topology
	// NodesPerSite defaults to 1. The action resize changes it for an existing cluster.
	NodesPerSite int
	// PartitionCount defaults to the node count of the largest site, and then follows it.
	PartitionCount int
	// BasePort is the first of GetPortCount consecutive ports. The default is DefaultBasePort.
	BasePort int
	// Scheme defaults to auto. An existing cluster is switched to it.
	Scheme string
	// StatusInterval defaults to config.DefaultStatusInterval.
	StatusInterval time.Duration
	// TokenRetention defaults to config.DefaultTokenRetention.
	TokenRetention time.Duration
	// ChangeRetention is that of config.Cluster. With zero, a resumed cluster keeps its value.
	ChangeRetention time.Duration
	// MaxClockError is that of config.Cluster. With nil, a resumed cluster keeps its value.
	MaxClockError *time.Duration
	// DrainDelay is that of config.Cluster.
	DrainDelay time.Duration
	// ShardTopology is that of config.Cluster.
	ShardTopology config.ShardTopology
	// CacheBytes is the memory for each node's cached data. The default depends on the node count.
	CacheBytes int64
	// IsSecure turns on TLS and the user AdminUserName; see LoadCredentials. The cluster then stays secure.
	IsSecure bool
	// Progress receives start-up progress and reports of nodes that exit. The default discards them.
	Progress io.Writer
}
