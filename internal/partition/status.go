package partition

import (
	"cmp"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// IsServing reports whether the replica takes writes.
func (p *Partition) IsServing() bool {
	return p.isServing.Load() && !p.isDraining.Load() && !p.IsBlocked() && !p.isStalled()
}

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
		p.options.Logger.Warn("a replica stands by while its processor, disk or network is far slower than its peers'", "is_standing_by", isLearner)
	}
	isUnhealthy := p.checkHealthConditions()
	p.isServing.Store((p.replica.IsServing() || p.replica.IsReplacingDelegate()) && !p.isLearner && p.now.Timestamp != 0 && !isUnhealthy)
	p.replica.SetReturningRequests(!p.isServing.Load())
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
