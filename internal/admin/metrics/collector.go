package metrics

import (
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/admin/report"
	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/frontend/server"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/storage/wal"
)

// The upper bounds of the histograms' buckets. Each has at most six significant bits, so it is a
// bound of a telemetry.Histogram too.
var (
	latencyBoundsInMilliseconds = []float64{1, 2, 5, 10, 20, 40, 60, 80, 100, 120, 140, 160, 200, 240, 320, 400, 640, 960, 1600, 2560}
	syncBoundsInMilliseconds    = []float64{0.125, 0.25, 0.5, 1, 2, 5, 10, 20, 50, 100, 200, 400, 960}
	phaseBoundsInMilliseconds   = []float64{1, 2, 5, 10, 20, 40, 80, 160, 320, 640, 1280}
	floorBounds                 = []float64{0.5, 1, 1.03125, 1.0625, 1.125, 1.25, 1.5, 2, 3, 4, 8}
)

// Collector reads a node's state at each scrape.
type Collector struct {
	GetView func() report.View
	// GetMachine returns nil for a replica that no longer runs.
	GetMachine func(placement.PartitionID) *statemachine.Machine
	Reporter   *report.Reporter
	Totals     *telemetry.Totals
	Server     *server.Server
	Router     *router.Router
	PubSub     *pubsub.Hub
	Monitor    *clock.Monitor
	// GetClockDoubt is that of report.Node.
	GetClockDoubt func() string
	// GetLog returns the log, which opens after the Collector is registered.
	GetLog        func() *wal.Log
	DataDirectory string
	FileSystem    vfs.FS
	Logger        *slog.Logger
}

// Describe describes no metrics in advance, because some exist only once they are measured.
func (*Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *Collector) Collect(output chan<- prometheus.Metric) {
	v := c.GetView()
	s := scrape{output, v.Cluster.Nodes[v.Self].Site}
	s.addGauge("onetrip_info", "The identity of this node.", 1, "cluster", v.Cluster.Name, "node", v.Cluster.Nodes[v.Self].Name, "version", version.Current.Release, "commit", version.Current.Commit)
	s.addGauge("onetrip_cluster_version", "The cluster version at which this node runs, or 0 without a membership.", float64(version.Current.ConvertVersion(v.Membership.GetClusterVersion())))
	s.addGauge("onetrip_max_cluster_version", "The highest cluster version that this node's binary supports.", float64(version.Current.Max))
	s.addGauge("onetrip_ready", "1 while /readyz succeeds.", convertBool(c.Reporter.CheckReadiness() == nil))
	s.addGauge("onetrip_sites", "Sites of the cluster.", float64(len(v.Cluster.Sites)))
	s.addGauge("onetrip_cluster_partitions", "Bootstrapped partitions of the cluster.", float64(countBootstrappedPartitions(v.Membership)))
	collectHealth(s, c.Reporter.AssessLocalPartitions())
	c.collectOperations(s)
	c.collectReplicas(s, v)
	c.collectNetwork(s, v)
	c.collectStorage(s, v)
}

func countBootstrappedPartitions(current *membership.Membership) (count int) {
	for _, assignment := range current.Partitions {
		if assignment.State != membership.StateBootstrap {
			count++
		}
	}
	return count
}

func (c *Collector) collectOperations(s scrape) {
	counts := c.Totals.GetCounts()
	for class := range telemetry.ClassCount {
		s.addHistogram("onetrip_latency_seconds", "Time from the arrival of an operation at a replica of this node to its answer.",
			&counts.Milliseconds[class], latencyBoundsInMilliseconds, millisecondsPerSecond, "class", class.String())
		s.addHistogram("onetrip_latency_floors", "Each latency divided by the floor at that time.",
			&counts.Floors[class], floorBounds, 1, "class", class.String())
	}
	c.collectWritePhases(s, counts)
	const writesHelp = "Writes answered by this node's replicas, by whether the first proposal took effect."
	s.addCounter("onetrip_writes_total", writesHelp, counts.FirstWrites, "attempts", "first")
	s.addCounter("onetrip_writes_total", writesHelp, counts.RetriedWrites, "attempts", "retried")
	s.addCounter("onetrip_one_trip_writes_total", "Writes that took effect as their first proposal, in under 1.5 floors.", counts.OneTripWrites)
	s.addCounter("onetrip_stale_reads_total", "STALEGET operations at this node's replicas.", counts.StaleReads)
	for index, code := range server.RefusalCodes {
		s.addCounter("onetrip_errors_total", "Availability errors that this node sent to its clients.",
			c.Server.Refusals[index].Load(), "error", strings.ToLower(code))
	}
	const forwardedHelp = "Operations of this node's clients that it sent to another node, by that node's site."
	forwarded := c.Router.GetForwardCounts()
	s.addCounter("onetrip_forwarded_operations_total", forwardedHelp, forwarded.OwnSite, "destination", "own_site")
	s.addCounter("onetrip_forwarded_operations_total", forwardedHelp, forwarded.OtherSite, "destination", "other_site")
	for cause, count := range c.Router.GetRefusalCounts() {
		s.addCounter("onetrip_routing_refusals_total", "Operations that this node refused for load without a replica's reply.", count, "cause", flowcontrol.Cause(cause).String())
	}
	collectCommands(s, &c.Server.Statistics)
	s.addGauge("onetrip_client_connections", "Open client connections.", float64(c.Server.GetConnectionCount()))
	s.addGauge("onetrip_client_connection_limit", "Client connections from which further ones are refused.", float64(c.Server.GetConnectionLimit()))
	subscriptions := c.PubSub.GetStatistics()
	s.addGauge("onetrip_subscribers", "Connections with a subscription.", float64(subscriptions.SubscriberCount))
	s.addCounter("onetrip_subscriber_messages_total", "Messages and notifications, once for each matching subscription.", subscriptions.DeliveredCount)
	const disconnectionsHelp = "Subscribers that were disconnected for unread output, or for a gap in a feed."
	s.addCounter("onetrip_subscriber_disconnections_total", disconnectionsHelp, c.Server.SlowSubscriberCount.Load(), "cause", "slow")
	s.addCounter("onetrip_subscriber_disconnections_total", disconnectionsHelp, subscriptions.GapCount, "cause", "gap")
}

func (c *Collector) collectWritePhases(s scrape, counts *telemetry.Counts) {
	addPhase := func(name string, histogram *telemetry.Histogram) {
		s.addHistogram("onetrip_write_phase_seconds", "Time of an executed write in each phase.", histogram, phaseBoundsInMilliseconds, millisecondsPerSecond, "phase", name)
	}
	for phase := range telemetry.WritePhaseCount {
		addPhase(phase.String(), &counts.WritePhases[phase])
	}
	addPhase("node", c.Server.WritePhases.Node.TakeSnapshot())
	addPhase("reply_order", c.Server.WritePhases.ReplyOrder.TakeSnapshot())
}

// collectReplicas reports sums over the node's replicas, or the worst value of any.
func (c *Collector) collectReplicas(s scrape, v report.View) {
	var epoch order.Epoch
	var servingCount, coordinatedCount, haltedCount, requestCount, windowSize, inFlightCost, suspendedCount, retainedBytes int
	var keyCount int64
	var floor, lag, durableLag, refundLag, linkDelay, backlogDelay, majorityDelay, admissionWait time.Duration
	siteCount := len(v.Cluster.Sites)
	connected := knowledge.NewFullSiteSet(siteCount)
	schemeCounts := map[string]int{}
	partitions := v.Partitions
	for _, local := range partitions {
		status, gauges := local.GetStatus(), local.GetGauges()
		if local.IsServing() {
			servingCount++
			if status.IsCoordinator {
				coordinatedCount++
			}
		}
		if status.IsHalted {
			haltedCount++
		}
		if configuration := status.Configuration; configuration != nil {
			schemeCounts[configuration.Scheme.Name]++
		}
		connected &= status.Connected
		epoch, floor = max(epoch, status.Stable.Epoch), max(floor, gauges.Floor)
		lag, durableLag = max(lag, gauges.KnownLag), max(durableLag, gauges.DurableLag)
		linkDelay, refundLag = max(linkDelay, gauges.LinkDelay), max(refundLag, local.GetRefundLag())
		backlogDelay, majorityDelay = max(backlogDelay, gauges.BacklogDelay), max(majorityDelay, gauges.MajorityDelay)
		admissionWait = max(admissionWait, gauges.AdmissionWait)
		windowSize, inFlightCost = windowSize+gauges.WindowSize, inFlightCost+gauges.InFlightCost
		requestCount += status.RequestCount
		suspendedCount += status.SuspendedCount
		retainedBytes += status.RetainedBytes
		keyCount += gauges.KeyCount
	}
	s.addGauge("onetrip_partitions", "Replicas on this node.", float64(len(partitions)))
	s.addGauge("onetrip_serving_partitions", "Replicas on this node that take writes.", float64(servingCount))
	s.addGauge("onetrip_coordinated_partitions", "Serving replicas on this node that coordinate their partition.", float64(coordinatedCount))
	s.addGauge("onetrip_halted_partitions", "Replicas on this node that refuse service because replicas disagree.", float64(haltedCount))
	s.addGauge("onetrip_epoch", "Highest epoch of a replica's stable position.", float64(epoch))
	s.addGauge("onetrip_lag_seconds", "Greatest age of a replica's stable position.", lag.Seconds())
	s.addGauge("onetrip_backlog_delay_seconds", "Longest wait of a replica's ready work for this node's processors.", backlogDelay.Seconds())
	s.addGauge("onetrip_majority_delay_seconds", "Highest backlog delay of the fastest majority of a partition's replicas.", majorityDelay.Seconds())
	s.addGauge("onetrip_admission_wait_seconds", "Longest wait for admission of an operation that started in the last 100 ms.", admissionWait.Seconds())
	s.addGauge("onetrip_window_units", "Sum of the replicas' limits on their clients' cost in flight.", float64(windowSize))
	s.addGauge("onetrip_in_flight_units", "Cost of the operations that this node's replicas have started and not answered.", float64(inFlightCost))
	s.addGauge("onetrip_durable_lag_seconds", "Greatest age of the position up to which a replica's store is durable.", durableLag.Seconds())
	s.addGauge("onetrip_refund_lag_seconds", "Time since the earliest deadline whose refund is outstanding, in the partitions that this node sweeps.", refundLag.Seconds())
	s.addGauge("onetrip_link_delay_seconds", "Greatest wait of proposals for the links to or from a replica's second slowest peer.", linkDelay.Seconds())
	s.addGauge("onetrip_pending_requests", "Requests that are not finished.", float64(requestCount))
	s.addGauge("onetrip_suspended_proposals", "Proposals that wait for another partition, and whose keys are refused meanwhile.", float64(suspendedCount))
	s.addGauge("onetrip_retained_bytes", "Memory of the retained proposals and vote logs.", float64(retainedBytes))
	s.addGauge("onetrip_keys", "Keys in this node's replicas.", float64(keyCount))
	if floor > 0 {
		s.addGauge("onetrip_floor_seconds", "Round trip to the farthest member of the nearest live majority.", floor.Seconds())
	}
	for name, count := range schemeCounts {
		s.addGauge("onetrip_scheme_partitions", "Replicas on this node, by the scheme of their latest epoch.", float64(count), "scheme", name)
	}
	for site := range knowledge.NewFullSiteSet(siteCount).Without(v.Cluster.GetSite(v.Self)).All() {
		s.addGauge("onetrip_link_up", "1 while every replica of this node hears from its peer at a site.",
			convertBool(connected.Has(site)), "peer_site", v.Cluster.Sites[site].Name)
	}
}

func (c *Collector) collectNetwork(s scrape, v report.View) {
	roundTrips, jitter := c.Monitor.GetCurrentRoundTrips()
	own := v.Cluster.GetSite(v.Self)
	for site, roundTrip := range roundTrips[own] {
		if name := v.Cluster.Sites[site].Name; roundTrip > 0 {
			s.addGauge("onetrip_link_round_trip_seconds", "Median round trip to a site.", roundTrip.Seconds(), "peer_site", name)
			s.addGauge("onetrip_link_jitter_seconds", "How much longer a slow round trip to a site takes.", jitter[own][site].Seconds(), "peer_site", name)
		}
	}
	s.addGauge("onetrip_clock_doubted", "1 while this node has max_clock_error, but does not trust its wall clock for local reads.", convertBool(c.GetClockDoubt() != ""))
	if c.Monitor.IsSynchronized() {
		s.addGauge("onetrip_clock_offset_seconds", "How far this node's wall clock is ahead of the cluster's time, or behind it if negative.", c.Monitor.GetWallClockError().Seconds())
		s.addGauge("onetrip_clock_pending_step_seconds", "How far most wall clocks have stepped ahead, or back if negative, without accept-time.", c.Monitor.GetPendingStep().Seconds())
	}
}

func (c *Collector) collectStorage(s scrape, v report.View) {
	syncTimes := c.GetLog().GetSyncTimes()
	s.addHistogram("onetrip_fsync_seconds", "Time to write and sync one group of log records.", &syncTimes, syncBoundsInMilliseconds, millisecondsPerSecond)
	s.addGauge("onetrip_wal_bytes", "Size of the write-ahead log.", float64(c.GetLog().GetSize()))
	s.addGauge("onetrip_data_is_copy", "1 while the data comes from a copy that has not caught up, which trust-disk refuses.", convertBool(c.GetLog().IsCopy()))
	s.addGauge("onetrip_data_bytes", "Size of the files in the data directory.", float64(sumFileSizes(c.DataDirectory)))
	var tableBytes, tableLimitBytes int64
	for id := range v.Partitions {
		if hosted := c.GetMachine(id); hosted != nil {
			statistics := hosted.GetStoreStatistics()
			tableBytes += statistics.MemoryBytes
			tableLimitBytes += statistics.MemoryLimitBytes
		}
	}
	s.addGauge("onetrip_cached_rows_bytes", "Memory of the rows that are read without the disk.", float64(tableBytes))
	s.addGauge("onetrip_cached_rows_limit_bytes", "The share of cache_bytes for those rows. Eviction starts at about 95% of it.", float64(tableLimitBytes))
	usage, err := c.FileSystem.GetDiskUsage(c.DataDirectory)
	if err != nil {
		c.Logger.Warn("reading the disk usage failed", "error", err)
		return
	}
	s.addGauge("onetrip_disk_size_bytes", "Size of the data directory's file system.", float64(usage.TotalBytes))
	s.addGauge("onetrip_disk_available_bytes", "Space that the node can still use on that file system.", float64(usage.AvailBytes))
}

// sumFileSizes skips the files that it cannot read, since compactions delete files at any time.
func sumFileSizes(directory string) (totalBytes int64) {
	// The trailing separator makes the walk follow a directory that is a symbolic link.
	_ = filepath.WalkDir(directory+string(filepath.Separator), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				totalBytes += info.Size()
			}
		}
		return nil
	})
	return totalBytes
}
