package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vurelia/onetrip/internal/partition"
)

// metrics is a node's Prometheus registry. docs/monitoring.md lists its content.
type metrics struct {
	registry  *prometheus.Registry
	answers   partition.Metrics
	sentBytes prometheus.Counter
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	return &metrics{
		registry: registry,
		answers:  partition.NewMetrics(registry),
		sentBytes: promauto.With(registry).NewCounter(prometheus.CounterOpts{
			Name: "onetrip_replication_sent_bytes_total", Help: "Bytes of the messages that this node's replicas sent to other sites.",
		}),
	}
}

// registerCollector adds the metrics that are read from the node at each scrape.
func (m *metrics) registerCollector(n *node) { m.registry.MustRegister(collector{n}) }
