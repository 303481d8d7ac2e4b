package bench

import (
	"cmp"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// BenchmarkMergeFullRate merges the simulated records of ten minutes of the full on-sale, and reports their size.
func BenchmarkMergeFullRate(b *testing.B) {
	load, err := workload.Load("../../../workloads/onsale.json")
	if err != nil {
		b.Fatal(err)
	}
	load.DurationSeconds = 600
	var paths []string
	var size int64
	for _, r := range simulateGenerators(b, load) {
		file, err := os.Create(filepath.Join(b.TempDir(), r.Site))
		if err == nil {
			err = r.writeRecord(file)
		}
		if err != nil {
			b.Fatal(err)
		}
		fileSize, _ := file.Seek(0, io.SeekCurrent)
		paths, size = append(paths, file.Name()), size+fileSize
		_ = file.Close()
	}
	for b.Loop() {
		report, err := Merge(b.Context(), paths, DefaultClockUncertainty, io.Discard)
		if err != nil || report.Checks.Verdict == history.VerdictFailed {
			b.Fatalf("got %+v and error %v", report, err)
		}
		b.Logf("%+v", *report.Checks)
	}
	b.ReportMetric(float64(size)/(1<<20), "MiB")
}

// simulateGenerators executes the operations on sampled keys against a map, in simulated time. Each takes
// about 1.05 floors, and takes effect at a random instant of that interval.
func simulateGenerators(b *testing.B, load *workload.Workload) (runs []*run) {
	type simulatedOperation struct {
		workload.Operation
		origin          knowledge.Site
		latency, effect time.Duration
	}
	var operations []simulatedOperation
	random, startAt := rand.New(rand.NewPCG(1, 1)), time.Now()
	for index, name := range load.Topology.Sites {
		r, origin := newRun(Options{Workload: load, Site: name, StartAt: startAt, HistoryLimit: DefaultHistoryLimit}), knowledge.Site(index)
		r.dataset.generatorIndex, r.dataset.generatorCount, r.loadSites = uint32(index), uint32(len(r.sites)), r.sites[index:index+1]
		runs = append(runs, r)
		generator := workload.NewGenerator(load, origin, 1)
		for operation, hasNext := generator.GenerateOperation(); hasNext; operation, hasNext = generator.GenerateOperation() {
			if r.sample.hasKey(history.Key{Space: operation.Kind.GetSpace(), Index: operation.Key}) {
				latency := time.Duration(float64(load.Topology.GetFloor(origin)) * (1.02 + 0.03*random.ExpFloat64()))
				operations = append(operations, simulatedOperation{operation, origin, latency, operation.Due + time.Duration(random.Int64N(int64(latency)))})
			}
		}
	}
	slices.SortFunc(operations, func(a, b simulatedOperation) int { return cmp.Compare(a.effect, b.effect) })
	cluster := &fakeCluster{values: map[string]string{}}
	for index := range workload.KeyIndex(load.Hot.KeyCount) {
		cluster.values[string(runs[0].dataset.appendKey(nil, history.Key{Space: workload.SpaceStock, Index: index}))] = "5000"
	}
	executeOperation := func(r *run, operation simulatedOperation) {
		record, encoder := r.dataset.newRecord(operation.Operation, random), commandEncoder{dataset: r.dataset}
		record.Site, record.Call, record.Return = operation.origin, operation.Due, operation.Due+operation.latency
		_, command := encoder.encodeCommand(&record)
		parsed, _ := resp.ParseReply(command) // A request is an array of bulk strings.
		var arguments []string
		for _, element := range parsed.Elements {
			arguments = append(arguments, string(element.Text))
		}
		if err := r.dataset.decodeReply(&record, []byte(cluster.executeLocked(arguments))); err != nil {
			b.Fatal(err)
		}
		r.dataset.recordValue(&record)
		r.log.AppendRecord(record)
		r.loadSites[0].statistics.addMeasurement(measurement{kind: record.Kind, due: min(record.Call, load.GetDuration()), latency: operation.latency})
	}
	for _, operation := range operations {
		executeOperation(runs[operation.origin], operation)
	}
	for index, r := range runs {
		for _, key := range r.log.ListWrittenKeys() {
			read := workload.Operation{Due: load.GetDuration() + finalReadDelay + time.Duration(random.Int64N(int64(2*time.Second))), Key: key.Index, Kind: key.Space.GetReadKind()}
			for offset := range 2 {
				latency := time.Duration(float64(150*time.Millisecond) * (1 + 0.1*random.ExpFloat64()))
				executeOperation(r, simulatedOperation{Operation: read, origin: knowledge.Site((index + offset) % len(runs)), latency: latency})
				read.Due += latency
			}
		}
	}
	return runs
}
