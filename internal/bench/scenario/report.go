// Package scenario holds the benchmarks that use a stock client instead of a workload file: the booking
// recipes, a mass expiry of holds, and every command with small and large inputs.
package scenario

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/clusterfile"
	"github.com/vurelia/onetrip/internal/security"
	"github.com/vurelia/onetrip/internal/timer"
)

// maxListedViolations bounds Report.Violations. Further ones are only counted.
const maxListedViolations = 10

// Report is the result of a scenario.
type Report struct {
	Rows []Row `json:"rows"`
	// Counts holds the number of times that each outcome occurred.
	Counts         map[string]int `json:"counts"`
	Violations     []string       `json:"violations"`
	ViolationCount int            `json:"violation_count"`
}

// Row summarizes the durations of one kind of operation, in milliseconds.
type Row struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// Mean is the mean of the sites' means, so it does not depend on each site's share of the operations.
	Mean    float64 `json:"mean_ms"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	Maximum float64 `json:"max_ms"`
}

// WriteTable writes the report for a terminal.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "operation\tcount\tmean ms\tp50\tp99\tmax")
	for _, row := range r.Rows {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\n", row.Name, row.Count, row.Mean, row.P50, row.P99, row.Maximum)
	}
	for _, name := range sortKeys(r.Counts) {
		fmt.Fprintf(table, "%s: %d\n", name, r.Counts[name])
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(table, "WRONG ANSWER:", violation)
	}
	fmt.Fprintf(table, "violations: %d\n", r.ViolationCount)
	return table.Flush()
}

// recorder collects a Report from several goroutines.
type recorder struct {
	mutex     sync.Mutex
	durations map[string]map[int][]time.Duration // by name and site
	report    Report
}

func newRecorder() *recorder {
	return &recorder{durations: map[string]map[int][]time.Duration{}, report: Report{Counts: map[string]int{}, Violations: []string{}}}
}

func (r *recorder) addDuration(name string, site int, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.durations[name] == nil {
		r.durations[name] = map[int][]time.Duration{}
	}
	r.durations[name][site] = append(r.durations[name][site], duration)
}

// timeOperation records the duration of operation, or counts its failure.
func (r *recorder) timeOperation(name string, site int, operation func() error) {
	start := time.Now()
	if err := operation(); err != nil {
		r.addCount("failed: " + name)
		return
	}
	r.addDuration(name, site, time.Since(start))
}

func (r *recorder) addCount(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Counts[name]++
}

func (r *recorder) addViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.ViolationCount++; r.report.ViolationCount <= maxListedViolations {
		r.report.Violations = append(r.report.Violations, fmt.Sprintf(format, arguments...))
	}
}

// buildReport must follow every other call.
func (r *recorder) buildReport() *Report {
	for _, name := range sortKeys(r.durations) {
		row, all := Row{Name: name}, []float64(nil)
		for _, durations := range r.durations[name] {
			for _, duration := range durations {
				milliseconds := duration.Seconds() * 1000
				row.Mean += milliseconds / float64(len(durations)*len(r.durations[name]))
				all = append(all, milliseconds)
			}
		}
		slices.Sort(all)
		row.Count, row.P50, row.P99, row.Maximum = len(all), all[len(all)/2], all[len(all)*99/100], all[len(all)-1]
		r.report.Rows = append(r.report.Rows, row)
	}
	return &r.report
}

func sortKeys[Value any](values map[string]Value) []string { return slices.Sorted(maps.Keys(values)) }

// Cluster is the cluster that a scenario runs on.
type Cluster struct {
	*clusterfile.File
	Credentials security.Credentials
}

// siteClients holds a client for the first node of each site.
type siteClients []*redis.Client

// connectSites returns clients with go-redis's defaults, except for poolSize if it is not zero.
func connectSites(ctx context.Context, cluster Cluster, poolSize int) (siteClients, error) {
	var clients siteClients
	for _, site := range cluster.Sites {
		client := redis.NewClient(&redis.Options{
			Addr: cluster.GetSiteNodes(site)[0].ClientAddress, PoolSize: poolSize,
			Dialer: cluster.Credentials.DialContext, Username: cluster.Credentials.User, Password: string(cluster.Credentials.Password),
		})
		clients = append(clients, client)
		if err := client.Ping(ctx).Err(); err != nil {
			clients.closeAll()
			return nil, fmt.Errorf("connect to site %s: %w", site, err)
		}
	}
	return clients, nil
}

func (c siteClients) closeAll() {
	for _, client := range c {
		_ = client.Close() // every reply has been read
	}
}

// sleepUntil reports whether deadline came before the end of ctx.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return timer.SleepFor(ctx, time.Until(deadline)) == nil
}

// runOpenLoop starts run(0), run(1), ... at a constant rate until end, each on its own goroutine, and
// waits for them.
func runOpenLoop(ctx context.Context, perSecond float64, end time.Time, run func(index int)) {
	var running sync.WaitGroup
	defer running.Wait()
	start := time.Now()
	for index := 0; ; index++ {
		due := start.Add(time.Duration(float64(index) / perSecond * float64(time.Second)))
		if !due.Before(end) || !sleepUntil(ctx, due) {
			return
		}
		running.Go(func() { run(index) })
	}
}
