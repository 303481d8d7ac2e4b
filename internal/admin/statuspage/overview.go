package statuspage

import (
	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/admin/telemetry"
)

const (
	// shownKeyCount is the number of keys in a Summary.
	shownKeyCount = 10
	// anyWriteClass is the key of Site.Latencies for all writes, contended or not.
	anyWriteClass = "any_write"
)

// listedTagCount is the limit for the tags of a Summary.
const listedTagCount = 20

// Overview is the document that the page polls. assets/types.d.ts declares it for the scripts.
type Overview struct {
	Cluster string `json:"cluster"`
	Node    string `json:"node"`
	Site    string `json:"site"`
	// RoundTrips are measured, in milliseconds, with 0 for a link that is cut or unknown.
	RoundTrips [][]float64 `json:"rtt_ms"`
	// HidesKeys means that HotKeys and HotTags are empty, because the user may not see every key.
	HidesKeys bool `json:"hides_keys"`
	Summary
}

// Summary merges the reports of the nodes.
type Summary struct {
	Health     health.Cluster     `json:"health"`
	Sites      []Site             `json:"sites"`
	Partitions []health.Partition `json:"partitions"`
	HotKeys    []telemetry.HotKey `json:"hot_keys"`
	HotTags    []telemetry.HotTag `json:"hot_tags"`
	// BaselineRoundTrips has the lowest baseline of each link that a node has reported.
	BaselineRoundTrips [][]float64 `json:"baseline_rtt_ms"`
	// PolledNodeCount is the number of nodes in the last round, which the rates are extrapolated from.
	PolledNodeCount int `json:"polled_node_count"`
	// UnpolledNodeCount is the number of nodes that no recent round has called.
	UnpolledNodeCount int `json:"unpolled_node_count"`
}

// Site describes the recent operations of one site's clients. Rates are per second.
type Site struct {
	health.Site
	// Latencies is indexed by anyWriteClass or the name of a telemetry.Class.
	Latencies   map[string]Latency `json:"latencies"`
	OneTripRate float64            `json:"one_trip_rate"`
	RefusalRate float64            `json:"refusal_rate"`
}

// Latency summarizes the operations of one class.
type Latency struct {
	Rate   float64 `json:"rate"`
	Median float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
}

func summarizeResults(input health.Input, results map[string]pollResult, round int) Summary {
	var summary Summary
	var hotKeys []telemetry.HotKey
	var hotTags []telemetry.VersionedTag
	var answerRate, refusalRate float64
	activities := make([]siteActivity, len(input.Sites))
	input.Observations = map[string]health.Observation{}
	for site, nodes := range input.Nodes {
		var latest []pollResult
		for _, node := range nodes {
			result, isPolled := results[node]
			if !isPolled {
				summary.UnpolledNodeCount++
			}
			if result.round == round {
				latest = append(latest, result)
			}
			input.Delays.Baseline = health.MergeBaselines(input.Delays.Baseline, result.Baseline)
			hotKeys, hotTags = append(hotKeys, result.HotKeys...), append(hotTags, result.HotTags...)
			input.Observations[node] = health.Observation{NodeReport: result.NodeReport, Round: result.round, HasFailed: result.err != nil}
		}
		activity := &activities[site]
		for _, result := range latest {
			activity.addNode(&result.Activity, float64(len(nodes))/float64(len(latest)))
		}
		for _, rate := range activity.rates {
			answerRate += rate
		}
		refusalRate += activity.refusalRate
		summary.PolledNodeCount += len(latest)
	}
	if refusalRate > 0 {
		input.RefusalShare = refusalRate / (refusalRate + answerRate)
	}
	summary.Health, summary.BaselineRoundTrips = health.AssessCluster(input), input.Delays.Baseline
	summary.Partitions, summary.HotKeys = summary.Health.Partitions, telemetry.SelectHottest(hotKeys, shownKeyCount)
	summary.HotTags = []telemetry.HotTag{}
	for _, tag := range telemetry.SelectBusiest(hotTags, listedTagCount) {
		summary.HotTags = append(summary.HotTags, tag.HotTag)
	}
	for index, site := range summary.Health.Sites {
		summary.Sites = append(summary.Sites, activities[index].summarizeSite(site))
	}
	return summary
}

// siteActivity merges the activity of a site's nodes.
type siteActivity struct {
	histograms               [telemetry.ClassCount]telemetry.Histogram
	rates                    [telemetry.ClassCount]float64
	oneTripRate, refusalRate float64
}

// addNode adds the activity of a node that stands for nodeCount nodes.
func (s *siteActivity) addNode(activity *telemetry.Activity, nodeCount float64) {
	if activity.Seconds == 0 {
		return
	}
	scale := nodeCount / activity.Seconds
	s.oneTripRate += scale * float64(activity.OneTripWrites)
	s.refusalRate += scale * float64(activity.Refusals)
	for class, buckets := range activity.Milliseconds {
		s.histograms[class].AddBuckets(buckets)
		for _, bucket := range buckets {
			s.rates[class] += scale * float64(bucket.Count)
		}
	}
}

func (s *siteActivity) summarizeSite(state health.Site) Site {
	summarizeClass := func(rate float64, histogram *telemetry.Histogram) Latency {
		return Latency{rate, histogram.GetQuantile(0.5), histogram.GetQuantile(0.99)}
	}
	site := Site{Site: state, Latencies: map[string]Latency{}, OneTripRate: s.oneTripRate, RefusalRate: s.refusalRate}
	for class := range telemetry.ClassCount {
		site.Latencies[class.String()] = summarizeClass(s.rates[class], &s.histograms[class])
	}
	writes, writeRate := s.histograms[telemetry.ClassWrite], s.rates[telemetry.ClassWrite]+s.rates[telemetry.ClassContendedWrite]
	writes.AddHistogram(&s.histograms[telemetry.ClassContendedWrite])
	site.Latencies[anyWriteClass] = summarizeClass(writeRate, &writes)
	if state.Floor > 0 && writeRate > 0 {
		// A replica judges by its current floor, which packet loss raises.
		fastShare := float64(writes.CountBelow(telemetry.OneTripFloors*state.Floor)) / float64(writes.GetCount())
		site.OneTripRate = min(site.OneTripRate, fastShare*writeRate)
	}
	return site
}
