package bench

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/clusterfile"
	"github.com/vurelia/onetrip/internal/security"
)

const (
	scrapeTimeout         = 2 * time.Second
	preFaultScrapeTimeout = 100 * time.Millisecond
)

// nodeCounters holds the metrics that the report uses.
type nodeCounters struct {
	cpuSeconds, firstWriteCount, retriedWriteCount float64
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
	s.increase.cpuSeconds += other.increase.cpuSeconds
	s.increase.firstWriteCount += other.increase.firstWriteCount
	s.increase.retriedWriteCount += other.increase.retriedWriteCount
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
	c.increase.cpuSeconds += current.cpuSeconds - previous.cpuSeconds
	c.increase.firstWriteCount += current.firstWriteCount - previous.firstWriteCount
	c.increase.retriedWriteCount += current.retriedWriteCount - previous.retriedWriteCount
}

// scrapeNode keeps the "attempts" label apart, which admin.Client.GetMetrics sums over.
func scrapeNode(ctx context.Context, client admin.Client) (*nodeScrape, error) {
	var text bytes.Buffer
	if err := client.Call(ctx, http.MethodGet, "/metrics", nil, &text); err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(&text)
	if err != nil {
		return nil, err
	}
	sumSamples := func(name, attempts string) (sum float64) {
		for _, metric := range families[name].GetMetric() {
			isSelected := attempts == ""
			for _, label := range metric.GetLabel() {
				isSelected = isSelected || label.GetName() == "attempts" && label.GetValue() == attempts
			}
			if isSelected {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + metric.GetUntyped().GetValue()
			}
		}
		return sum
	}
	return &nodeScrape{
		nodeCounters: nodeCounters{
			cpuSeconds:        sumSamples("process_cpu_seconds_total", ""),
			firstWriteCount:   sumSamples("onetrip_writes_total", "first"),
			retriedWriteCount: sumSamples("onetrip_writes_total", "retried"),
		},
		startTime:     sumSamples("process_start_time_seconds", ""),
		residentBytes: sumSamples("process_resident_memory_bytes", ""),
	}, nil
}
