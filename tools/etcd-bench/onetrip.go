package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"path/filepath"
	"time"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// historyLimit keeps the final reads of each case short.
const historyLimit = 50_000

var latencyNames = map[workload.Class]string{
	workload.ClassColdWrite: "cold_writes", workload.ClassColdRead: "cold_reads", workload.ClassHotWrite: "granted_hot_writes",
}

// onetripCluster is a local Onetrip cluster, measured as by `onetrip bench`.
type onetripCluster struct {
	*localcluster.Cluster
}

func startOnetrip(ctx context.Context, o options) (system, error) {
	executable, err := filepath.Abs(o.onetripPath)
	if err != nil {
		return nil, err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		DataDirectory: filepath.Join(o.dataDirectory, "onetrip"), Executable: executable, Topology: o.topology,
		NodesPerSite: o.nodesPerSite, PartitionCount: o.partitionCount, BasePort: o.basePort + portsPerMember*len(o.topology.Sites),
	})
	return onetripCluster{cluster}, err
}

func (c onetripCluster) getName() string    { return "onetrip" }
func (c onetripCluster) stopCluster() error { return c.Stop() }

func (c onetripCluster) describeSetup() string {
	return fmt.Sprintf("onetrip: %d nodes, scheme auto", len(c.GetFile().Nodes))
}

func (c onetripCluster) measureLoad(ctx context.Context, load *workload.Workload, class workload.Class, seed uint64) (measurement, error) {
	report, err := bench.Run(ctx, bench.Options{
		Cluster: c.GetFile(), Workload: load, Progress: io.Discard, Seed: seed, Warmup: warmup, HistoryLimit: historyLimit,
		MaxConnections: bench.DefaultMaxConnections, ReplyTimeout: bench.DefaultReplyTimeout, RecoveryTimeout: bench.DefaultRecoveryTimeout,
	})
	if err != nil {
		return measurement{}, err
	}
	switch report.Checks.Verdict {
	case history.VerdictFailed:
		return measurement{}, fmt.Errorf("wrong answer: %s", report.Checks.Violations[0])
	case history.VerdictInconclusive:
		log.Printf("onetrip: a check was inconclusive: %s", report.Checks.Inconclusive[0])
	}
	name := latencyNames[class]
	result := measurement{latency: report.Overall.Latency[name]}
	for _, site := range report.Sites {
		result.siteCounts = append(result.siteCounts, site.Latency[name].Count)
	}
	var failureCount int64
	measured := report.Timeline[warmup/time.Second:]
	for _, second := range measured {
		result.goodput += float64(second.Goodput) / float64(len(measured))
		failureCount += second.FailureCount
	}
	result.unansweredShare = float64(failureCount) / float64(max(failureCount+result.latency.Count, 1))
	if report.Cluster != nil {
		result.cpuSecondsPerThousand = report.Cluster.CPUSecondsPerThousandWrites
	}
	return result, nil
}
