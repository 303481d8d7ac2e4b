package statuspage

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/admin/telemetry"
)

const (
	// roundInterval is the least time between two rounds of calls, however many pages are open.
	roundInterval = 1900 * time.Millisecond
	// maxCallsPerSite bounds a round. A larger site is polled round-robin.
	maxCallsPerSite    = 5
	maxConcurrentCalls = 512
	reportTimeout      = 2 * time.Second
	// maxRoundGap is the pause between two rounds after which the earlier reports are discarded.
	maxRoundGap = 15 * time.Second
	// HotKeyLimit is the number of keys in a Report, and the limit for its tags.
	HotKeyLimit = 32
)

// Report is what one node contributes to an Overview.
type Report struct {
	health.NodeReport
	Activity telemetry.Activity `json:"activity"`
	HotKeys  []telemetry.HotKey `json:"hot_keys"`
	// HotTags is absent from the reports of release 0.5.0.
	HotTags []telemetry.VersionedTag `json:"hot_tags,omitempty"`
	// Baseline is the node's own health.Delays.Baseline. Release 05be01f4 sends none.
	Baseline [][]float64 `json:"baseline_rtt_ms,omitempty"`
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
// It adds the observations and the share of refusals to input. The result must not be modified.
func (p *Poller) GetSummary(ctx context.Context, input health.Input) Summary {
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
	p.results = p.runRound(context.WithoutCancel(ctx), input.Layout, maxCallsPerSite)
	p.summary = summarizeResults(input, p.results, p.round)
	return p.summary
}

// PollAllNodes is like GetSummary, but calls every node now, and shares no result with other requests.
func (p *Poller) PollAllNodes(ctx context.Context, input health.Input) Summary {
	single := Poller{FetchReport: p.FetchReport, round: 1}
	return summarizeResults(input, single.runRound(ctx, input.Layout, len(slices.Concat(input.Nodes...))), single.round)
}

// runRound returns the results of up to callsPerSite nodes of each site, and the earlier ones of the other members.
func (p *Poller) runRound(ctx context.Context, layout health.Layout, callsPerSite int) map[string]pollResult {
	results := map[string]pollResult{}
	var due []string
	for site, nodes := range layout.Nodes {
		// The sites start at different nodes, so that few rounds cover every partition.
		first := p.round*callsPerSite + site*len(nodes)/len(layout.Nodes)
		for offset := range nodes {
			node := nodes[(first+offset)%len(nodes)]
			if offset < callsPerSite {
				due = append(due, node)
			} else if earlier, isKnown := p.results[node]; isKnown {
				results[node] = earlier
			}
		}
	}
	fetched := make([]pollResult, len(due))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for index, node := range due {
		calls.Go(func() error {
			callContext, cancel := context.WithTimeout(ctx, reportTimeout)
			defer cancel()
			report, err := p.FetchReport(callContext, node)
			if err != nil {
				report.Baseline = p.results[node].Baseline // The loss that it corrects also fails calls.
			}
			fetched[index] = pollResult{report, p.round, err}
			return nil
		})
	}
	_ = calls.Wait() // The errors are in fetched.
	for index, node := range due {
		results[node] = fetched[index]
	}
	return results
}
