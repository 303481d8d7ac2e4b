package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

const (
	methodComputeDigest    rpc.Method = "compute-digest"
	methodRecordComparison rpc.Method = "record-comparison"
	methodHaltReplica      rpc.Method = "halt-replica"
	methodRecordHalts      rpc.Method = "record-halts"

	// A partition's coordinator compares rows of comparisonCost, as a scanPacer counts it, and then
	// pauses for comparisonInterval. That is about 80,000 small rows.
	comparisonInterval = 10 * time.Second
	comparisonCost     = 20 << 20
	// comparisonTimeout is that of the comparisons' Watchdog. It exceeds a call to a silent node plus comparisonInterval.
	comparisonTimeout = 3 * comparisonInterval
	// comparisonSpeed spreads the scan over about a third of a second.
	comparisonSpeed = 0.25
	// The position of a comparison lies the dial timeout plus positionMargin ahead, so that every replica receives the query in time.
	positionMargin = 200 * time.Millisecond
	// maxVerifyAttempts bounds the comparisons of a partition whose epoch ends before that position.
	maxVerifyAttempts = 5
)

// comparator compares the digests of replicas, on request and in the background.
type comparator struct {
	node                    *node
	scanLimiter             *rate.Limiter
	comparisons, mismatches prometheus.Counter
	lastComparisonTime      prometheus.Gauge
}

// comparisonRecord goes to every replica, so that any can report the status or continue as coordinator.
type comparisonRecord struct {
	Partition placement.PartitionID  `json:"partition"`
	Status    admin.ComparisonStatus `json:"status"`
	NextKey   []byte                 `json:"next_key,omitempty"`
	// HasPassMismatch is set once the pass that reached NextKey has found a difference.
	HasPassMismatch bool `json:"has_pass_mismatch,omitempty"`
}

// haltRecord goes to the replicas that answered a comparison.
type haltRecord struct {
	Partition placement.PartitionID `json:"partition"`
	Sites     []string              `json:"sites,omitempty"`
}

// digestQuery asks for the digest of the rows that start at From, up to MaxCost unless that is zero.
type digestQuery struct {
	Partition placement.PartitionID `json:"partition"`
	Position  order.Position        `json:"position"`
	From      []byte                `json:"from,omitempty"`
	MaxCost   int                   `json:"max_cost,omitempty"`
	Speed     float64               `json:"speed"`
}

type digestAnswer struct {
	admin.ReplicaDigest
	NextKey  []byte `json:"next_key,omitempty"`
	IsPassed bool   `json:"is_passed,omitempty"`
}

// hasPassedPosition reports whether a replica was beyond the query's position, as after the end of its epoch.
func hasPassedPosition(answers []digestAnswer) bool {
	return slices.ContainsFunc(answers, func(answer digestAnswer) bool { return answer.IsPassed })
}

func (n *node) setUpComparison(scanLimiter *rate.Limiter) {
	factory := promauto.With(n.metrics)
	c := &comparator{
		node:        n,
		scanLimiter: scanLimiter,
		comparisons: factory.NewCounter(prometheus.CounterOpts{Name: "onetrip_digest_comparisons_total",
			Help: "Background comparisons that this node coordinated and a majority of replicas answered."}),
		mismatches: factory.NewCounter(prometheus.CounterOpts{Name: "onetrip_digest_mismatches_total",
			Help: "Background comparisons that this node coordinated and in which replicas differed."}),
		lastComparisonTime: factory.NewGauge(prometheus.GaugeOpts{Name: "onetrip_digest_last_comparison_timestamp_seconds",
			Help: "Time of the last background comparison of a partition on this node, or 0."}),
	}
	rpc.AddStreamMethod(n.calls, methodComputeDigest, c.sendDigest)
	rpc.AddMethod(n.calls, methodRecordComparison, func(_ context.Context, record comparisonRecord) (struct{}, error) {
		n.comparisons.Store(record.Partition, record)
		c.lastComparisonTime.Set(float64(record.Status.LastComparisonTime.Unix()))
		return struct{}{}, nil
	})
	rpc.AddMethod(n.calls, methodHaltReplica, func(ctx context.Context, id placement.PartitionID) (struct{}, error) {
		local, err := n.views.FindLocalPartition(id)
		if err == nil {
			err = errors.Join(local.HaltForWrongRows(ctx), n.storage.MarkWrongRows(id))
		}
		return struct{}{}, err
	})
	rpc.AddMethod(n.calls, methodRecordHalts, func(_ context.Context, record haltRecord) (struct{}, error) {
		n.haltedSites.Store(record.Partition, record.Sites)
		return struct{}{}, nil
	})
	n.addTask(c.runComparisons)
}

// getComparisonStatus returns the state of the background comparison of a partition on this node.
// A replica that serves also lists the halted ones as differing. Any other reports its own cause.
func (n *node) getComparisonStatus(id placement.PartitionID) admin.ComparisonStatus {
	status, local := n.getComparisonRecord(id).Status, n.views.GetPartitions()[id]
	if halted, exists := n.haltedSites.Load(id); exists && local != nil && local.IsServing() {
		status.DifferingSites = slices.Compact(slices.Sorted(slices.Values(slices.Concat(status.DifferingSites, halted.([]string)))))
	}
	return status
}

func (n *node) getComparisonRecord(id placement.PartitionID) comparisonRecord {
	stored, _ := n.comparisons.LoadOrStore(id, comparisonRecord{Partition: id})
	return stored.(comparisonRecord)
}

// sendDigest answers with JSON. During a long scan it sends white space, which keeps the stream open.
func (c *comparator) sendDigest(ctx context.Context, query digestQuery, stream io.ReadWriter) error {
	var answer digestAnswer
	local, err := c.node.views.FindLocalPartition(query.Partition)
	waitContext, cancel := context.WithTimeout(ctx, rpc.CallTimeout)
	defer cancel()
	if err == nil && local.GetStatus().IsHalted { // It takes no data, so it would never reach the position.
		err = view.ErrNotServing
	}
	if err == nil && query.MaxCost == 0 {
		err = local.EvictCachedRows(waitContext)
	}
	if err == nil {
		pacer := scanPacer{limiter: c.scanLimiter, speed: query.Speed, sendKeepAlive: func() error { _, err := fmt.Fprintln(stream); return err }}
		err = local.UseSnapshot(waitContext, query.Position, func(snapshot *statemachine.Snapshot) (err error) {
			cost := 0
			digest, nextKey := snapshot.ComputeRangeDigest(query.From, func(size int) bool {
				cost, err = cost+size+scanRowCost, pacer.chargeRow(ctx, size)
				return err == nil && (query.MaxCost == 0 || cost <= query.MaxCost)
			})
			answer.Digest, answer.KeyCount, answer.NextKey = fmt.Sprintf("%016x", digest), snapshot.GetKeyCount(), nextKey
			return err
		})
	}
	if err != nil {
		answer = digestAnswer{ReplicaDigest: admin.ReplicaDigest{Error: err.Error()}, IsPassed: errors.Is(err, statemachine.ErrPositionPassed)}
		if local != nil && local.GetStatus().IsHalted {
			answer.IsHalted, answer.Error = true, local.DescribeRefusal(local.GetStatus())
		}
	}
	return json.NewEncoder(stream).Encode(answer)
}

// idleTimeoutReader applies transport.StreamIdleTimeout, which a stream from this node to itself would lack.
// The scan behind it may block on the disk.
type idleTimeoutReader struct {
	connection     net.Conn
	recordProgress func()
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	defer r.recordProgress()
	if err := r.connection.SetReadDeadline(time.Now().Add(transport.StreamIdleTimeout)); err != nil {
		return 0, err
	}
	return r.connection.Read(buffer)
}

// requestDigest returns the answer of one replica, or one whose Error is the cause of the failure.
func (n *node) requestDigest(ctx context.Context, target config.NodeID, query digestQuery) (answer digestAnswer) {
	connection, err := n.calls.OpenStream(ctx, target, methodComputeDigest, query)
	if err == nil {
		if err = json.NewDecoder(idleTimeoutReader{connection, partition.GetProgressCallback(ctx)}).Decode(&answer); errors.Is(err, os.ErrDeadlineExceeded) {
			err = fmt.Errorf("node %s sent nothing for %v", n.views.GetCluster().Nodes[target].Name, transport.StreamIdleTimeout)
		}
	}
	if err != nil {
		answer.Error = err.Error()
	}
	return answer
}

// queryDigests sends query to every replica, for a position shortly after now. The answers are by site.
// It halts the replicas whose rows may be wrong, and tells the others. The next comparison repeats a call that fails.
func (n *node) queryDigests(ctx context.Context, query digestQuery, now order.Position) (admin.PartitionDigests, []digestAnswer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sites := n.views.GetCluster().Sites
	query.Position = order.Position{Epoch: now.Epoch, Timestamp: now.Timestamp.Add(n.calls.GetDialTimeout() + positionMargin)}
	answers := make([]digestAnswer, len(sites))
	targets := n.views.GetPlacement().GetReplicaNodes(query.Partition)
	copy(answers, rpc.MapConcurrently(targets, rpc.MaxConcurrentNodes, func(target config.NodeID) digestAnswer {
		return n.requestDigest(ctx, target, query)
	}))
	digests := admin.PartitionDigests{ID: int(query.Partition), Position: query.Position}
	for site, answer := range answers {
		if answer.Site = sites[site].Name; answer.Digest == "" && answer.Error == "" {
			answer.Error = "the partition was retired"
		}
		digests.Replicas = append(digests.Replicas, answer.ReplicaDigest)
	}
	var suspects, responders []config.NodeID
	halts, suspectSites := haltRecord{Partition: query.Partition}, digests.FindSuspects()
	for site, replica := range digests.Replicas {
		isSuspect := slices.Contains(suspectSites, site)
		if isSuspect {
			suspects = append(suspects, targets[site])
		}
		if isSuspect || replica.IsHalted {
			halts.Sites = append(halts.Sites, replica.Site)
		}
		if replica.Digest != "" || replica.IsHalted {
			responders = append(responders, targets[site])
		}
	}
	rpc.CallNodes[struct{}](context.WithoutCancel(ctx), n.calls, suspects, methodHaltReplica, query.Partition)
	rpc.CallNodes[struct{}](ctx, n.calls, responders, methodRecordHalts, halts)
	return digests, answers
}

// Verify compares all rows of each partition's replicas at one position. It omits a partition whose deletion prevented that.
func (n *node) Verify(ctx context.Context) admin.Verification {
	ids := n.views.GetPlacement().GetPartitionIDs()
	results := rpc.MapConcurrently(ids, rpc.MaxConcurrentPartitions, func(id placement.PartitionID) admin.PartitionDigests {
		return n.verifyPartition(ctx, id)
	})
	return admin.Verification{Partitions: slices.DeleteFunc(results, func(digests admin.PartitionDigests) bool {
		_, differingSites, hasMajority := digests.CompareReplicas()
		return len(differingSites) == 0 && !hasMajority && n.agreement.IsPartitionDeleted(ctx, placement.PartitionID(digests.ID))
	})}
}

func (n *node) verifyPartition(ctx context.Context, id placement.PartitionID) admin.PartitionDigests {
	for attempt := 1; ; attempt++ {
		status := n.reporter.GetPartitionStatus(ctx, id)
		digests, answers := n.queryDigests(ctx, digestQuery{Partition: id, Speed: 1}, order.Position{Epoch: status.Epoch, Timestamp: status.ProtocolTime})
		if attempt == maxVerifyAttempts || !hasPassedPosition(answers) {
			return digests
		}
	}
}

// runComparisons compares the next rows of each partition that this node coordinates, until ctx ends.
func (c *comparator) runComparisons(ctx context.Context) {
	watchdogs := map[*partition.Partition]*partition.Watchdog{}
	// The random delay keeps nodes that start together from scanning together.
	for delay := comparisonInterval/2 + rand.N(comparisonInterval); timer.SleepFor(ctx, delay) == nil; delay = comparisonInterval {
		var comparisons sync.WaitGroup
		previous := watchdogs
		watchdogs = map[*partition.Partition]*partition.Watchdog{}
		for id, local := range c.node.views.GetPartitions() {
			watchdog := previous[local]
			if watchdog == nil {
				watchdog = local.StartWatchdog("comparison", comparisonTimeout) // It ends with the replica.
			}
			watchdogs[local] = watchdog
			if status := local.GetStatus(); status.IsCoordinator {
				comparisons.Go(func() { c.compareNextRows(ctx, c.node.getComparisonRecord(id), status.Configuration.Epoch, watchdog) })
			}
		}
		comparisons.Wait()
	}
}

func (c *comparator) compareNextRows(ctx context.Context, record comparisonRecord, epoch order.Epoch, watchdog *partition.Watchdog) {
	query := digestQuery{Partition: record.Partition, From: record.NextKey, MaxCost: comparisonCost, Speed: comparisonSpeed}
	digests, answers := c.node.queryDigests(partition.WithProgressCallback(ctx, watchdog.RecordProgress), query, order.Position{Epoch: epoch, Timestamp: c.node.monitor.Now()})
	commonIndex, differingSites, hasMajority := digests.CompareReplicas()
	// The end of the epoch is no failure of the coordinator: each slot migration causes several.
	watchdog.RecordAttempt(hasMajority || hasPassedPosition(answers))
	if len(differingSites) == 0 && !hasMajority {
		return // The same rows are compared next time.
	}
	c.comparisons.Inc()
	if len(differingSites) > 0 {
		c.mismatches.Inc()
		c.node.logger.Error("replica digests differ", "partition", record.Partition, "differing_sites", differingSites, "position", digests.Position)
		record.HasPassMismatch, record.Status.DifferingSites = true, differingSites
	}
	record.NextKey, record.Status.LastComparisonTime = answers[commonIndex].NextKey, time.Now()
	if record.NextKey == nil {
		if !record.HasPassMismatch {
			record.Status.DifferingSites = nil
		}
		record.HasPassMismatch, record.Status.LastPassTime = false, record.Status.LastComparisonTime
	}
	// The next record replaces a lost one.
	rpc.CallNodes[struct{}](ctx, c.node.calls, c.node.views.ListReplicaNodes(record.Partition), methodRecordComparison, record)
}
