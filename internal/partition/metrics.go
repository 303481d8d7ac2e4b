package partition

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/command"
)

// Metrics count the answers of a node's partitions.
type Metrics struct {
	FirstWrites, RetriedWrites    prometheus.Counter
	NoQuorum, Overloaded, Unknown prometheus.Counter
}

// observer is the loop's state for metrics.
type observer struct{}

// recordStart runs on the loop for each admitted operation.
func (p *Partition) recordStart(*command.Operation) {}

// publishMetrics runs on the loop once each maintenanceInterval.
func (p *Partition) publishMetrics() {}

// recordAnswer runs on the loop for each executed operation.
func (p *Partition) recordAnswer(isWrite bool, attemptCount int, latency time.Duration) {
	if !isWrite {
		return
	}
	if attemptCount == 1 {
		p.options.Metrics.FirstWrites.Inc()
	} else {
		p.options.Metrics.RetriedWrites.Inc()
	}
	p.answeredWrites.Add(1)
	p.totalWriteLatency.Add(int64(latency))
}
