package bench

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/vurelia/onetrip/internal/testing/history"
)

// FormatText returns the report as tables for a terminal. A run with faults always shows its timeline.
func (r *Report) FormatText(showsTimeline bool) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	if r.Checks.Booking != nil {
		r.writeBookingTables(table)
	} else {
		r.writeLatencies(table)
	}
	r.writeSites(table)
	if showsTimeline || len(r.Faults) > 0 {
		r.writeTimeline(table)
	}
	_ = table.Flush() // a strings.Builder does not fail
	r.writeSummary(&text)
	r.Checks.writeVerdict(&text)
	return text.String()
}

func (r *Report) listGroups() []GroupReport {
	groups := slices.Clone(r.Sites)
	if r.Surviving != nil {
		groups = append(groups, *r.Surviving)
	}
	return append(groups, r.Overall)
}

func (r *Report) writeLatencies(table *tabwriter.Writer) {
	for current, name := range categoryNames {
		count := r.Overall.Latency[name].Count
		// Without refusals, all hot writes are the granted ones.
		if count == 0 || category(current) == categoryHotWrite && count == r.Overall.Latency[categoryNames[categoryGrantedHotWrite]].Count {
			continue
		}
		fmt.Fprintf(table, "\n%s\nsite\tcount\tmean ms\tp50\tp99\tmax\tmean floors\tp50\tp99\tmax\t\n", strings.ReplaceAll(name, "_", " "))
		for _, group := range r.listGroups() {
			if latency := group.Latency[name]; latency.Count > 0 {
				fmt.Fprintf(table, "%s\t%d\t%s%s\n", group.Name, latency.Count, latency.Milliseconds.formatCells(1), latency.Floors.formatCells(3))
			}
		}
	}
}

func (r *Report) writeBookingTables(table *tabwriter.Writer) {
	names := slices.DeleteFunc(slices.Clone(bookingCategoryNames), func(name string) bool { return r.Overall.Latency[name].Count == 0 })
	fmt.Fprint(table, "\nall sites\tcount\tmean ms\tp50\tp99\tmax\tmean floors\tp50\tp99\tmax\t\n")
	for _, name := range names {
		latency := r.Overall.Latency[name]
		fmt.Fprintf(table, "%s\t%d\t%s%s\n", strings.ReplaceAll(name, "_", " "), latency.Count, latency.Milliseconds.formatCells(1), latency.Floors.formatCells(3))
	}
	writeRow := func(label string, formatCell func(GroupReport) string) {
		fmt.Fprintf(table, "%s\t", strings.ReplaceAll(label, "_", " "))
		for _, group := range r.listGroups() {
			fmt.Fprintf(table, "%s\t", formatCell(group))
		}
		fmt.Fprintln(table)
	}
	getName := func(group GroupReport) string { return group.Name }
	writeRow("\nmean / p99 floors", getName)
	for _, name := range names {
		writeRow(name, func(group GroupReport) string {
			if latency := group.Latency[name]; latency.Count > 0 {
				return fmt.Sprintf("%.2f / %.2f", latency.Floors.Mean, latency.Floors.P99)
			}
			return "-"
		})
	}
	writeRow("\nrefusals", getName)
	for answer := history.AnswerSoldOut; answer < history.AnswerCount; answer++ {
		writeRow(answer.String(), func(group GroupReport) string { return fmt.Sprint(group.Refusals[answer.String()]) })
	}
}

func (s Summary) formatCells(precision int) string {
	return fmt.Sprintf("%.*f\t%.*f\t%.*f\t%.*f\t", precision, s.Mean, precision, s.P50, precision, s.P99, precision, s.Maximum)
}

func (r *Report) writeSites(table *tabwriter.Writer) {
	fmt.Fprint(table, "\nsite\tfloor ms\tslowest write ms\tNOQUORUM\tOVERLOADED\tUNKNOWN\tdisconnected\ttimed out\tnot sent\t\n")
	for _, group := range r.listGroups() {
		counts := group.Errors
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%d\t%d\t%d\t%d\t%d\t%d\t\n", group.Name, group.FloorMilliseconds, group.SlowestWriteMilliseconds,
			counts.NoQuorum, counts.Overloaded, counts.Unknown, counts.Disconnected, counts.TimedOut, counts.NotSent)
	}
}

func (r *Report) writeTimeline(table *tabwriter.Writer) {
	fmt.Fprint(table, "\ntimeline, with each site's slowest write in ms\nsecond\twrites\treads\tfailed\trefused\tgoodput\tmean write ms\tp99\tmax lateness\t")
	for _, group := range r.Sites {
		fmt.Fprintf(table, "%s\t", group.Name)
	}
	for _, entry := range r.Timeline {
		fmt.Fprintf(table, "\n%d\t%d\t%d\t%d\t%d\t%d\t%.1f\t%.0f\t%.0f\t", entry.Second, entry.WriteCount, entry.ReadCount, entry.FailureCount,
			entry.RefusalCount, entry.Goodput, entry.MeanWriteMilliseconds, entry.P99WriteMilliseconds, entry.MaxLatenessMilliseconds)
		for _, slowest := range entry.SlowestWriteMilliseconds {
			fmt.Fprintf(table, "%.0f\t", slowest)
		}
		for _, fault := range r.Faults {
			if min(int(fault.AtSeconds), len(r.Timeline)-1) == entry.Second {
				fmt.Fprintf(table, "  [%s]", fault.Action)
			}
		}
	}
	fmt.Fprintln(table)
}

func (r *Report) writeSummary(text *strings.Builder) {
	overall, lateness := r.Overall, r.Overall.LatenessMilliseconds
	fmt.Fprintf(text, "\nanswered        %.0f writes/s (%.1f%% changed their key), %.0f reads/s\n", overall.WritesPerSecond, 100*overall.AppliedWriteShare, overall.ReadsPerSecond)
	fmt.Fprintf(text, "routing         %s\n", r.Routing)
	if first := r.OneRoundTrip.FirstProposalShare; first != nil {
		fmt.Fprintf(text, "one round trip  %.2f%% of writes (%.2f%% under %v floors, %.2f%% on the first proposal)\n",
			100*r.OneRoundTrip.Share, 100*overall.FastWriteShare, oneRoundTripFloors, 100**first)
	} else {
		fmt.Fprintf(text, "one round trip  at most %.2f%% of writes (under %v floors; the nodes' metrics counted no proposals)\n", 100*overall.FastWriteShare, oneRoundTripFloors)
	}
	if r.Cluster != nil {
		fmt.Fprintf(text, "cluster CPU     %.3f s per 1,000 writes, reads included (%.1f s on %d of %d nodes); largest node %.0f MiB\n",
			r.Cluster.CPUSecondsPerThousandWrites, r.Cluster.CPUSeconds, r.Cluster.MeasuredNodeCount, r.Cluster.NodeCount, r.Cluster.MaxResidentBytes/(1<<20))
		fmt.Fprintf(text, "forwarded       %.0f operations to another node\n", r.Cluster.ForwardedCount)
		fmt.Fprintf(text, "wide-area bytes %.2f times one copy of the writes' arguments for each other site\n", r.Cluster.WideAreaRatio)
	} else {
		fmt.Fprint(text, "cluster CPU     not measured: no node served /metrics\n")
	}
	if slowest := r.SlowestSurvivingWriteMilliseconds; slowest != nil && len(r.Faults) > 0 {
		fmt.Fprintf(text, "slowest write   %.1f ms at a surviving site\n", *slowest)
	}
	fmt.Fprintf(text, "own lateness    mean %.2f ms, p99 %.2f ms, max %.1f ms, included in every latency\n", lateness.Mean, lateness.P99, lateness.Maximum)
}

func (c *CheckReport) writeVerdict(text *strings.Builder) {
	hotKeys := "every hot key"
	if c.SampledHotKeyShare < 1 {
		hotKeys = fmt.Sprintf("%.3g%% of the hot keys", 100*c.SampledHotKeyShare)
	}
	fmt.Fprint(text, "\nchecked every reply")
	if booking := c.Booking; booking != nil {
		fmt.Fprintf(text, ": %d calls and %d seat maps of %d sales, %d audits of their counters, and %d calls on orders",
			booking.CallCount, booking.SeatMapCount, booking.SaleCount+booking.PartitionedSaleCount, booking.AuditCount, booking.OrderCallCount)
		if booking.PartitionedSaleCount > 0 {
			fmt.Fprintf(text, "\nin %d of the sales, each generator had its own seats and customers", booking.PartitionedSaleCount)
		}
	} else if c.SampledKeyShare > 0 {
		fmt.Fprintf(text, ", %s and %.3g%% of the ordinary keys, the busiest included", hotKeys, 100*c.SampledKeyShare)
	}
	fmt.Fprintln(text)
	if c.ClockUncertaintyMilliseconds > 0 {
		fmt.Fprintf(text, "the checks allow the generators' clocks to differ by %v ms\n", c.ClockUncertaintyMilliseconds)
	}
	for index, coverage := range [...]Coverage{c.Registers, c.Counters, c.Stock} {
		if coverage.KeyCount > 0 {
			fmt.Fprintf(text, "%-15s %v: %d keys, %d operations, %d concurrent with another site's\n",
				[...]string{"registers", "counters", "stock"}[index], coverage.Verdict, coverage.KeyCount, coverage.OperationCount, coverage.ConcurrentCount)
		}
	}
	if count := c.Registers.PartialKeyCount; count > 0 {
		fmt.Fprintf(text, "%d registers were too busy for Porcupine's sample, and were checked only for stale, lost and refused values\n", count)
	}
	for _, reason := range c.Inconclusive {
		fmt.Fprintf(text, "inconclusive: %s\n", reason)
	}
	for _, reason := range c.Violations {
		fmt.Fprintf(text, "WRONG ANSWER: %s\n", reason)
	}
	switch c.Verdict {
	case history.VerdictPassed:
		fmt.Fprint(text, "verdict: passed, no wrong answer\n")
	case history.VerdictInconclusive:
		fmt.Fprintf(text, "verdict: inconclusive, %d checks did not finish\n", c.InconclusiveCount)
	case history.VerdictFailed:
		fmt.Fprintf(text, "verdict: FAILED, %d violations\n", c.ViolationCount)
	}
}
