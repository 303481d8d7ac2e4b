package partition

import (
	"cmp"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// IsServing reports whether the replica takes writes.
func (p *Partition) IsServing() bool { return p.isServing.Load() && p.isRunning() }

// IsRedirecting reports whether the replica could take writes, but they are faster through another site.
func (p *Partition) IsRedirecting() bool { return p.isRedirecting.Load() && p.isRunning() }

// GetClientDelay returns what the replica's load has recently added to an operation.
func (p *Partition) GetClientDelay() time.Duration { return time.Duration(p.clientDelay.Load()) }

func (p *Partition) isRunning() bool { return !p.isDraining.Load() && !p.IsBlocked() && !p.isStalled() }

func (p *Partition) reportSilentSites() {
	heard := p.replica.GetHeardSites()
	if p.options.OnSilence != nil {
		for site := range (p.heardSites &^ heard).All() {
			p.options.OnSilence(site)
		}
	}
	p.heardSites = heard
}

func (p *Partition) publishServing() {
	if isLearner := p.replica.IsLearner(); isLearner != p.isLearner {
		p.isLearner = isLearner
		p.options.Logger.Warn("a replica stands by while it cannot vote in time, as with slow links or a clock that is ahead", "is_standing_by", isLearner,
			"cause", p.replica.GetLearnerCause())
	}
	isUnhealthy := p.checkHealthConditions()
	canServe := (p.replica.IsServing() || p.replica.IsReplacingDelegate()) && !p.isLearner && p.now.Timestamp != 0 && !isUnhealthy
	isRedirecting := canServe && p.replica.IsRedirecting()
	p.isRedirecting.Store(isRedirecting)
	p.clientDelay.Store(int64(p.replica.GetClientDelay()))
	if p.hasLoggedRedirection != p.replica.IsRedirecting() && (canServe || p.hasLoggedRedirection) { // A slow replica often loses its majority for a moment.
		p.hasLoggedRedirection = isRedirecting
		p.options.Logger.Warn("a voter redirects its clients while its processor or disk is far slower than its peers'", "is_redirecting", isRedirecting)
	}
	p.isServing.Store(canServe && !isRedirecting)
	p.replica.SetReturningRequests(!canServe)
	p.replica.SetRefusing(p.admission.IsSheddingAllSlots())
}

// publishCoordination makes a new coordinator sweep at once, since refunds became overdue while its predecessor was replaced.
func (p *Partition) publishCoordination() {
	if p.replica.ShouldSweep() != p.shouldSweep {
		p.shouldSweep = !p.shouldSweep
		p.publishStatus()
		select {
		case p.sweepRequests <- struct{}{}:
		default:
		}
	}
}

// RenameSites makes messages use the site names of cluster.
func (p *Partition) RenameSites(cluster *config.Cluster) { p.renamedCluster.Store(cluster) }

func (p *Partition) getNamedCluster() *config.Cluster {
	return cmp.Or(p.renamedCluster.Load(), p.options.Cluster)
}

// GetStatus returns a recent status of the replica.
func (p *Partition) GetStatus() *replica.Status {
	status := p.status.Load()
	if p.IsBlocked() {
		status = new(*status)
		status.IsServing, status.IsCoordinator, status.ShouldSweep = false, false, false
	}
	return status
}

func (p *Partition) publishStatus() {
	status := p.replica.GetStatus()
	previous := p.status.Swap(&status)
	if previous == nil {
		return
	}
	if c := status.Configuration; c != previous.Configuration {
		p.options.Logger.Info("new epoch", "epoch", c.Epoch, "scheme", c.Scheme.Name,
			"live_sites", p.getNamedCluster().GetSiteNames(c.Scheme.Live), "coordinator", p.getNamedCluster().Sites[c.Coordinator].Name, "reason", c.Reason)
	}
	if status.Counters.Censuses != previous.Counters.Censuses {
		p.options.Logger.Info("took a census", "stable", status.Stable)
	}
	if status.Counters.Rollbacks != previous.Counters.Rollbacks {
		p.options.Logger.Warn("this disk was rolled back; rejoining as a new incarnation")
	}
	if cause := p.DescribeRefusal(&status); cause != p.DescribeRefusal(previous) && cause != "" {
		p.options.Logger.Error("the replica refuses service", "cause", cause)
	}
}

// maxUncongestedDelay is the longest that a client connection waits for a thread on a node with spare capacity.
const maxUncongestedDelay = 10 * time.Millisecond

// updatePriority lets congested client connections, whose commands go to another site, run before a slow replica for which
// nothing waits. Its backlog would otherwise take nearly all of a starved processor. See journal/design/stolen-time.md.
func (p *Partition) updatePriority() {
	isDeprioritized := p.replica.IsRedirecting() && p.admission.Window.GetInFlightCost() == 0
	if isDeprioritized {
		queueDelay, inputDelay := fiber.GetQueueDelay()
		isDeprioritized = max(queueDelay, inputDelay) > maxUncongestedDelay
	}
	p.loop.SetDeprioritized(isDeprioritized)
	p.executor.fiber.SetDeprioritized(isDeprioritized)
}
