package sim

import (
	"fmt"
	"math"
	"reflect"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// startTimestamp is the protocol clock of a site without skew at simulated time zero.
const startTimestamp = order.Timestamp(1_800_000_000 * time.Second)

// Node is the driver, disk and clock of one site's replica. Its fields may be changed at any time.
type Node struct {
	// A log sync takes SyncLatency and a uniform extra of up to SyncJitter.
	SyncLatency, SyncJitter time.Duration
	// TransferLatency is the time of a store flush, and of a snapshot transfer apart from its links.
	TransferLatency time.Duration
	// ClockSkew is added to the protocol clock, which is unsynchronized for ClockDelay after Start.
	ClockSkew, ClockDelay time.Duration
	// IsStoreStalled stops execution.
	IsStoreStalled bool

	cluster *Cluster
	site    knowledge.Site
	disk    disk
	image   *disk
	proof   replica.DiskProof
	// acknowledgements, like proof, survive a crash but not PowerOff.
	acknowledgements acknowledgementStore
	// rejoinEpoch is the first epoch that has named the node since its last reboot, or math.MaxUint64 if none has.
	rejoinEpoch order.Epoch
	diskLoss    *diskLoss
	runNumber   int
	wallClock   wallClock
	incarnation replica.IncarnationID // at the last flush
	process
}

// process is the state of a Node that a crash discards.
type process struct {
	replica            *replica.Replica
	machine            *machine
	startedAt          time.Duration
	deadline           time.Duration // of the replica's timer
	syncing            *flush
	isFetchingSnapshot bool
	hasBatch           bool
	collector          replica.Collector
	operations         []*Operation // submitted, from the first unanswered one

	isPaused     bool
	queuedInputs []func()

	tracedStatus         string
	checkedConfiguration *replica.Configuration
}

// acknowledgementStore implements replica.AcknowledgementStore.
type acknowledgementStore struct {
	incarnation replica.IncarnationID
	stored      replica.Acknowledgements
}

func (s *acknowledgementStore) LoadAcknowledgements(incarnation replica.IncarnationID) replica.Acknowledgements {
	if incarnation != s.incarnation {
		return replica.Acknowledgements{}
	}
	return s.stored
}

func (s *acknowledgementStore) StoreAcknowledgements(incarnation replica.IncarnationID, acknowledgements replica.Acknowledgements) {
	s.incarnation, s.stored = incarnation, acknowledgements
}

// flush is an Output whose record is being synced.
type flush struct {
	output             *replica.Output
	truncationPosition order.Position
}

// IsRunning reports whether the node has started and not crashed since. It may be paused.
func (n *Node) IsRunning() bool { return n.replica != nil }

// GetStatus returns the replica's status, or the zero Status if the node is not running.
func (n *Node) GetStatus() replica.Status {
	if !n.IsRunning() {
		return replica.Status{}
	}
	return n.replica.GetStatus()
}

// Start starts a replica from the node's disk, unless one is running.
func (n *Node) Start() {
	if n.IsRunning() {
		return
	}
	defer n.recoverPanic()
	c := n.cluster
	c.recordEvent("Starts", n.site)
	c.resetConnections(n.site)
	n.runNumber++
	n.process = process{machine: newMachine(n, n.disk.store), startedAt: c.now, deadline: c.now}
	options := replica.Options{
		Site: n.site, SiteCount: len(c.nodes), Machine: n.machine, Limits: c.options.Limits, DiskProof: n.proof, Acknowledgements: &n.acknowledgements,
		Random:        func() uint64 { return c.random.Uint64() | 1 },
		GetSendBudget: func(to knowledge.Site) int { return c.GetLink(n.site, to).getSendBudget(c.now) },
		HasSlowMessage: func(from knowledge.Site, period time.Duration) bool {
			return c.GetLink(from, n.site).hasSlowMessage(c.now, period)
		},
	}
	options.MaxClockError, options.Partition, options.SendExchange = n.getMaxClockError(), c.partition, n.sendExchange
	if c.options.PausesSteps {
		options.ReadMonotonic = func() time.Duration { return c.drawDuration(time.Second) }
		options.StartBatch = n.startBatch
	}
	var err error
	if n.replica, err = replica.New(options, n.getClock(), n.disk.store.Checkpoint, n.disk.records); err != nil {
		c.failf("site %d cannot start: %w", n.site, err)
		return
	}
	n.replica.ExecuteLog(n.getClock())
}

// Crash stops the replica and discards its unanswered requests. With keepsUnsynced, the record that
// is being synced and the last checkpoint reach the disk all the same.
func (n *Node) Crash(keepsUnsynced bool) {
	n.crashPartially(keepsUnsynced, keepsUnsynced)
}

func (n *Node) crashPartially(keepsRecord, keepsCheckpoint bool) {
	if !n.IsRunning() {
		return
	}
	c := n.cluster
	c.recordEvent("Crashes", n.site)
	switch {
	case n.syncing != nil && keepsRecord:
		c.recordEvent("KeptUnsyncedRecords", n.site)
		n.disk.appendRecord(n.syncing)
	case n.syncing != nil:
		c.recordEvent("LostUnsyncedRecords", n.site)
	}
	if keepsCheckpoint {
		n.disk.store = n.machine.checkpoint
	}
	c.counts.addReplicaCounters(n.replica.GetStatus().Counters)
	n.process = process{}
}

// PowerOff is a Crash that also discards the proof that the disk is intact.
func (n *Node) PowerOff() {
	n.Crash(false)
	n.cluster.recordEvent("PowerOffs", n.site)
	n.proof, n.acknowledgements, n.rejoinEpoch = replica.DiskProof{}, acknowledgementStore{}, math.MaxUint64
	if n.diskLoss != nil && n.diskLoss.isRollback {
		n.cluster.recordEvent("HiddenRollbacks", n.site)
		n.diskLoss.isHidden = true
	}
}

// TrustDisk makes the operator's statement that the node's disk was not rolled back.
func (n *Node) TrustDisk() {
	n.cluster.recordEvent("TrustedDisks", n.site)
	n.deliverInput(func() { n.replica.TrustDisk() })
}

// RewriteLog makes the replica store its retained data again.
func (n *Node) RewriteLog() {
	n.cluster.recordEvent("LogRewrites", n.site)
	n.deliverInput(func() { n.replica.RewriteLog() })
}

// Pause stops the replica from taking inputs, which are queued until Resume.
func (n *Node) Pause() {
	if n.IsRunning() {
		n.cluster.recordEvent("Pauses", n.site)
		n.isPaused = true
	}
}

// Resume ends a Pause. The replica may run its timer before it sees the queued inputs.
func (n *Node) Resume() {
	if !n.isPaused {
		return
	}
	n.cluster.recordEvent("Resumes", n.site)
	inputs := n.queuedInputs
	n.isPaused, n.queuedInputs = false, nil
	if n.cluster.drawBool(0.5) {
		n.deliverInput(nil)
	}
	n.deliverInput(func() {
		for _, input := range inputs {
			input()
		}
	})
}

// RequestSwitch asks the replica for a planned switch from its latest epoch to plan, whose scheme must
// have the same live sites.
func (n *Node) RequestSwitch(plan replica.Plan) {
	n.deliverInput(func() {
		current := n.GetStatus().Configuration
		if current == nil {
			return
		}
		if plan.Ownership = current.Ownership; n.replica.RequestSwitch(current.Epoch, plan) == nil {
			n.cluster.recordEvent("RequestedSwitches", n.site)
		}
	})
}

func (n *Node) getClock() replica.Clock {
	now := n.cluster.now
	if now < n.startedAt+n.ClockDelay {
		return replica.Clock{Monotonic: now - n.startedAt}
	}
	return n.addClockBounds(replica.Clock{Monotonic: now - n.startedAt, Timestamp: startTimestamp.Add(now + n.ClockSkew)})
}

// scheduleInRun calls action after delay, unless the node has crashed by then.
func (n *Node) scheduleInRun(delay time.Duration, action func()) {
	runNumber := n.runNumber
	n.cluster.Schedule(delay, func() {
		if n.IsRunning() && n.runNumber == runNumber {
			action()
		}
	})
}

func (n *Node) recoverPanic() {
	if value := recover(); value != nil {
		n.cluster.failf("site %d panicked: %v\n%s", n.site, value, debug.Stack())
	}
}

const pausedStepInterval = 200 * time.Microsecond

// deliverInput calls input, unless it is nil, and then steps the replica.
func (n *Node) deliverInput(input func()) {
	switch {
	case !n.IsRunning():
		return
	case n.isPaused:
		n.queuedInputs = append(n.queuedInputs, input)
		return
	}
	defer n.recoverPanic()
	if input != nil {
		input()
	}
	if output := n.replica.Step(n.getClock()); output != nil {
		n.startFlush(output)
	}
	n.deadline = n.startedAt + n.replica.GetDeadline()
	if n.deadline <= n.cluster.now {
		n.cluster.failf("site %d has the expired deadline %v after Step", n.site, n.deadline)
	}
	if n.replica.IsPaused() {
		n.cluster.counts["PausedSteps"]++
		n.deadline = min(n.deadline, n.cluster.now+pausedStepInterval)
	}
	n.checkTimeouts()
	if n.cluster.isTracing() {
		n.traceStatus()
	}
}

// startBatch takes half of the batches, and runs them after other inputs.
func (n *Node) startBatch(int) bool {
	if n.hasBatch = n.cluster.drawBool(0.5); n.hasBatch {
		n.scheduleInRun(n.cluster.drawDuration(2*pausedStepInterval), func() { n.deliverInput(func() { n.runBatch(true) }) })
	}
	return n.hasBatch
}

// finishBatch must precede an input that needs the state machine.
func (n *Node) finishBatch() { n.runBatch(false) }

func (n *Node) runBatch(mayContinue bool) {
	if n.hasBatch {
		n.hasBatch = false
		n.replica.RunBatch()
		n.replica.NotifyExecuted(mayContinue)
	}
}

func (n *Node) startFlush(output *replica.Output) {
	c := n.cluster
	c.digest = (c.digest+uint64(c.now))*31 + xxhash.Sum64(output.Record)
	c.counts["Flushes"]++
	status := n.GetStatus()
	n.checkMembership(&status)
	n.syncing = &flush{output: output, truncationPosition: status.TruncationPosition}
	var latency time.Duration
	if len(output.Record) > 0 {
		latency = n.SyncLatency + c.drawDuration(n.SyncJitter)
	} else {
		c.counts["UnsyncedFlushes"]++
	}
	n.scheduleInRun(latency+c.schedule.applyToFlush(n), n.finishFlush)
	if output.ShouldFlushStore {
		n.flushStore()
	}
	n.fetchSnapshot()
}

// checkMembership checks that all replicas agree on each epoch's configuration, and that the node does
// not serve as an incarnation whose log has lost records (rule 6).
func (n *Node) checkMembership(status *replica.Status) {
	c, latest := n.cluster, status.Configuration
	if latest != n.checkedConfiguration && latest != nil {
		if other := c.configurations[latest.Epoch]; other != nil && !reflect.DeepEqual(other, latest) {
			c.reportDivergence("site %d has the configuration %+v; another replica had %+v", n.site, *latest, *other)
		}
		c.configurations[latest.Epoch], n.checkedConfiguration = latest, latest
		if latest.Members[n.site] == status.Member {
			n.rejoinEpoch = min(n.rejoinEpoch, latest.Epoch)
		}
	}
	n.incarnation = status.Member.Incarnation
	if status.IsHalted && !c.options.AllowsDivergence {
		c.failf("site %d has halted; it disputes the histories of sites %09b", n.site, status.DisputedSites)
	}
	if status.IsServing && n.diskLoss != nil && !n.diskLoss.isHidden && n.diskLoss.retiredIncarnation == n.incarnation {
		c.failf("site %d serves as the incarnation %x, whose log lost records", n.site, n.incarnation)
	}
}

func (n *Node) finishFlush() {
	n.deliverInput(func() {
		synced := n.syncing
		n.syncing = nil
		offset := n.disk.appendRecord(synced)
		n.proof = synced.output.DiskProof
		for to := range n.cluster.GetSites().Without(n.site).All() {
			if message := synced.output.Messages[to]; len(message) > 0 && n.cluster.getLinkedNode(n.site, to) == n {
				n.cluster.sendMessage(n.site, to, message)
			}
		}
		n.replica.NotifySynced(n.getClock(), offset)
	})
}

func (n *Node) flushStore() {
	flushed := n.machine.checkpoint
	n.scheduleInRun(n.TransferLatency, func() {
		if n.disk.store.Position.IsBefore(flushed.Position) {
			n.disk.store = flushed
		}
		n.deliverInput(func() { n.replica.NotifyDurable(flushed.Position) })
	})
}

// fetchSnapshot starts a transfer from a random source, if the replica needs one. The transfer fails if
// a link is cut or the source is not running.
func (n *Node) fetchSnapshot() {
	c, sources := n.cluster, n.replica.GetSnapshotSources()
	if n.isFetchingSnapshot || sources == 0 {
		return
	}
	source := c.nodes[drawElement(c.random, slices.Collect(sources.All())...)]
	request, response := c.GetLink(n.site, source.site), c.GetLink(source.site, n.site)
	var snapshot checkpoint
	if source.IsRunning() && !source.isPaused && !request.IsCut {
		snapshot = source.machine.checkpoint
	}
	n.isFetchingSnapshot = true
	n.replica.SetSnapshotPosition(snapshot.Position)
	n.scheduleInRun(request.Delay+response.Delay+n.TransferLatency, func() {
		n.deliverInput(func() {
			n.isFetchingSnapshot = false
			n.replica.SetSnapshotPosition(order.Position{})
			if n.finishBatch(); !response.IsCut {
				n.installSnapshot(source, snapshot)
			}
		})
	})
}

// installSnapshot ignores a snapshot that is not after the stable position. No batch may be running.
func (n *Node) installSnapshot(source *Node, snapshot checkpoint) {
	if c := n.cluster; n.GetStatus().Stable.IsBefore(snapshot.Position) {
		c.tracef("site %d installs the snapshot of site %d at %s", n.site, source.site, formatPosition(snapshot.Position))
		n.disk.store = snapshot
		*n.machine = *newMachine(n, snapshot)
		c.failOnError(n.replica.InstallSnapshot(snapshot.Checkpoint))
	}
}

// traceStatus traces the replica's status if it changed in more than the timestamps of its positions.
func (n *Node) traceStatus() {
	s := n.GetStatus()
	text := fmt.Sprintf("site %d serving=%t connected=%09b stableEpoch=%d floorEpoch=%d ballots=%d censuses=%d rollbacks=%d",
		n.site, s.IsServing, s.Connected, s.Stable.Epoch, s.TruncationPosition.Epoch, s.Counters.Ballots, s.Counters.Censuses, s.Counters.Rollbacks)
	if latest := s.Configuration; latest != nil {
		text += fmt.Sprintf(" epoch=%d live=%09b scheme=%s", latest.Epoch, latest.Scheme.Live, latest.Scheme.Name)
	}
	if text != n.tracedStatus {
		n.tracedStatus = text
		n.cluster.tracef("%s stable=%s", text, formatPosition(s.Stable))
	}
}

// formatPosition formats position with its timestamp in seconds of simulated time.
func formatPosition(position order.Position) string {
	if position.Timestamp <= 0 || position.Timestamp == order.MaxTimestamp {
		return position.String()
	}
	return fmt.Sprintf("%d@%.9f", position.Epoch, position.Timestamp.Sub(startTimestamp).Seconds())
}
