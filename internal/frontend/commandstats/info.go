package commandstats

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const microsecondsPerMillisecond = 1000

// FormatCalls returns the lines of INFO commandstats. As in Redis, "calls" excludes the rejected ones.
func (t *Table) FormatCalls() string {
	var text strings.Builder
	for _, c := range t.ListCommands() {
		if c.CallCount == 0 {
			continue
		}
		microseconds := c.Latencies.GetSum() * microsecondsPerMillisecond
		fmt.Fprintf(&text, "cmdstat_%s:calls=%d,usec=%.0f,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d\n",
			c.Name, c.CallCount-c.RejectedCount, microseconds, microseconds/float64(max(c.Latencies.GetCount(), 1)), c.RejectedCount, c.FailedCount)
	}
	return text.String()
}

// FormatLatencies returns the lines of INFO latencystats.
func (t *Table) FormatLatencies() string {
	var text strings.Builder
	for _, c := range t.ListCommands() {
		if c.Latencies.GetCount() > 0 {
			getQuantile := func(share float64) float64 { return c.Latencies.GetQuantile(share) * microsecondsPerMillisecond }
			fmt.Fprintf(&text, "latency_percentiles_usec_%s:p50=%.3f,p99=%.3f,p99.9=%.3f\n", c.Name, getQuantile(0.5), getQuantile(0.99), getQuantile(0.999))
		}
	}
	return text.String()
}

// builtInCodes are the error codes of the server itself. Any other comes from a script, and may be a stored value.
var builtInCodes = strings.Fields(`ABORTED BUSYGROUP CHECKFAILED CROSSSLOT ERR EXECABORT NOAUTH NOGROUP NOPERM NOPROTO NOQUORUM NOSCRIPT NOTBUSY
	OVERLOADED UNKNOWN WRONGPASS WRONGTYPE`)

// FormatErrors returns the lines of INFO errorstats. Without showsScriptCodes, it sums those as otherErrorCode.
func (t *Table) FormatErrors(showsScriptCodes bool) string {
	counts := map[string]uint64{}
	for code, count := range t.errorCounts.loadEntries() {
		if !showsScriptCodes && !slices.Contains(builtInCodes, code) {
			code = otherErrorCode
		}
		counts[code] += count.Load()
	}
	var text strings.Builder
	for _, code := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "errorstat_%s:count=%d\n", code, counts[code])
	}
	return text.String()
}
