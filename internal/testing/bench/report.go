package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/testing/history"
)

// Report is the result of a run. docs/benchmark.md describes its fields.
type Report struct {
	Workload        string            `json:"workload"`
	Routing         string            `json:"routing"`
	KeyPrefix       string            `json:"key_prefix"`
	Seed            uint64            `json:"seed"`
	DurationSeconds float64           `json:"duration_s"`
	WarmupSeconds   float64           `json:"warmup_s"`
	Overall         GroupReport       `json:"overall"`
	Sites           []GroupReport     `json:"sites"`
	OneRoundTrip    OneRoundTripShare `json:"one_round_trip"`
	Cluster         *ClusterReport    `json:"cluster"` // nil if no node served its metrics
	// Surviving has the sites that no fault stops or cuts off. It is nil if those are all or none.
	Surviving *GroupReport `json:"surviving,omitempty"`
	// SlowestSurvivingWriteMilliseconds is nil if faults affect every site.
	SlowestSurvivingWriteMilliseconds *float64        `json:"slowest_surviving_write_ms"`
	Faults                            []FaultReport   `json:"faults"`
	Timeline                          []TimelineEntry `json:"timeline"`
	Checks                            *CheckReport    `json:"checks"`
}

// GroupReport holds the figures of one site's clients, or of all clients.
type GroupReport struct {
	Name                     string             `json:"name"`
	FloorMilliseconds        float64            `json:"floor_ms"` // overall: the mean, weighted by operations
	WritesPerSecond          float64            `json:"writes_per_second"`
	ReadsPerSecond           float64            `json:"reads_per_second"`
	AppliedWriteShare        float64            `json:"applied_write_share"`
	FastWriteShare           float64            `json:"fast_write_share"`
	SlowestWriteMilliseconds float64            `json:"slowest_write_ms"`
	Latency                  map[string]Latency `json:"latency"`
	LatenessMilliseconds     Summary            `json:"lateness_ms"`
	Errors                   ErrorCounts        `json:"errors"`
	// Refusals counts the writes of a booking workload whose condition failed, by answer.
	Refusals map[string]int64 `json:"refusals,omitempty"`
}

// Latency describes the answered operations of one category.
type Latency struct {
	Count        int64   `json:"count"`
	Milliseconds Summary `json:"ms"`
	Floors       Summary `json:"floors"`
}

// Summary describes a distribution.
type Summary struct {
	Mean    float64 `json:"mean"`
	P50     float64 `json:"p50"`
	P99     float64 `json:"p99"`
	Maximum float64 `json:"max"`
}

// ErrorCounts counts the operations without an answer, and the connections that ended.
type ErrorCounts struct {
	NoQuorum          int64 `json:"noquorum"`
	Overloaded        int64 `json:"overloaded"`
	Unknown           int64 `json:"unknown"`
	Disconnected      int64 `json:"disconnected"`
	TimedOut          int64 `json:"timed_out"`
	NotSent           int64 `json:"not_sent"`
	WrongReply        int64 `json:"wrong_reply"`
	ClosedConnections int64 `json:"closed_connections"`
}

// OneRoundTripShare bounds the share of writes that were both fast and committed on their first
// proposal. Clients see the first condition and nodes count the second.
type OneRoundTripShare struct {
	// Share is the smaller of the two shares, which is exact if every retried write is slow or the reverse.
	Share              float64  `json:"share"`
	LowerBound         float64  `json:"lower_bound"`
	FirstProposalShare *float64 `json:"first_proposal_share"` // nil if the nodes counted no write
}

// ClusterReport holds the figures that come from the nodes' metrics.
type ClusterReport struct {
	MeasuredNodeCount           int     `json:"measured_nodes"`
	NodeCount                   int     `json:"nodes"`
	CPUSeconds                  float64 `json:"cpu_s"`
	CPUSecondsPerThousandWrites float64 `json:"cpu_s_per_1000_writes"`
	MaxResidentBytes            float64 `json:"max_resident_bytes"`
	ForwardedCount              float64 `json:"forwarded_operations"`
	// WideAreaRatio is the bytes sent between sites, in units of one copy of the writes' arguments for each other site.
	WideAreaRatio float64 `json:"wide_area_ratio"`
}

// FaultReport says when a fault action was in force.
type FaultReport struct {
	AtSeconds float64 `json:"at_s"`
	Action    string  `json:"action"`
}

// CheckReport is the verdict on the answers.
type CheckReport struct {
	Verdict                      history.Verdict  `json:"verdict"`
	SampledKeyShare              float64          `json:"sampled_key_share"`
	SampledHotKeyShare           float64          `json:"sampled_hot_key_share"`
	ClockUncertaintyMilliseconds float64          `json:"clock_uncertainty_ms"`
	Registers                    Coverage         `json:"registers"`
	Counters                     Coverage         `json:"counters"`
	Stock                        Coverage         `json:"stock"`
	Booking                      *BookingCoverage `json:"booking,omitempty"`
	ViolationCount               int              `json:"violation_count"`
	InconclusiveCount            int              `json:"inconclusive_count"`
	Violations                   []string         `json:"violations"`
	Inconclusive                 []string         `json:"inconclusive"`
}

// Coverage says how much of one key space was checked.
type Coverage struct {
	Verdict         history.Verdict `json:"verdict"`
	KeyCount        int             `json:"keys"`
	PartialKeyCount int             `json:"partially_checked_keys"` // too busy for a search
	OperationCount  int             `json:"operations"`
	ConcurrentCount int             `json:"concurrent_operations"`
}

// buildReport runs after every goroutine of the load has ended.
func (r *run) buildReport(checks *CheckReport) *Report {
	report := &Report{
		Workload:        r.Workload.Name,
		Routing:         strings.Join(r.listRoutings(), "; "),
		KeyPrefix:       r.dataset.registerPrefix,
		Seed:            r.Seed,
		DurationSeconds: r.Workload.DurationSeconds,
		WarmupSeconds:   r.Warmup.Seconds(),
		Overall:         r.summarizeSites("all", r.sites...),
		Faults:          r.faults,
		Timeline:        r.buildTimeline(),
		Checks:          checks,
	}
	for _, step := range r.Workload.ListLoadChanges() {
		report.Faults = append(report.Faults, FaultReport{step.Offset.Seconds(), fmt.Sprintf("load x%v", step.Factor)})
	}
	slices.SortStableFunc(report.Faults, func(a, b FaultReport) int { return cmp.Compare(a.AtSeconds, b.AtSeconds) })
	var writeCount, argumentBytes int64
	for _, origin := range r.sites {
		group := r.summarizeSites(origin.name, origin)
		report.Sites = append(report.Sites, group)
		writeCount += origin.statistics.measured.writeCount
		argumentBytes += origin.statistics.writeArgumentBytes
	}
	if sites := slices.DeleteFunc(slices.Clone(r.sites), func(origin *site) bool { return !r.Workload.IsSurvivingSite(origin.name) }); len(sites) > 0 {
		surviving := r.summarizeSites("surviving", sites...)
		report.SlowestSurvivingWriteMilliseconds = &surviving.SlowestWriteMilliseconds
		if len(sites) < len(r.sites) {
			report.Surviving = &surviving
		}
	}
	fastShare, counters := report.Overall.FastWriteShare, r.metrics.increase
	report.OneRoundTrip.Share = fastShare
	if proposedCount := counters.firstWriteCount + counters.retriedWriteCount; proposedCount > 0 {
		firstShare := counters.firstWriteCount / proposedCount
		report.OneRoundTrip = OneRoundTripShare{min(fastShare, firstShare), max(fastShare+firstShare-1, 0), &firstShare}
	}
	if r.metrics.measuredNodeCount > 0 {
		report.Cluster = &ClusterReport{
			MeasuredNodeCount:           r.metrics.measuredNodeCount,
			NodeCount:                   r.metrics.nodeCount,
			CPUSeconds:                  counters.cpuSeconds,
			CPUSecondsPerThousandWrites: computeRatio(1000*counters.cpuSeconds, float64(writeCount)),
			MaxResidentBytes:            r.metrics.residentBytes,
			ForwardedCount:              counters.forwardedCount,
			WideAreaRatio:               computeRatio(counters.sentBytes, float64(argumentBytes)*float64(len(r.sites)-1)),
		}
	}
	return report
}

func (r *run) summarizeSites(name string, sites ...*site) GroupReport {
	var measured totals
	var counts ErrorCounts
	var dueWriteCount, fastWriteCount, appliedWriteCount, floorSum, floorWeight float64
	lateness := newDistribution()
	for _, origin := range sites {
		statistics := origin.statistics
		measured.addTotals(statistics.measured)
		lateness.addDistribution(&statistics.lateness, 1)
		dueWriteCount += float64(statistics.dueWriteCount)
		fastWriteCount += float64(statistics.fastWriteCount)
		appliedWriteCount += float64(statistics.appliedWriteCount)
		weight := float64(max(statistics.measured.writeCount+statistics.measured.readCount, 1))
		floorSum, floorWeight = floorSum+weight*convertToMilliseconds(statistics.floor), floorWeight+weight
		counts.NoQuorum += statistics.failureCounts[failureNoQuorum]
		counts.Overloaded += statistics.failureCounts[failureOverloaded]
		counts.Unknown += statistics.failureCounts[failureUnknown]
		counts.Disconnected += statistics.failureCounts[failureDisconnect]
		counts.TimedOut += statistics.failureCounts[failureTimeout]
		counts.NotSent += statistics.failureCounts[failureNotSent]
		counts.WrongReply += statistics.failureCounts[failureWrongReply]
		counts.ClosedConnections += statistics.disconnectCount
	}
	seconds := (r.Workload.GetDuration() - r.Warmup).Seconds()
	group := GroupReport{
		Name:                     name,
		FloorMilliseconds:        floorSum / floorWeight,
		WritesPerSecond:          float64(measured.writeCount) / seconds,
		ReadsPerSecond:           float64(measured.readCount) / seconds,
		AppliedWriteShare:        computeRatio(appliedWriteCount, float64(measured.writeCount)),
		FastWriteShare:           computeRatio(fastWriteCount, dueWriteCount),
		SlowestWriteMilliseconds: convertToMilliseconds(measured.slowestWrite),
		Latency:                  map[string]Latency{},
		LatenessMilliseconds:     lateness.summarizeValues(microsecondsPerMillisecond),
		Errors:                   counts,
	}
	for current, name := range r.getCategoryNames() {
		group.Latency[name] = summarizeCategory(category(current), sites)
	}
	if r.booking != nil {
		group.Refusals = map[string]int64{}
		for _, origin := range sites {
			for answer := history.AnswerSoldOut; answer < history.AnswerCount; answer++ {
				group.Refusals[answer.String()] += origin.statistics.answerCounts[answer]
			}
		}
	}
	return group
}

const microsecondsPerMillisecond = float64(time.Millisecond / time.Microsecond)

// summarizeCategory divides each operation's latency by the floor of its own site.
func summarizeCategory(current category, sites []*site) Latency {
	microseconds, floors := newDistribution(), newDistribution()
	for _, origin := range sites {
		latencies := &origin.statistics.latencies[current]
		microseconds.addDistribution(latencies, 1)
		floors.addDistribution(latencies, computeRatio(floorUnits, float64(origin.statistics.floor.Microseconds())))
	}
	return Latency{microseconds.histogram.TotalCount(), microseconds.summarizeValues(microsecondsPerMillisecond), floors.summarizeValues(floorUnits)}
}
