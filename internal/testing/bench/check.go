package bench

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// maxListedFindings is a variable so that tests can see every finding.
var maxListedFindings = 10

const (
	maxCheckerCount = 8
	// finalReadSiteCount is how many sites read an ordinary key after the load. Every site reads the stock keys.
	finalReadSiteCount = 3
	// maxSearchedConcurrency is the mean number of concurrent writes on one register up to which
	// Porcupine's exponential search finishes. See journal/design/benchmark-checks.md.
	maxSearchedConcurrency = 7
)

// findings collects the violations and the inconclusive checks of a run.
type findings struct {
	mutex sync.Mutex
	findingLists
}

// findingLists is indexed by verdict.
type findingLists struct {
	counts  [history.VerdictFailed + 1]int
	reasons [history.VerdictFailed + 1][]string // the first maxListedFindings
}

func (f *findings) addFinding(verdict history.Verdict, reason string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.counts[verdict]++; len(f.reasons[verdict]) < maxListedFindings {
		f.reasons[verdict] = append(f.reasons[verdict], reason)
	}
}

func (r *run) addWrongReply(record history.Record, reply []byte, cause error) {
	r.findings.addFinding(history.VerdictFailed, fmt.Sprintf("%s: %v at site %s replied %.80q: %v",
		r.dataset.appendKey(nil, record.GetKey()), record.Kind, r.sites[record.Site].name, reply, cause))
}

// checkHistory checks every recorded key and returns the verdict.
func (r *run) checkHistory(ctx context.Context) (*CheckReport, error) {
	r.printProgress("checking the history")
	report := &CheckReport{SampledKeyShare: r.sample.share, SampledHotKeyShare: r.sample.hotShare, ClockUncertaintyMilliseconds: convertToMilliseconds(r.clockUncertainty)}
	if r.isHistoryIncomplete {
		r.log, report.SampledKeyShare, report.SampledHotKeyShare = history.Log{}, 0, 0
	}
	if r.booking != nil {
		report.Booking = &r.booking.results.coverage
		if !r.isHistoryIncomplete {
			if err := r.booking.checkMergedSales(ctx); err != nil {
				return nil, err
			}
			report.SampledKeyShare, report.SampledHotKeyShare = 1, computeRatio(float64(report.Booking.SaleCount), float64(report.Booking.SaleCount+report.Booking.PartitionedSaleCount))
		}
	}
	meanFactor, peakFactor := r.Workload.GetLoadFactors()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxCheckerCount))
	for shardIndex := range history.ShardCount {
		group.Go(func() error {
			for key, records := range r.log.DrainShard(shardIndex) {
				if err := ctx.Err(); err != nil {
					return err
				}
				overlapCount := history.CountOverlaps(records)
				history.WidenIntervals(records, r.clockUncertainty)
				finding, isPartial := r.checkKey(key, records, peakFactor/meanFactor)
				if finding.Verdict != history.VerdictPassed {
					r.findings.addFinding(finding.Verdict, fmt.Sprintf("%s: %s", r.dataset.appendKey(nil, key), finding.Reason))
				}
				mutex.Lock()
				coverage := [...]*Coverage{&report.Registers, &report.Counters, &report.Stock}[key.Space]
				coverage.KeyCount++
				if isPartial {
					coverage.PartialKeyCount++
				}
				coverage.OperationCount += len(records)
				coverage.ConcurrentCount += overlapCount
				coverage.Verdict = max(coverage.Verdict, finding.Verdict)
				mutex.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if total := r.sumTotals(); total.writeCount+total.readCount == 0 {
		r.findings.addFinding(history.VerdictInconclusive, "no operation of the load was answered")
	}
	report.ViolationCount, report.InconclusiveCount = r.findings.counts[history.VerdictFailed], r.findings.counts[history.VerdictInconclusive]
	report.Violations = append([]string{}, r.findings.reasons[history.VerdictFailed]...)
	report.Inconclusive = append([]string{}, r.findings.reasons[history.VerdictInconclusive]...)
	for verdict, count := range r.findings.counts {
		if count > 0 {
			report.Verdict = history.Verdict(verdict)
		}
	}
	return report, nil
}

// checkKey returns isPartial for a register that is too busy to be in Porcupine's sample.
// peakToMean is the ratio of the load's highest rate to its mean rate.
func (r *run) checkKey(key history.Key, records []history.Record, peakToMean float64) (finding history.Finding, isPartial bool) {
	switch key.Space {
	case workload.SpaceStock:
		return history.CheckStock(records, r.Workload.Hot.InitialStock), false
	case workload.SpaceCounter:
		return history.CheckCounter(records), false
	}
	initialValues := []history.ValueID{history.ValueAbsent}
	if r.ReusedPrefix != "" {
		initialValues = append(initialValues, history.ValuePreloaded, history.ValueEarlierRun)
	} else if r.ShouldPreload {
		initialValues[0] = history.ValuePreloaded
	}
	// The criterion uses floors, not measured latencies, so that an outage never exempts a key.
	var writeSeconds float64
	for _, record := range records {
		if record.Kind.IsWrite() {
			writeSeconds += (r.sites[record.Site].statistics.floor + r.clockUncertainty).Seconds()
		}
	}
	if peakToMean*writeSeconds/r.Workload.DurationSeconds > maxSearchedConcurrency {
		return history.FindRegisterAnomaly(records, initialValues), true
	}
	return history.CheckRegister(records, initialValues), false
}

// readFinalState adds reads from several sites to the history of every sampled stock key and of every
// other sampled key that was written. They expose a lost write that no read of the load happened to see.
func (r *run) readFinalState(ctx context.Context) error {
	keys := slices.DeleteFunc(r.log.ListWrittenKeys(), func(key history.Key) bool { return key.Space == workload.SpaceStock })
	var stockKeys []history.Key
	for index, isSampled := range r.sample.isHotKeySampled {
		if isSampled {
			stockKeys = append(stockKeys, history.Key{Space: workload.SpaceStock, Index: workload.KeyIndex(index)})
		}
	}
	batches := slices.AppendSeq(slices.Collect(r.batchKeys(stockKeys)), r.batchKeys(keys))
	return r.processBatches(ctx, "final read", len(keys)+len(stockKeys), slices.Values(batches), readBatch)
}

func readBatch(ctx context.Context, worker *bulkWorker, batch []slottedKey) error {
	r := worker.run
	worker.commands = resp.AppendBulk(resp.AppendArrayHeader(worker.commands[:0], 1+len(batch)), "MGET")
	for _, key := range batch {
		worker.appendKeyArgument(key.Key)
	}
	requiredCount, targetCount := min(2, len(r.sites)), finalReadSiteCount
	if r.Site != "" {
		// A generator may reach no other site than its own, and the other generators read too.
		requiredCount, targetCount = 1, 2
	} else if batch[0].Space == workload.SpaceStock {
		targetCount = len(r.sites)
	}
	return worker.executeAtSites(ctx, batch[0].slot, requiredCount, targetCount, func(origin *site, connection *client) error {
		callTime := r.getElapsed()
		return connection.exchangeCommands(worker.commands, 1, func(reply []byte) error {
			returnTime := r.getElapsed()
			elementCount, rest, err := resp.ParseArrayHeader(reply)
			if err != nil || elementCount != len(batch) {
				return fmt.Errorf("%s replied to MGET with %.120q", connection.address, reply)
			}
			for _, key := range batch {
				var element []byte
				if element, rest, err = resp.SplitReply(rest); err != nil {
					return err
				}
				record := history.Record{Call: callTime, Return: returnTime, Key: key.Index, Kind: key.Space.GetReadKind(), Site: origin.index}
				if err := r.dataset.decodeReply(&record, element); err != nil {
					r.addWrongReply(record, element, err)
					continue
				}
				r.log.AppendRecord(record)
			}
			return nil
		})
	})
}
