package bench

import (
	"context"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/network/security"
)

const (
	scrapeTimeout         = 2 * time.Second
	preFaultScrapeTimeout = 100 * time.Millisecond
)

// nodeCounters holds the metrics that the report uses.
type nodeCounters struct {
	cpuSeconds, firstWriteCount, retriedWriteCount, sentBytes, forwardedCount float64
}

// addCounters adds other, multiplied by factor.
func (c *nodeCounters) addCounters(other nodeCounters, factor float64) {
	c.cpuSeconds += factor * other.cpuSeconds
	c.firstWriteCount += factor * other.firstWriteCount
	c.retriedWriteCount += factor * other.retriedWriteCount
	c.sentBytes += factor * other.sentBytes
	c.forwardedCount += factor * other.forwardedCount
}

// nodeScrape is one reading of a node's metrics.
type nodeScrape struct {
	nodeCounters
	startTime, residentBytes float64 // of the process
}

// metricsSummary describes a set of nodes over the measured part of the load.
type metricsSummary struct {
	increase                     nodeCounters
	residentBytes                float64 // the most of any node
	nodeCount, measuredNodeCount int
}

func (s *metricsSummary) addSummary(other metricsSummary) {
	s.increase.addCounters(other.increase, 1)
	s.residentBytes = max(s.residentBytes, other.residentBytes)
	s.nodeCount += other.nodeCount
	s.measuredNodeCount += other.measuredNodeCount
}

// metricsCollector sums the increase of every node's counters from its first scrape, across restarts.
type metricsCollector struct {
	nodes       []clusterfile.Node
	credentials security.Credentials

	mutex          sync.Mutex
	previous       map[string]nodeScrape // by admin address
	isNodeMeasured map[string]bool
	metricsSummary
}

func newMetricsCollector(nodes []clusterfile.Node, credentials security.Credentials) *metricsCollector {
	return &metricsCollector{
		nodes: nodes, credentials: credentials, metricsSummary: metricsSummary{nodeCount: len(nodes)},
		previous: map[string]nodeScrape{}, isNodeMeasured: map[string]bool{},
	}
}

// scrapeNodes reads every node's metrics. A node that does not answer keeps its previous reading.
func (c *metricsCollector) scrapeNodes(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	scrapes := make([]*nodeScrape, len(c.nodes))
	var group sync.WaitGroup
	for index, member := range c.nodes {
		if member.AdminAddress != "" {
			group.Go(func() {
				scrapes[index], _ = scrapeNode(ctx, admin.Client{Address: member.AdminAddress, Credentials: c.credentials})
			})
		}
	}
	group.Wait()
	for index, current := range scrapes {
		if current != nil {
			c.addScrapeLocked(c.nodes[index].AdminAddress, *current)
		}
	}
}

func (c *metricsCollector) addScrapeLocked(address string, current nodeScrape) {
	previous, hasPrevious := c.previous[address]
	c.previous[address] = current
	c.residentBytes = max(c.residentBytes, current.residentBytes)
	if !hasPrevious {
		return
	}
	// The start time is derived from the boot time in whole seconds, so it can vary by one.
	if current.startTime > previous.startTime+1 || current.cpuSeconds < previous.cpuSeconds || current.firstWriteCount < previous.firstWriteCount {
		previous = nodeScrape{}
	}
	c.isNodeMeasured[address] = true
	c.measuredNodeCount = len(c.isNodeMeasured)
	current.addCounters(previous.nodeCounters, -1)
	c.increase.addCounters(current.nodeCounters, 1)
}

func scrapeNode(ctx context.Context, client admin.Client) (*nodeScrape, error) {
	metrics, err := client.GetMetrics(ctx)
	if err != nil {
		return nil, err
	}
	return &nodeScrape{
		nodeCounters: nodeCounters{
			cpuSeconds:        metrics["process_cpu_seconds_total"],
			firstWriteCount:   metrics[`onetrip_writes_total{attempts="first"}`],
			retriedWriteCount: metrics[`onetrip_writes_total{attempts="retried"}`],
			sentBytes:         metrics["onetrip_replication_sent_bytes_total"],
			forwardedCount:    metrics[`onetrip_forwarded_operations_total{destination="own_site"}`] + metrics[`onetrip_forwarded_operations_total{destination="other_site"}`],
		},
		startTime:     metrics["process_start_time_seconds"],
		residentBytes: metrics["process_resident_memory_bytes"],
	}, nil
}
