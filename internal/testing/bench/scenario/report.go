package scenario

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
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
