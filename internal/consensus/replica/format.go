package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// format codes the structures that messages and log records share, for a cluster of siteCount sites.
type format struct {
	siteCount int
	proposals *proposalPool // for a decoder, or nil
	// readClusterVersion is Options.GetClusterVersion.
	readClusterVersion func() formats.Cluster
}

// getClusterVersion returns the cluster version whose formats an encoder writes.
func (f format) getClusterVersion() formats.Cluster {
	if f.readClusterVersion == nil {
		return formats.MinCluster
	}
	return f.readClusterVersion()
}

// data is a set of runs of proposals and entries.
type data struct {
	proposalRuns []proposalRun
	entryRuns    []entryRun
}

// clearRuns returns empty data with the capacity of d.
func (d *data) clearRuns() data {
	clear(d.proposalRuns)
	clear(d.entryRuns)
	return data{d.proposalRuns[:0], d.entryRuns[:0]}
}

// proposalRun is consecutive proposals of one stream.
type proposalRun struct {
	first     proposalID
	proposals []*proposal
	// frame is the received message that has the whole body of each proposal, or nil. The last body ends at endOffset.
	frame     []byte
	endOffset int
}

// entryRun is consecutive entries of one vote log.
type entryRun struct {
	epoch   order.Epoch
	site    knowledge.Site
	first   logIndex
	entries []*entry
}

func (f format) getStreamCount() int { return laneCount * f.siteCount }

func (f format) serializeSite(c *codec.Coder, site *knowledge.Site) {
	codec.Bounded(c, site, f.siteCount, "site")
}

func serializeCounters[T ~uint64](c *codec.Coder, counters []T) {
	for index := range counters {
		codec.Unsigned(c, &counters[index])
	}
}

// serializeCoarseTimestamp serializes MaxTimestamp or a result of truncateTimestamp, relative to base.
func serializeCoarseTimestamp(c *codec.Coder, timestamp *order.Timestamp, base order.Timestamp) {
	coarse := *timestamp >> closeGranularityBits
	codec.Signed(c, &coarse, base>>closeGranularityBits)
	if !c.IsDecoding() {
		return
	}
	*timestamp = coarse << closeGranularityBits
	if *timestamp == truncateTimestamp(order.MaxTimestamp) {
		*timestamp = order.MaxTimestamp
	}
}

func serializeSequenceRange(c *codec.Coder, coded *sequenceRange) {
	codec.Unsigned(c, &coded.first)
	extent := coded.last - coded.first
	codec.Unsigned(c, &extent)
	if c.IsDecoding() {
		coded.last = coded.first + extent
	}
}

func serializeSequenceSet(c *codec.Coder, set *sequenceSet) {
	codec.Slice(c, (*[]sequenceRange)(set), serializeSequenceRange)
}

// serializePointers serializes a list of pointers. A decoder allocates all elements in one block.
func serializePointers[T any](c *codec.Coder, pointers *[]*T, serializeElement func(*codec.Coder, *T)) {
	length := codec.Length(c, len(*pointers))
	if c.IsDecoding() {
		block := make([]T, length)
		*pointers = make([]*T, length)
		for index := range block {
			(*pointers)[index] = &block[index]
		}
	}
	for _, pointer := range *pointers {
		serializeElement(c, pointer)
	}
}

func (f format) serializeData(c *codec.Coder, coded *data) {
	codec.Slice(c, &coded.proposalRuns, f.serializeProposalRun)
	codec.Slice(c, &coded.entryRuns, func(c *codec.Coder, run *entryRun) {
		codec.Unsigned(c, &run.epoch)
		f.serializeSite(c, &run.site)
		codec.Unsigned(c, &run.first)
		serializePointers(c, &run.entries, f.serializeEntry)
	})
}

func (f format) serializeProposalID(c *codec.Coder, id *proposalID) {
	codec.Unsigned(c, &id.epoch)
	codec.Bounded(c, &id.stream, f.getStreamCount(), "stream")
	codec.Unsigned(c, &id.sequence)
}

func (f format) serializeProposalRun(c *codec.Coder, run *proposalRun) {
	f.serializeProposalID(c, &run.first)
	var previous order.Timestamp
	if length := codec.Length(c, len(run.proposals)); c.IsDecoding() {
		run.proposals = make([]*proposal, length)
	}
	for index := 0; index < len(run.proposals); index++ {
		p := run.proposals[index]
		if c.IsDecoding() {
			p = f.proposals.allocateProposal(run.first.stream)
			run.proposals[index] = p
		}
		if codec.Signed(c, &p.timestamp, previous); !c.IsDecoding() {
			index += copyFromFrame(c, run.proposals[index:])
			p = run.proposals[index]
		}
		previous = p.timestamp
		f.serializeProposalBody(c, p)
	}
	run.endOffset = c.GetOffset()
}

func (f format) serializeProposalBody(c *codec.Coder, p *proposal) {
	if c.IsDecoding() {
		p.bodyStart = uint32(c.GetOffset())
	}
	codec.Flags(c, &p.isRead, &p.isPiece, &p.isCollection)
	codec.Slice(c, &p.predecessors, f.serializeProposalID)
	if keyCount := codec.Length(c, len(p.keys)); c.IsDecoding() {
		p.keys = slices.Grow(p.inlineKeys[:0], keyCount)[:keyCount:keyCount]
	}
	for index := range p.keys {
		codec.Fixed(c, &p.keys[index])
	}
	codec.Bytes(c, &p.payload)
}

func (f format) serializeEntry(c *codec.Coder, coded *entry) {
	serializeCoarseTimestamp(c, &coded.time, 0)
	serializeCounters(c, coded.voted[:f.getStreamCount()])
	previous := coded.time
	for index := range f.getStreamCount() {
		serializeCoarseTimestamp(c, &coded.closed[index], previous)
		previous = coded.closed[index]
	}
	serializeCounters(c, coded.known[:f.siteCount])
	codec.Slice(c, &coded.exceptions, func(c *codec.Coder, exception *voteException) {
		codec.Bounded(c, &exception.stream, f.getStreamCount(), "stream")
		serializeSequenceRange(c, &exception.sequenceRange)
		codec.Bounded(c, &exception.kind, int(voteReject)+1, "vote kind")
	})
}

func (f format) serializeSeal(c *codec.Coder, coded *seal) {
	codec.Unsigned(c, &coded.epoch)
	codec.Signed(c, &coded.truncationPosition, 0)
	for index := range f.getStreamCount() {
		codec.Unsigned(c, &coded.streams[index].count)
		serializeSequenceSet(c, &coded.streams[index].aborted)
	}
}

func (f format) serializeBase(c *codec.Coder, coded *base) {
	order.SerializePosition(c, &coded.truncationPosition, 0)
	f.serializeConfiguration(c, &coded.configuration)
	if coded.configuration.Epoch != coded.truncationPosition.Epoch {
		c.Fail("base at epoch %d has the configuration of epoch %d", coded.truncationPosition.Epoch, coded.configuration.Epoch)
	}
	serializeCounters(c, coded.proposals[:f.getStreamCount()])
	for site := range f.siteCount {
		codec.Unsigned(c, &coded.logs[site].index)
		f.serializeEntry(c, &coded.logs[site].entry)
	}
}
