package partition

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

// eventMetrics are the Prometheus counters that follow a replica's own.
var eventMetrics = [...]struct {
	name, help string
	getCount   func(*replica.Counters) uint64
}{
	{"onetrip_proposals_total", "Proposals that this node's replicas issued.", func(c *replica.Counters) uint64 { return c.Proposals }},
	{"onetrip_executions_total", "Writes of all sites that this node's replicas executed.", func(c *replica.Counters) uint64 { return c.Executions }},
	{"onetrip_conflicts_total", "Executed writes that met another pending write on one of their keys.", func(c *replica.Counters) uint64 { return c.ConflictExecutions }},
	{"onetrip_local_reads_total", "Linearizable reads that this node's replicas answered without a round trip.", func(c *replica.Counters) uint64 { return c.LocalReads }},
	{"onetrip_rejections_total", "Proposals that this node's replicas rejected.", func(c *replica.Counters) uint64 { return c.Rejections }},
	{"onetrip_exclusions_total", "Known proposals of any site that were excluded.", func(c *replica.Counters) uint64 { return c.Exclusions }},
	{"onetrip_pieces_total", "Pieces of transactions across partitions that this node's replicas executed.", func(c *replica.Counters) uint64 { return c.ExecutedPieces }},
	{"onetrip_guards_total", "Transactions of this site that proposed only their first checks and their token.", func(c *replica.Counters) uint64 { return c.Guards }},
	{"onetrip_inconclusive_guards_total", "Guards whose transactions needed a second proposal.", func(c *replica.Counters) uint64 { return c.InconclusiveGuards }},
	{"onetrip_early_verdicts_total", "Verdicts that were published before their pieces led their queues.", func(c *replica.Counters) uint64 { return c.EarlyVerdicts }},
	{"onetrip_forecast_proposals_total", "Pending proposals that were evaluated for early verdicts, once for each forecast.", func(c *replica.Counters) uint64 { return c.ForecastProposals }},
	{"onetrip_void_pieces_total", "Pieces of any site whose attempt had no effect.", func(c *replica.Counters) uint64 { return c.VoidPieces }},
	{"onetrip_relayed_inputs_total", "Inputs of another partition that another site has supplied first.", func(c *replica.Counters) uint64 { return c.RelayedInputs }},
	{"onetrip_input_queries_total", "Requests for an overdue input of another partition.", func(c *replica.Counters) uint64 { return c.InputQueries }},
	{"onetrip_epochs_total", "Epochs that this node's replicas learned of.", func(c *replica.Counters) uint64 { return c.Epochs }},
	{"onetrip_censuses_total", "Censuses that this node's replicas took.", func(c *replica.Counters) uint64 { return c.Censuses }},
	{"onetrip_sealed_proposals_total", "Proposals that only a seal decided.", func(c *replica.Counters) uint64 { return c.SealCommits + c.SealAborts }},
	{"onetrip_relays_total", "Runs of another site's data that were relayed to a third site.", func(c *replica.Counters) uint64 { return c.RelayedRuns }},
	{"onetrip_resends_total", "Times that data was sent again after a loss.", func(c *replica.Counters) uint64 { return c.Resends }},
	{"onetrip_snapshots_total", "Snapshots installed from peers.", func(c *replica.Counters) uint64 { return c.Snapshots }},
	{"onetrip_rollbacks_total", "Times that a peer proved this disk was rolled back.", func(c *replica.Counters) uint64 { return c.Rollbacks }},
}

// Metrics is shared by a node's partitions, so no series depends on their number. A partition with the
// zero value publishes nothing, and must get no operations.
type Metrics struct {
	Totals                        *telemetry.Totals
	NoQuorum, Overloaded, Unknown prometheus.Counter
	events                        []prometheus.Counter // by index in eventMetrics
	shedOperations                [flowcontrol.CauseCount]prometheus.Counter
}

// NewMetrics registers the counters of a node's partitions.
func NewMetrics(registerer prometheus.Registerer) Metrics {
	factory := promauto.With(registerer)
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "onetrip_replica_errors_total", Help: "Operations that this node's replicas answered with an availability error.",
	}, []string{"error"})
	metrics := Metrics{
		Totals:     new(telemetry.Totals),
		NoQuorum:   refusals.WithLabelValues("noquorum"),
		Overloaded: refusals.WithLabelValues("overloaded"),
		Unknown:    refusals.WithLabelValues("unknown"),
	}
	shedOperations := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "onetrip_admission_refusals_total", Help: "Operations that this node's replicas refused for load.",
	}, []string{"cause"})
	for cause := range flowcontrol.CauseCount {
		metrics.shedOperations[cause] = shedOperations.WithLabelValues(cause.String())
	}
	for _, event := range eventMetrics {
		metrics.events = append(metrics.events, factory.NewCounter(prometheus.CounterOpts{Name: event.name, Help: event.help}))
	}
	return metrics
}

// Gauges are the figures of a partition that its status lacks.
type Gauges struct {
	// Floor is the round trip to the nearest live majority, or 0 until that is measured.
	Floor time.Duration
	// Lag and DurableLag are the ages of the stable and the durable position.
	Lag, DurableLag time.Duration
	// KnownLag is Lag for operators. Lag is unbounded until a replica is first current, and while it is halted.
	KnownLag time.Duration
	// LinkDelay is that of Replica.GetLinkDelay.
	LinkDelay time.Duration
	// These are the state of flow control. AdmissionWait is the longest of the last maintenanceInterval.
	BacklogDelay, MajorityDelay, AdmissionWait time.Duration
	WindowSize, InFlightCost                   int
	KeyCount                                   int64
	// IsStalled is the result of stallDetector.checkStall.
	IsStalled bool
}

// observer is the loop's state for metrics.
type observer struct {
	recorder      telemetry.Recorder
	counters      replica.Counters // as last published
	floor         time.Duration
	nextFloorTime time.Duration
	stallDetector stallDetector
	gauges        atomic.Pointer[Gauges]
}

// GetGauges returns the figures of the last maintenanceInterval.
func (p *Partition) GetGauges() Gauges {
	if gauges := p.observer.gauges.Load(); gauges != nil {
		return *gauges
	}
	return Gauges{}
}

// GetKeyCount implements router.Local.
func (p *Partition) GetKeyCount() int64 { return p.GetGauges().KeyCount }

// keySample has the keys of a sampled operation, which count only once it has executed. The zero value has none.
type keySample struct {
	payload []byte
	weight  int
}

// recordStart runs on the loop for each admitted operation. The caller passes the result to sampleKeys.
func (p *Partition) recordStart(operation *command.Operation) keySample {
	if weight := p.countStart(operation); weight != 0 {
		return keySample{bytes.Clone(operation.Payload), weight}
	}
	return keySample{}
}

// countStart is the part of recordStart that needs the loop.
func (p *Partition) countStart(operation *command.Operation) (sampleWeight int) {
	if operation.Kind == command.KindStaleRead {
		p.observer.recorder.RecordStaleRead()
	}
	return p.observer.recorder.DrawSampleWeight()
}

func (p *Partition) sampleKeys(sample keySample) {
	if sample.weight != 0 {
		var tags telemetry.TagSample
		totals := p.options.Metrics.Totals
		command.VisitKeyAccesses(sample.payload, func(key []byte, isWritten bool) {
			totals.HotKeys.AddSample(key, isWritten, sample.weight)
			tags.AddKey(key, isWritten)
		})
		totals.HotTags.AddSample(tags, sample.weight)
	}
}

// recordExecution runs on the loop for each executed operation.
func (p *Partition) recordExecution(isWrite, hasConflict, isDetoured bool, attemptCount int, latency time.Duration) {
	class := telemetry.ClassRead
	if isWrite && hasConflict {
		class = telemetry.ClassContendedWrite
	} else if isWrite {
		class = telemetry.ClassWrite
	}
	if isDetoured {
		p.observer.recorder.RecordDetouredAnswer(class, attemptCount, latency)
	} else {
		p.observer.recorder.RecordAnswer(class, attemptCount, latency)
	}
}

// recordWritePhases runs on the loop for each executed operation.
func (p *Partition) recordWritePhases(started *startedOperation, times *replica.RequestTimes) {
	if started.isWrite {
		p.observer.recorder.RecordWritePhases(started.arrivalTime, [...]time.Duration{times.Submitted, times.Assigned, times.Committed, times.Batched, p.now.Monotonic})
	}
}

// publishMetrics runs on the loop once each maintenanceInterval, after publishStatus.
func (p *Partition) publishMetrics() {
	metrics, o, status := &p.options.Metrics, &p.observer, p.GetStatus()
	if metrics.Totals == nil {
		return
	}
	writeCount, writeLatency := o.recorder.Publish(metrics.Totals)
	p.answeredWrites.Add(int64(writeCount))
	p.totalWriteLatency.Add(int64(writeLatency))
	for index, event := range eventMetrics {
		metrics.events[index].Add(float64(event.getCount(&status.Counters) - event.getCount(&o.counters)))
	}
	p.admission.countWrites(writeCount, status.Counters.Executions-o.counters.Executions)
	o.counters = status.Counters
	p.updateFloor(status.Configuration)
	// A position at the start or end of an epoch has no meaningful timestamp.
	getAge := func(timestamp order.Timestamp) time.Duration {
		if timestamp <= 0 {
			return 0
		}
		return max(0, p.now.Timestamp.Sub(timestamp))
	}
	stableAge, staleness := getAge(status.Stable.Timestamp), p.replica.GetStaleness(p.now)
	window := &p.admission.Window
	o.gauges.Store(&Gauges{
		Floor:      o.floor,
		IsStalled:  o.stallDetector.checkStall(status, p.now.Monotonic),
		Lag:        max(stableAge, staleness),
		KnownLag:   max(stableAge, min(staleness, p.now.Monotonic)),
		DurableLag: getAge(status.Durable.Timestamp),
		LinkDelay:  p.replica.GetLinkDelay(),
		KeyCount:   p.options.Machine.GetKeyCount(),

		BacklogDelay: window.GetDelays().Own, MajorityDelay: window.GetDelays().Majority, AdmissionWait: p.admission.TakeLongestWait(),
		WindowSize: window.GetSize(), InFlightCost: window.GetInFlightCost(),
	})
}

func (p *Partition) updateFloor(configuration *replica.Configuration) {
	o := &p.observer
	if configuration == nil || p.now.Monotonic < o.nextFloorTime {
		return
	}
	if input, err := p.GetSynthesisInput(configuration.Scheme.Live.With(p.options.Site)); err == nil {
		o.floor, o.nextFloorTime = synthesis.GetFloor(input, p.options.Site), p.now.Monotonic+plannerInterval
		o.recorder.SetFloor(o.floor)
	}
}
