//go:build linux

package nodesim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/history"
)

// refundLimit is the promised time from a hold's deadline to its refund.
const refundLimit = time.Second

// checkedResult has the assertions on a Result. A parameter exceptSites lists the sites whose clients are not checked.
type checkedResult struct {
	t *testing.T
	*Result
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func (r checkedResult) logSummary() {
	for _, entry := range r.Timeline {
		r.t.Logf("second %2d: %4d writes, %4d reads, %4d failed, %4d refused; slowest write by site in ms: %4.0f",
			entry.Second, entry.WriteCount, entry.ReadCount, entry.FailureCount, entry.RefusalCount, entry.SlowestWriteMilliseconds)
	}
	for _, site := range append(slices.Clip(r.Sites), r.Overall) {
		writes, reads := site.Latency["all_writes"].Floors, site.Latency["show_reads"].Floors
		r.t.Logf("site %-9s mean / p99 in floors: writes %.2f / %.2f, reads %.2f / %.2f; errors %+v", site.Name, writes.Mean, writes.P99, reads.Mean, reads.P99, site.Errors)
	}
	var slowestRefund time.Duration
	for _, refund := range r.Refunds {
		slowestRefund = max(slowestRefund, refund.Delay)
	}
	r.t.Logf("slowest of %d refunds: %v; trace digest %016x", len(r.Refunds), slowestRefund, r.TraceDigest)
}

func (r checkedResult) requireRightAnswers() {
	r.t.Helper()
	if checks := r.Checks; checks.Verdict != history.VerdictPassed || checks.Booking.CallCount == 0 || checks.Booking.AuditCount == 0 {
		r.t.Errorf("the verdict is %v with the coverage %+v; violations: %q; inconclusive: %q", checks.Verdict, *checks.Booking, checks.Violations, checks.Inconclusive)
	}
}

func (r checkedResult) requireTimelyReplies(exceptSites ...int) {
	r.t.Helper()
	for index, site := range r.Sites {
		if slices.Contains(exceptSites, index) {
			continue
		}
		slowest := site.SlowestWriteMilliseconds
		for _, latency := range site.Latency {
			slowest = max(slowest, latency.Milliseconds.Maximum)
		}
		if site.Errors.TimedOut > 0 || convertMilliseconds(slowest) > ReplyLimit {
			r.t.Errorf("at %s, %d commands timed out and the slowest reply took %.0f ms, expected every reply within %v", site.Name, site.Errors.TimedOut, slowest, ReplyLimit)
		}
	}
}

func (r checkedResult) requireNoErrors(exceptSites ...int) {
	r.t.Helper()
	for index, site := range r.Sites {
		if !slices.Contains(exceptSites, index) && site.Errors != (bench.ErrorCounts{}) {
			r.t.Errorf("%s has the errors %+v, expected none", site.Name, site.Errors)
		}
	}
}

// requireWritesWithin checks the writes that were due from start on, failed ones included.
func (r checkedResult) requireWritesWithin(limit, start time.Duration, exceptSites ...int) {
	r.t.Helper()
	for _, entry := range r.Timeline[start/time.Second:] {
		for index, slowest := range entry.SlowestWriteMilliseconds {
			if !slices.Contains(exceptSites, index) && convertMilliseconds(slowest) > limit {
				r.t.Errorf("a write of second %d at %s took %.0f ms, expected at most %v", entry.Second, r.Sites[index].Name, slowest, limit)
			}
		}
	}
}

// requireServiceFrom checks that every command that was due from start on has succeeded, at every site.
func (r checkedResult) requireServiceFrom(start time.Duration) {
	r.t.Helper()
	if err := r.checkServiceFrom(start); err != nil {
		r.t.Error(err)
	}
}

func (r checkedResult) checkServiceFrom(start time.Duration) (err error) {
	for _, entry := range r.Timeline[start/time.Second:] {
		if entry.FailureCount > 0 || entry.WriteCount == 0 {
			err = errors.Join(err, fmt.Errorf("second %d has %d answered writes and %d failed commands, expected no failure from %v on", entry.Second, entry.WriteCount, entry.FailureCount, start))
		}
	}
	return err
}

// requireTimelyRefunds checks the holds with a deadline from start on.
func (r checkedResult) requireTimelyRefunds(start time.Duration) {
	r.t.Helper()
	refunds := slices.DeleteFunc(slices.Clone(r.Refunds), func(refund Refund) bool { return refund.Deadline < start })
	if len(refunds) == 0 {
		r.t.Errorf("no hold with a deadline from %v on was acknowledged", start)
	}
	for _, refund := range refunds {
		if refund.Delay > refundLimit {
			r.t.Errorf("the hold with the deadline %v was refunded after %v, expected at most %v", refund.Deadline, refund.Delay, refundLimit)
		}
	}
}

// requireLatency checks one category of all sites. The limits are in floors.
func (r checkedResult) requireLatency(category string, meanLimit, p99Limit float64) {
	r.t.Helper()
	if latency := r.Overall.Latency[category]; latency.Count == 0 || latency.Floors.Mean > meanLimit || latency.Floors.P99 > p99Limit {
		r.t.Errorf("%d %s have a mean / p99 of %.3f / %.3f floors, expected at most %v / %v", latency.Count, category, latency.Floors.Mean, latency.Floors.P99, meanLimit, p99Limit)
	}
}

// requireOnlyOverloadErrors fails if no command was refused, since the scenario then has no overload.
func (r checkedResult) requireOnlyOverloadErrors() {
	r.t.Helper()
	if counts := r.Overall.Errors; counts.Overloaded == 0 || counts != (bench.ErrorCounts{Overloaded: counts.Overloaded}) {
		r.t.Errorf("the errors are %+v, expected some -OVERLOADED and no other", counts)
	}
}

// requireWriteRate checks the answered writes that were due in each second from start to end.
func (r checkedResult) requireWriteRate(minWriteCount int64, start, end time.Duration) {
	r.t.Helper()
	for _, entry := range r.Timeline[start/time.Second : end/time.Second] {
		if entry.WriteCount < minWriteCount {
			r.t.Errorf("second %d has %d answered writes, expected at least %d", entry.Second, entry.WriteCount, minWriteCount)
		}
	}
}

// requireNoRefusalsFrom checks that no command that was due from start on got -NOQUORUM or -OVERLOADED.
func (r checkedResult) requireNoRefusalsFrom(start time.Duration) {
	r.t.Helper()
	for _, entry := range r.Timeline[start/time.Second:] {
		if entry.RefusalCount > 0 {
			r.t.Errorf("second %d has %d refusals, expected none from %v on", entry.Second, entry.RefusalCount, start)
		}
	}
}
