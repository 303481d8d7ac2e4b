package replica

import (
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// snapshotDelay is how long a replica that makes no progress behind its peers tries the log and a seal before
// it takes a snapshot instead.
const snapshotDelay = 8 * time.Second

// getHighestTruncationPosition returns the position that this replica must reach to continue from the log.
func (r *Replica) getHighestTruncationPosition() order.Position {
	highest := r.positions.truncationPosition
	raiseHighest := func(truncationPosition order.Position) {
		if highest.IsBefore(truncationPosition) {
			highest = truncationPosition
		}
	}
	if r.positions.needsSnapshot {
		raiseHighest(r.positions.stable.GetNext())
	}
	for site := range r.links.getConnectedPeers().All() {
		raiseHighest(r.peers[site].header.truncationPosition)
	}
	for _, e := range r.epochs.retained {
		if e.seal != nil && e.seal.truncationPosition != 0 {
			raiseHighest(order.Position{Epoch: e.number, Timestamp: e.seal.truncationPosition})
		}
	}
	return highest
}

func (r *Replica) isBelowTruncationPosition() bool {
	return r.positions.stable.IsBefore(r.getHighestTruncationPosition())
}

// GetSnapshotSources returns the sites from which the driver should fetch a snapshot of the store, for
// InstallSnapshot. It is empty unless the replica needs one.
func (r *Replica) GetSnapshotSources() knowledge.SiteSet {
	truncationPosition := r.getHighestTruncationPosition()
	if !r.positions.stable.IsBefore(truncationPosition) && r.now.Monotonic-max(r.progress.advancedAt, r.links.quorumLostAt) < snapshotDelay {
		return 0
	}
	var sources knowledge.SiteSet
	for site := range r.links.getConnectedPeers().All() {
		if durable := r.peers[site].header.durable; r.positions.stable.IsBefore(durable) && !durable.IsBefore(truncationPosition) {
			sources = sources.With(site)
		}
	}
	return sources
}

// SetSnapshotPosition states the position that a running transfer has reached, or zero. The peers keep the log above it,
// however long the rest of the transfer and its installation take. It does not affect safety.
func (r *Replica) SetSnapshotPosition(position order.Position) {
	r.peers[r.site].header.snapshot = position
}

// InstallSnapshot continues from a peer's checkpoint, which must be after Status.Stable. The driver has
// replaced the state machine's whole state with it, durably, since the last call to Step.
func (r *Replica) InstallSnapshot(checkpoint Checkpoint) error {
	r.executor.assertIdle("InstallSnapshot")
	if !r.positions.stable.IsBefore(checkpoint.Position) {
		return fmt.Errorf("snapshot at %v is not after the stable position %v", checkpoint.Position, r.positions.stable)
	}
	r.cancelWork(&r.executor.nextWork)
	r.revertApplications()
	if err := r.restoreCheckpoint(checkpoint); err != nil {
		return err
	}
	for _, e := range r.epochs.retained {
		for index := range e.streams {
			s := &e.streams[index]
			for _, p := range s.proposals {
				r.restoreProposal(p)
			}
			// The snapshot may include forwarded proposals. In an unfinished epoch they may also be issued
			// later, so they stay attempts until they arrive or a base skips them.
			if r.positions.isFinished(e) && s.origin != r.site {
				r.abandonBacklog(s, stateRestored)
			}
			s.cleared, s.resolved = s.getLastArchived(), s.getLastArchived()
		}
	}
	// Results above the checkpoint are gone until they are executed again, so reads start over.
	r.reads.restartWaitingReads()
	r.cadence.isUrgent = true
	r.counters.Snapshots++
	r.reportNewBoot()
	return nil
}

// restoreProposal adjusts a held proposal to a state machine that is exactly at the stable position.
func (r *Replica) restoreProposal(p *proposal) {
	switch isAbove := r.positions.stable.IsBefore(p.getPosition()); {
	case !isAbove && p.isPending():
		r.resolveProposal(p, stateRestored)
	case isAbove && (p.state == stateExecuted || p.state == stateNoEffect):
		if r.revertExecution(p); p.isPiece {
			r.addPiece(p)
		}
	}
}

func (r *Replica) restoreCheckpoint(checkpoint Checkpoint) error {
	position := checkpoint.Position
	metadata := checkpointMetadata{formatVersion: formats.CheckpointMetadata.SelectVersion(r.format.getClusterVersion())}
	if position.IsBefore(genesis) {
		position = genesis
	} else if err := codec.DecodeInto(checkpoint.Metadata, &metadata, r.format.serializeCheckpointMetadata); err != nil {
		return err
	}
	r.outcomes, r.checkpoints.formatVersion, r.progress.completeTime = metadata.outcomes, metadata.formatVersion, metadata.summary.CompleteTime
	r.positions.resetToCheckpoint(position)
	r.progress.recordAdvance(r.now.Monotonic)
	return r.restoreExchangeRows()
}
