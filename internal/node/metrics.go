package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/replica"
)

// metrics is a node's Prometheus registry.
type metrics struct {
	registry  *prometheus.Registry
	answers   partition.Metrics
	sentBytes prometheus.Counter
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	factory := promauto.With(registry)
	writes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "onetrip_writes_total", Help: "Writes answered by this node's replicas, by whether the first proposal took effect.",
	}, []string{"attempts"})
	failures := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "onetrip_errors_total", Help: "Commands that this node's replicas answered with an availability error.",
	}, []string{"error"})
	sentBytes := factory.NewCounter(prometheus.CounterOpts{
		Name: "onetrip_replication_sent_bytes_total", Help: "Bytes of the messages that this node's replicas sent to other sites.",
	})
	return &metrics{registry: registry, sentBytes: sentBytes, answers: partition.Metrics{
		FirstWrites:   writes.WithLabelValues("first"),
		RetriedWrites: writes.WithLabelValues("retried"),
		NoQuorum:      failures.WithLabelValues("noquorum"),
		Overloaded:    failures.WithLabelValues("overloaded"),
		Unknown:       failures.WithLabelValues("unknown"),
	}}
}

// partitionMetric is a metric that is read from a replica's status.
type partitionMetric struct {
	name, help string
	isCounter  bool
	getValue   func(*replica.Status) uint64
}

var partitionMetrics = []partitionMetric{
	{"onetrip_epoch", "Epoch of the stable position.", false, func(s *replica.Status) uint64 { return uint64(s.Stable.Epoch) }},
	{"onetrip_retained_bytes", "Memory of the retained proposals and vote logs.", false, func(s *replica.Status) uint64 { return uint64(s.RetainedBytes) }},
	{"onetrip_pending_requests", "Requests that are not finished.", false, func(s *replica.Status) uint64 { return uint64(s.RequestCount) }},
	{"onetrip_proposals_total", "Proposals that this replica issued.", true, func(s *replica.Status) uint64 { return s.Counters.Proposals }},
	{"onetrip_rejections_total", "Proposals that this replica rejected.", true, func(s *replica.Status) uint64 { return s.Counters.Rejections }},
	{"onetrip_exclusions_total", "Known proposals that were excluded.", true, func(s *replica.Status) uint64 { return s.Counters.Exclusions }},
	{"onetrip_censuses_total", "Censuses that this replica took.", true, func(s *replica.Status) uint64 { return s.Counters.Censuses }},
	{"onetrip_sealed_proposals_total", "Proposals that only a seal decided.", true, func(s *replica.Status) uint64 { return s.Counters.SealCommits + s.Counters.SealAborts }},
	{"onetrip_snapshots_total", "Snapshots installed from peers.", true, func(s *replica.Status) uint64 { return s.Counters.Snapshots }},
	{"onetrip_rollbacks_total", "Times that a peer proved this disk was rolled back.", true, func(s *replica.Status) uint64 { return s.Counters.Rollbacks }},
}

// register adds the metrics that read from the node's storage and partitions.
func (m *metrics) register(n *node) {
	factory := promauto.With(m.registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "onetrip_wal_bytes", Help: "Size of the write-ahead log."},
		func() float64 { return float64(n.storage.log.GetSize()) })
	for id, local := range n.partitions {
		for _, metric := range partitionMetrics {
			options := prometheus.Opts{Name: metric.name, Help: metric.help, ConstLabels: prometheus.Labels{"partition": strconv.Itoa(int(id))}}
			getValue := func() float64 { return float64(metric.getValue(local.GetStatus())) }
			if metric.isCounter {
				factory.NewCounterFunc(prometheus.CounterOpts(options), getValue)
			} else {
				factory.NewGaugeFunc(prometheus.GaugeOpts(options), getValue)
			}
		}
	}
}
