package statuspage

import (
	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// shownKeyCount is the number of keys in a Summary.
const shownKeyCount = 10

// Overview is the document that the page polls. assets/types.d.ts declares it for the scripts.
type Overview struct {
	Cluster string `json:"cluster"`
	Node    string `json:"node"`
	Site    string `json:"site"`
	// RoundTrips are measured, in milliseconds, with 0 for a link that is cut or unknown.
	RoundTrips [][]float64 `json:"rtt_ms"`
	Summary
}

// Summary merges the reports of the nodes.
type Summary struct {
	Sites      []Site             `json:"sites"`
	Partitions []Partition        `json:"partitions"`
	HotKeys    []telemetry.HotKey `json:"hot_keys"`
	// PolledNodeCount is the number of nodes in the last round, which the rates are extrapolated from.
	PolledNodeCount int `json:"polled_node_count"`
	// UnpolledNodeCount is the number of nodes that no recent round has called.
	UnpolledNodeCount int `json:"unpolled_node_count"`
}

// Site describes the recent operations at one site's replicas. Rates are per second.
type Site struct {
	Name             string   `json:"name"`
	NodeCount        int      `json:"node_count"`
	UnreachableNodes []string `json:"unreachable_nodes"`
	Floor            float64  `json:"floor_ms"`
	// Latencies is indexed by the name of a telemetry.Class.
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

// Partition describes a partition as the replica on Node sees it. Node is empty if no replica has reported.
type Partition struct {
	ID        placement.PartitionID `json:"id"`
	Node      string                `json:"node"`
	IsServing bool                  `json:"serving"`
	Epoch     order.Epoch           `json:"epoch"`
	Scheme    string                `json:"scheme"`
	LiveSites []string              `json:"live_sites"`
	// IsRestoring is set while an unfinished restore refuses clients.
	IsRestoring bool `json:"restoring,omitempty"`
	// DifferingSites have a replica whose digest differs from the majority's.
	DifferingSites []string `json:"differing_sites,omitempty"`
}

// isMoreCurrentThan prefers a replica that serves, because one that does not may be cut off.
func (p *Partition) isMoreCurrentThan(other *Partition) bool {
	if p.IsServing != other.IsServing {
		return p.IsServing
	}
	return other.Node == "" || p.Epoch > other.Epoch
}

func summarizeResults(layout Layout, results map[string]pollResult, round int) Summary {
	var summary Summary
	var hotKeys []telemetry.HotKey
	partitions := map[placement.PartitionID]Partition{}
	for index, name := range layout.Sites {
		site := Site{Name: name, NodeCount: len(layout.Nodes[index]), UnreachableNodes: []string{}}
		var latest []pollResult
		for _, node := range layout.Nodes[index] {
			result, isPolled := results[node]
			if !isPolled {
				summary.UnpolledNodeCount++
			}
			if result.round == round {
				latest = append(latest, result)
			}
			if result.err != nil {
				site.UnreachableNodes = append(site.UnreachableNodes, node)
			}
			hotKeys = append(hotKeys, result.HotKeys...)
			for _, replica := range result.Replicas {
				if known := partitions[replica.ID]; replica.isMoreCurrentThan(&known) {
					partitions[replica.ID] = replica
				}
			}
		}
		site.addActivity(latest)
		summary.Sites = append(summary.Sites, site)
		summary.PolledNodeCount += len(latest)
	}
	summary.HotKeys = telemetry.SelectHottest(hotKeys, shownKeyCount)
	summary.Partitions = make([]Partition, len(layout.Partitions))
	for index, id := range layout.Partitions {
		partition := partitions[id]
		partition.ID, partition.LiveSites = id, append([]string{}, partition.LiveSites...)
		summary.Partitions[index] = partition
	}
	return summary
}

// addActivity merges the activity of some of the site's nodes, and scales its rates to all of them.
func (s *Site) addActivity(results []pollResult) {
	var histograms [telemetry.ClassCount]telemetry.Histogram
	var rates [telemetry.ClassCount]float64
	for _, result := range results {
		s.Floor = max(s.Floor, result.Floor)
		activity := &result.Activity
		if activity.Seconds == 0 {
			continue
		}
		scale := float64(s.NodeCount) / float64(len(results)) / activity.Seconds
		s.OneTripRate += scale * float64(activity.OneTripWrites)
		s.RefusalRate += scale * float64(activity.Refusals)
		for class, buckets := range activity.Milliseconds {
			histograms[class].AddBuckets(buckets)
			for _, bucket := range buckets {
				rates[class] += scale * float64(bucket.Count)
			}
		}
	}
	s.Latencies = map[string]Latency{}
	for class := range telemetry.ClassCount {
		s.Latencies[class.String()] = Latency{rates[class], histograms[class].GetQuantile(0.5), histograms[class].GetQuantile(0.99)}
	}
}
