package replica

import (
	"sort"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// Metadata of oldestCheckpointFormatVersion has no CheckpointSummary.
const oldestCheckpointFormatVersion = 1

// CheckpointSummary describes the rows of a checkpoint to a salvage, which may have neither a log nor a majority.
type CheckpointSummary struct {
	// Ownership is that of the checkpoint's epoch, or nil if that is unknown.
	Ownership *slotmap.Ownership
	// CompleteTime is a Unix time, or zero if none is known. The rows have every write that was acknowledged before it,
	// but for the suspended ones.
	CompleteTime order.Timestamp
}

// TimeSource gives lower bounds of the true Unix time, or zero. The protocol clock cannot, since it keeps
// the error of the wall clocks that started it.
type TimeSource interface {
	// BoundPresentTime is called on the loop.
	BoundPresentTime() order.Timestamp
	// BoundProposalTime bounds the time at which payload was proposed.
	BoundProposalTime(payload []byte) order.Timestamp
}

type checkpointMetadata struct {
	formatVersion uint8
	outcomes      outcomeTables
	summary       CheckpointSummary
}

func (f format) serializeCheckpointMetadata(c *codec.Coder, m *checkpointMetadata) {
	formats.CheckpointMetadata.SerializeVersion(c, &m.formatVersion)
	if f.serializeOutcomeTables(c, &m.outcomes); m.formatVersion > oldestCheckpointFormatVersion {
		codec.Optional(c, &m.summary.Ownership, slotmap.SerializeOwnership)
		codec.Signed(c, &m.summary.CompleteTime, 0)
	}
}

// DecodeCheckpointSummary returns the summary in the metadata of a checkpoint. It is zero if the metadata has none.
func DecodeCheckpointSummary(metadata []byte, siteCount int) (CheckpointSummary, error) {
	var decoded checkpointMetadata
	err := codec.DecodeInto(metadata, &decoded, format{siteCount: siteCount}.serializeCheckpointMetadata)
	return decoded.summary, err
}

// encodeCheckpointMetadata returns the metadata of the stable position. A store keeps its format version until the replica
// has heard from a peer, so a node that has tried a newer binary alone can return to the cluster's.
func (r *Replica) encodeCheckpointMetadata() []byte {
	for site := range r.peers {
		if r.peers[site].header.latestEpoch != 0 {
			r.checkpoints.formatVersion = formats.CheckpointMetadata.SelectVersion(r.format.getClusterVersion())
		}
	}
	if r.timeSource != nil && r.GetStaleness(r.now) > maxCurrentAge {
		r.raiseCompleteTime()
	}
	metadata := checkpointMetadata{r.checkpoints.formatVersion, r.outcomes, CheckpointSummary{CompleteTime: r.progress.completeTime}}
	if e := r.epochs.getEpoch(r.positions.stable.Epoch); e != nil {
		metadata.summary.Ownership = e.configuration.Ownership
	}
	return codec.AppendEncoded(nil, &metadata, r.format.serializeCheckpointMetadata)
}

// raiseCompleteTime dates a replica that completes no ageProbe, as during a replay or a catch-up, by its last stable
// proposals. Positions follow the order of proposal times, to within the offsets between the sites' protocol clocks.
func (r *Replica) raiseCompleteTime() {
	for _, e := range r.epochs.retained {
		for index := range e.streams {
			proposals := e.streams[index].proposals
			if stableCount := sort.Search(len(proposals), func(index int) bool { return r.positions.stable.IsBefore(proposals[index].getPosition()) }); stableCount > 0 {
				r.progress.completeTime = max(r.progress.completeTime, r.timeSource.BoundProposalTime(proposals[stableCount-1].getCommand()))
			}
		}
	}
}
