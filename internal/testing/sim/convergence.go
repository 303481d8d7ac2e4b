package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// convergenceTimeout covers the longest hold-down of a flapping site, a snapshot and a few ballots.
	convergenceTimeout = 40 * time.Second
	// pollInterval is the time between evaluations of a costly condition.
	pollInterval = 100 * time.Millisecond
)

// Heal ends the network, disk latency and clock faults among sites, and starts or resumes their nodes.
// It partitions them from the other sites.
func (c *Cluster) Heal(sites knowledge.SiteSet) {
	c.tracef("heal %09b", sites)
	for from := range sites.All() {
		for to := range sites.All() {
			link := c.GetLink(from, to)
			*link = Link{Delay: link.Delay, lastArrival: link.lastArrival}
		}
		n := c.nodes[from]
		n.SyncLatency, n.SyncJitter, n.ClockSkew = min(n.SyncLatency, c.options.Limits.StatusInterval), 0, 0
		n.Resume()
		n.Start()
	}
	c.SetPartition(sites, true)
}

// CheckConvergence checks liveness after Heal(sites). Each of the sites must commit a write and answer
// a read. Then all must reach the same state, with no request left and their logs compacted, and have
// no ballot, epoch change or snapshot for quietDuration.
func (c *Cluster) CheckConvergence(sites knowledge.SiteSet, quietDuration time.Duration) error {
	if err := c.checkProgress(sites); err != nil {
		return err
	}
	var target order.Position
	for site := range sites.All() {
		if stable := c.nodes[site].GetStatus().Stable; target.IsBefore(stable) {
			target = stable
		}
	}
	lastCount, changedAt := uint64(0), c.now
	return c.pollUntil("the sites converge and are quiet", sites, func() bool {
		count, isConverged := uint64(0), true
		for site := range sites.All() {
			n := c.nodes[site]
			s := n.GetStatus()
			count += s.Counters.Ballots + s.Counters.Epochs + s.Counters.Snapshots
			isCompacted := !s.TruncationPosition.IsBefore(target) || sites != c.GetSites() && s.RetainedBytes < c.options.Limits.RetainedBytes
			isConverged = isConverged && s.IsServing && s.RequestCount == 0 && isCompacted &&
				s.Stable.Epoch == s.Configuration.Epoch && c.history.isAppliedBy(n.machine)
		}
		if count != lastCount {
			lastCount, changedAt = count, c.now
		}
		return isConverged && c.now-changedAt >= quietDuration
	})
}

// checkProgress submits a write and a read at each of sites, and repeats each until it is acknowledged.
func (c *Cluster) checkProgress(sites knowledge.SiteSet) error {
	var probes []*Operation
	for site := range sites.All() {
		keys := []Key{Key(int(site) % c.options.KeyCount)}
		probes = append(probes, c.nodes[site].Submit(Command{Keys: keys}), c.nodes[site].Submit(Command{Keys: keys, IsRead: true}))
	}
	return c.pollUntil("each site commits a write and answers a read", sites, func() bool {
		probes = slices.DeleteFunc(probes, (*Operation).IsAcknowledged)
		for index, probe := range probes {
			if probe.IsAnswered {
				probes[index] = probe.node.Submit(probe.Command)
			}
		}
		return len(probes) == 0
	})
}

// pollUntil runs until isMet returns true. After convergenceTimeout its error describes the sites.
func (c *Cluster) pollUntil(description string, sites knowledge.SiteSet, isMet func() bool) error {
	for end := c.now + convergenceTimeout; c.err == nil && c.now < end; {
		if c.RunFor(pollInterval) == nil && isMet() {
			return nil
		}
	}
	var statuses strings.Builder
	for site := range sites.All() {
		s := c.nodes[site].GetStatus()
		fmt.Fprintf(&statuses, "\nsite %d: serving=%t stable=%s durable=%s floor=%s epochs=%d bytes=%d requests=%d", site, s.IsServing,
			formatPosition(s.Stable), formatPosition(s.Durable), formatPosition(s.TruncationPosition), s.RetainedEpochCount, s.RetainedBytes, s.RequestCount)
	}
	c.failf("%w within %v: %s%s", ErrTimeout, convergenceTimeout, description, &statuses)
	return c.err
}
