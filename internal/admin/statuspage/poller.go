package statuspage

import (
	"context"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/cluster/placement"
)

const (
	// roundInterval is the least time between two rounds of calls, however many pages are open.
	roundInterval = 1900 * time.Millisecond
	// maxCallsPerSite bounds a round. A larger site is polled round-robin.
	maxCallsPerSite = 5
	reportTimeout   = 2 * time.Second
	// maxRoundGap is the pause between two rounds after which the earlier reports are discarded.
	maxRoundGap = 15 * time.Second
	// HotKeyLimit is the number of keys in a Report.
	HotKeyLimit = 32
)

// Report is what one node contributes to an Overview.
type Report struct {
	Activity telemetry.Activity `json:"activity"`
	// Floor is in milliseconds, and 0 if it is unknown.
	Floor    float64            `json:"floor_ms"`
	Replicas []Partition        `json:"replicas"`
	HotKeys  []telemetry.HotKey `json:"hot_keys"`
}

// Layout lists the members of a cluster.
type Layout struct {
	Sites []string
	// Nodes holds the names of each site's nodes.
	Nodes      [][]string
	Partitions []placement.PartitionID
}

// Poller collects the nodes' reports on demand, and makes no call while no page is open. It is safe for
// concurrent use.
type Poller struct {
	// FetchReport calls the named node.
	FetchReport func(ctx context.Context, node string) (Report, error)

	mutex     sync.Mutex
	round     int
	roundTime time.Time
	results   map[string]pollResult // by node
	summary   Summary
}

// pollResult is the outcome of the last call to a node.
type pollResult struct {
	Report
	round int
	err   error
}

// GetSummary returns the summary of the last round, after running a round if that one is outdated.
// The result must not be modified.
func (p *Poller) GetSummary(ctx context.Context, layout Layout) Summary {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	age := time.Since(p.roundTime)
	if age < roundInterval {
		return p.summary
	}
	if age > maxRoundGap {
		p.results = nil
	}
	p.round++
	p.roundTime = time.Now()
	// Other requests share the results, so one client's disconnect must not fail the calls.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
	defer cancel()
	p.results = p.runRound(ctx, layout)
	p.summary = summarizeResults(layout, p.results, p.round)
	return p.summary
}

// runRound returns the results of the nodes that are due, and the earlier ones of the other members.
func (p *Poller) runRound(ctx context.Context, layout Layout) map[string]pollResult {
	results := map[string]pollResult{}
	var due []string
	for site, nodes := range layout.Nodes {
		// The sites start at different nodes, so that few rounds cover every partition.
		first := p.round*maxCallsPerSite + site*len(nodes)/len(layout.Nodes)
		for offset := range nodes {
			node := nodes[(first+offset)%len(nodes)]
			if offset < maxCallsPerSite {
				due = append(due, node)
			} else if earlier, isKnown := p.results[node]; isKnown {
				results[node] = earlier
			}
		}
	}
	fetched := make([]pollResult, len(due))
	var calls sync.WaitGroup
	for index, node := range due {
		calls.Go(func() {
			report, err := p.FetchReport(ctx, node)
			fetched[index] = pollResult{report, p.round, err}
		})
	}
	calls.Wait()
	for index, node := range due {
		results[node] = fetched[index]
	}
	return results
}
