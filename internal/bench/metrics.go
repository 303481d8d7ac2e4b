package bench

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/vurelia/onetrip/internal/clusterfile"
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

// metricsCollector sums the increase of every node's counters from its first scrape, across restarts.
type metricsCollector struct {
	cluster *clusterfile.File

	mutex          sync.Mutex
	previous       map[string]nodeScrape // by admin address
	increase       nodeCounters
	residentBytes  float64 // the most of any node
	isNodeMeasured map[string]bool
}

func newMetricsCollector(cluster *clusterfile.File) *metricsCollector {
	return &metricsCollector{cluster: cluster, previous: map[string]nodeScrape{}, isNodeMeasured: map[string]bool{}}
}

// scrapeNodes reads every node's metrics. A node that does not answer keeps its previous reading.
func (c *metricsCollector) scrapeNodes(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	scrapes := make([]*nodeScrape, len(c.cluster.Nodes))
	var group sync.WaitGroup
	for index, member := range c.cluster.Nodes {
		if member.AdminAddress != "" {
			group.Go(func() { scrapes[index], _ = scrapeNode(ctx, member.AdminAddress) })
		}
	}
	group.Wait()
	for index, current := range scrapes {
		if current != nil {
			c.addScrapeLocked(c.cluster.Nodes[index].AdminAddress, *current)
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
	c.increase.cpuSeconds += current.cpuSeconds - previous.cpuSeconds
	c.increase.firstWriteCount += current.firstWriteCount - previous.firstWriteCount
	c.increase.retriedWriteCount += current.retriedWriteCount - previous.retriedWriteCount
}

func scrapeNode(ctx context.Context, address string) (*nodeScrape, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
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
