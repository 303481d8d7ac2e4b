// Package metrics exports a node's state to Prometheus. docs/monitoring.md lists the series.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vurelia/onetrip/internal/partition"
)

// Registry is a node's Prometheus registry, with the counters that its parts update.
type Registry struct {
	*prometheus.Registry
	Partitions partition.Metrics
	SentBytes  prometheus.Counter
}

// NewRegistry returns a registry that lacks only a Collector.
func NewRegistry(hasProcessMetrics bool) *Registry {
	registry := prometheus.NewRegistry()
	if hasProcessMetrics {
		registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	}
	return &Registry{
		Registry:   registry,
		Partitions: partition.NewMetrics(registry),
		SentBytes: promauto.With(registry).NewCounter(prometheus.CounterOpts{
			Name: "onetrip_replication_sent_bytes_total", Help: "Bytes of the messages that this node's replicas sent to other sites.",
		}),
	}
}
