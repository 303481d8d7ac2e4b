package bench

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/history"
)

const recordVersion = 5

// siteRecord is what one generator measured. Its file is its encoding in gzip, which has a checksum.
type siteRecord struct {
	parameters  []byte // runParameters in JSON
	siteName    string
	routing     string
	setupMargin time.Duration
	statistics  *siteStatistics
	metrics     metricsSummary
	faults      []FaultReport
	findings    findingLists
	operations  []history.Record // with times from the start of the load
	booking     *bookingRecord   // nil for plain commands
}

// writeRecord drains the log. It runs after every goroutine of the load has ended.
func (r *run) writeRecord(output io.Writer) error {
	parameters, err := json.Marshal(runParameters{
		r.Workload, r.Workload.Topology, r.Seed, r.StartAt.UTC(), r.Warmup, r.ShouldPreload, r.ReusedPrefix, r.HistoryLimit,
	})
	if err != nil {
		return err
	}
	record := siteRecord{parameters, r.Site, r.loadSites[0].routing, r.setupMargin, r.loadSites[0].statistics, r.metrics.metricsSummary, r.faults, r.findings.findingLists, nil, nil}
	if r.booking != nil {
		record.booking = &r.booking.results.bookingRecord
	}
	for shardIndex := range history.ShardCount {
		for _, operations := range r.log.DrainShard(shardIndex) {
			record.operations = append(record.operations, operations...)
		}
	}
	for index := range record.operations {
		record.operations[index].RoundInterval(r.loadStart)
	}
	return record.writeCompressed(output)
}

func (s *siteRecord) writeCompressed(output io.Writer) error {
	encoder := codec.NewEncoder(nil)
	serializeRecord(encoder, s)
	compressor := gzip.NewWriter(output)
	_, err := compressor.Write(encoder.GetBytes())
	return errors.Join(err, compressor.Close())
}

func decodeRecord(content []byte) (*siteRecord, error) {
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		content, err = io.ReadAll(decompressor)
	}
	if err != nil {
		return nil, fmt.Errorf("not a complete record of onetrip bench: %w", err)
	}
	record, decoder := &siteRecord{statistics: newSiteStatistics(0, 0, 0)}, codec.NewDecoder(content)
	serializeRecord(decoder, record)
	return record, decoder.Finish()
}

// addRecord adds the measurements of one generator to the run.
func (r *run) addRecord(record *siteRecord) error {
	index := slices.Index(r.Workload.Topology.Sites, record.siteName)
	if index < 0 || len(record.statistics.timeline) != len(r.sites[index].statistics.timeline) ||
		len(record.statistics.latencies) != len(r.getCategoryNames()) || (record.booking == nil) != (r.booking == nil) {
		return fmt.Errorf("site %q or its timeline of %d s does not fit the record's workload", record.siteName, len(record.statistics.timeline))
	}
	r.sites[index].statistics, r.sites[index].routing = record.statistics, record.routing
	if r.booking != nil {
		r.booking.results.addRecord(record.booking)
	}
	r.metrics.addSummary(record.metrics)
	r.faults = append(r.faults, record.faults...)
	for verdict, reasons := range record.findings.reasons {
		for _, reason := range reasons {
			r.findings.addFinding(history.Verdict(verdict), reason)
		}
		r.findings.counts[verdict] += record.findings.counts[verdict] - len(reasons)
	}
	for _, operation := range record.operations {
		if int(operation.Site) >= len(r.sites) {
			return fmt.Errorf("an operation is at site %d of %d", operation.Site, len(r.sites))
		}
		r.log.AppendRecord(operation)
	}
	return nil
}

func serializeRecord(c *codec.Coder, record *siteRecord) {
	codec.Version(c, "benchmark record", recordVersion)
	codec.Bytes(c, &record.parameters)
	codec.String(c, &record.siteName)
	codec.String(c, &record.routing)
	history.SerializeIntegers(c, &record.setupMargin)
	serializeStatistics(c, record.statistics)
	metrics := &record.metrics
	serializeFloats(c, &metrics.increase.cpuSeconds, &metrics.increase.firstWriteCount, &metrics.increase.retriedWriteCount, &metrics.increase.sentBytes,
		&metrics.increase.forwardedCount, &metrics.residentBytes)
	history.SerializeIntegers(c, &metrics.nodeCount, &metrics.measuredNodeCount)
	codec.Slice(c, &record.faults, func(c *codec.Coder, fault *FaultReport) {
		serializeFloats(c, &fault.AtSeconds)
		codec.String(c, &fault.Action)
	})
	for verdict := range record.findings.counts {
		history.SerializeIntegers(c, &record.findings.counts[verdict])
		codec.Slice(c, &record.findings.reasons[verdict], codec.String)
	}
	history.SerializeRecords(c, &record.operations)
	codec.Optional(c, &record.booking, serializeBookingRecord)
}

func serializeStatistics(c *codec.Coder, s *siteStatistics) {
	history.SerializeIntegers(c, &s.floor)
	history.SerializeIntegers(c, &s.disconnectCount, &s.dueWriteCount, &s.fastWriteCount, &s.appliedWriteCount, &s.writeArgumentBytes)
	for cause := range s.failureCounts {
		history.SerializeIntegers(c, &s.failureCounts[cause])
	}
	serializeTotals(c, &s.whole)
	serializeTotals(c, &s.measured)
	serializeDistribution(c, &s.lateness)
	codec.Slice(c, &s.latencies, serializeDistribution)
	for answer := range s.answerCounts {
		history.SerializeIntegers(c, &s.answerCounts[answer])
	}
	codec.Slice(c, &s.timeline, func(c *codec.Coder, second *secondStatistics) {
		serializeTotals(c, &second.totals)
		history.SerializeIntegers(c, &second.completionCount)
		if c.IsDecoding() {
			second.writeLatencies = sparseHistogram{}
		}
		buckets := slices.Sorted(maps.Keys(second.writeLatencies))
		codec.Slice(c, &buckets, func(c *codec.Coder, bucket *uint16) {
			count := second.writeLatencies[*bucket]
			codec.Unsigned(c, bucket)
			history.SerializeIntegers(c, &count)
			second.writeLatencies[*bucket] = count
		})
	})
}

func serializeTotals(c *codec.Coder, t *totals) {
	history.SerializeIntegers(c, &t.writeCount, &t.readCount, &t.failureCount, &t.refusalCount)
	history.SerializeIntegers(c, &t.writeLatencySum, &t.slowestWrite, &t.maxLateness)
}

// serializeDistribution serializes the count of every bucket.
func serializeDistribution(c *codec.Coder, d *distribution) {
	if c.IsDecoding() {
		*d = newDistribution()
	}
	serializeFloats(c, &d.sum, &d.maximum)
	snapshot := d.histogram.Export()
	for index := range snapshot.Counts {
		history.SerializeIntegers(c, &snapshot.Counts[index])
	}
	d.histogram = hdrhistogram.Import(snapshot)
}

func serializeFloats(c *codec.Coder, values ...*float64) {
	for _, value := range values {
		bits := math.Float64bits(*value)
		codec.Fixed(c, &bits)
		*value = math.Float64frombits(bits)
	}
}
