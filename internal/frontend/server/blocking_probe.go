package server

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
)

// This file counts the members of a blockedCommand's keys.

const (
	// remoteProbeInterval replaces waiterCheckInterval for the first waiter of a key whose replica is at another node of the site.
	remoteProbeInterval = 50 * time.Millisecond
	// remoteProbeSpacing lengthens that interval, so that a node forwards at most 20,000 such probes a second.
	remoteProbeSpacing = 50 * time.Microsecond
	// maxProbeBatchSize bounds the probes that one waiter has in flight.
	maxProbeBatchSize = 128
)

// startedProbe is the probe of a key that a waiter has sent.
type startedProbe struct {
	operation    *command.Operation
	claimedCount int
	reply        []byte // guarded by pipeline.mutex
}

// probeKeys tries to claim members, for itself and for the other waiters of the keys that it probes. Otherwise it returns the time until its next call.
func (b *blockedCommand) probeKeys() (isClaimed bool, interval time.Duration) {
	ownedSlots, remoteKeyCount := b.connection.server.view.Load().ownedSlots, 0
	for operations := range slices.Chunk(b.wait.Probes, maxProbeBatchSize) {
		for _, probe := range b.runProbes(operations, ownedSlots) {
			if b.waiter.ClaimMembers(probe.operation.Keys[0], b.wait.CountMembers(probe.reply), probe.claimedCount) {
				return true, 0
			}
			if ownedSlots.FindRun(probe.operation.Slot).Version == 0 {
				remoteKeyCount++
			}
		}
	}
	if polledKeyCount := b.setRemoteKeyCount(remoteKeyCount); remoteKeyCount > 0 {
		return false, max(remoteProbeInterval, time.Duration(polledKeyCount)*remoteProbeSpacing)
	}
	return false, waiterCheckInterval
}

// areKeysProbablyEmpty reports whether the probes of a blocking command find no member. It is false for an invalid or very long command.
func (c *connection) areKeysProbablyEmpty(spec *registry.Spec, arguments [][]byte) bool {
	wait, err := command.CompileWait(spec, arguments)
	if err != nil || len(wait.Probes) > maxProbeBatchSize {
		return false
	}
	replyCount, memberCount := 0, 0 // guarded by pipeline.mutex
	for _, probe := range wait.Probes {
		c.server.options.Backend.SubmitFrom(&c.routing, probe, func(reply []byte) {
			c.pipeline.resumeReader(func() { replyCount, memberCount = replyCount+1, memberCount+wait.CountMembers(reply) })
		})
	}
	return c.waitForBackend(func() bool { return replyCount == len(wait.Probes) }) && memberCount == 0
}

// setRemoteKeyCount returns the new Server.polledKeyCount.
func (b *blockedCommand) setRemoteKeyCount(count int) int64 {
	delta := count - b.remoteKeyCount
	b.remoteKeyCount = count
	return b.connection.server.polledKeyCount.Add(int64(delta))
}

// runProbes concurrently runs those of operations whose key's first waiter it is, and if isLastProbe also those outside
// ownedSlots. It returns nil if the connection is aborted.
func (b *blockedCommand) runProbes(operations []command.Operation, ownedSlots slotmap.Table) (probes []*startedProbe) {
	c, replyCount := b.connection, 0 // guarded by pipeline.mutex
	for index := range operations {
		if claimedCount, isFirst := b.waiter.StartProbe(operations[index].Keys[0]); isFirst || b.isLastProbe && ownedSlots.FindRun(operations[index].Slot).Version == 0 {
			probe := &startedProbe{operation: &operations[index], claimedCount: claimedCount}
			probes = append(probes, probe)
			c.server.options.Backend.SubmitFrom(&c.routing, *probe.operation, func(reply []byte) {
				c.pipeline.resumeReader(func() { probe.reply, replyCount = reply, replyCount+1 })
			})
		}
	}
	if !c.waitForBackend(func() bool { return replyCount == len(probes) }) {
		return nil
	}
	return probes
}
