package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// ErrIncompleteLog means that the log lacks a record that the replica had not released.
var ErrIncompleteLog = errors.New("the log is incomplete")

// record is what one flush makes durable.
type record struct {
	formatVersion    uint8
	version          DiskVersion
	observedVersions [][]observedVersion // by site
	// metadata is present if it changed. The last one in the log supersedes all others.
	metadata *metadata
	data
	inputs [][]byte // each is an encoded transaction.PartnerInputs
}

// metadata is all durable state other than proposals and entries.
type metadata struct {
	incarnation IncarnationID
	base        *base // nil before the first epoch
	epochs      []epochMetadata

	// Format version 3 added these.
	verification  verification
	divergence    divergence
	pastDecisions []decision
}

type epochMetadata struct {
	configuration Configuration
	seal          *seal
	acceptors     [topicCount]paxos.Acceptor
}

func (r *Replica) selectRecordVersion() uint8 {
	return formats.LogRecord.SelectVersion(r.format.getClusterVersion())
}

// encodeRecord builds this flush's log record.
func (r *Replica) encodeRecord() {
	stored, newBytes := r.collectUnstoredData()
	inputs := r.transactions.inputLog.CollectUnlogged(r.limits.WindowBytes / 8)
	r.continueRewrite(&stored, newBytes)
	built := record{formatVersion: r.selectRecordVersion(), version: r.identity.version, observedVersions: make([][]observedVersion, r.siteCount), data: stored, inputs: inputs}
	for site := range r.peers {
		built.observedVersions[site] = r.peers[site].observedVersions
	}
	r.flush.output.ReleaseBelow = 0
	if r.flush.isMetadataChanged {
		built.metadata, r.flush.isMetadataChanged = r.buildMetadata(), false
		r.flush.output.ReleaseBelow = max(r.epochs.findOldestNeededOffset(LogOffset(r.transactions.inputLog.LimitOffset(uint64(r.flush.syncedOffset)))), r.flush.rewrite.finishedOffset)
	}
	r.flush.output.Record = codec.AppendEncoded(r.flush.output.Record[:0], &built, r.format.serializeRecord)
	r.spareRuns = stored.clearRuns()
}

func (r *Replica) buildMetadata() *metadata {
	built := &metadata{incarnation: r.identity.member.Incarnation, verification: r.identity.verification, divergence: r.divergence, pastDecisions: r.epochs.pastDecisions}
	if len(r.epochs.retained) > 0 {
		built.base = r.epochs.buildBase(r.positions.truncationPosition)
	}
	for _, e := range r.epochs.retained {
		built.epochs = append(built.epochs, epochMetadata{
			configuration: *e.configuration,
			seal:          e.seal,
			acceptors:     [topicCount]paxos.Acceptor{e.instances[topicNext].acceptor, e.instances[topicSeal].acceptor},
		})
	}
	return built
}

// findOldestNeededOffset returns an offset no later than any record that holds retained data.
func (l *epochLog) findOldestNeededOffset(synced LogOffset) LogOffset {
	oldest := synced
	for _, e := range l.retained {
		for index := range e.streams {
			if s := &e.streams[index]; s.getCount() > s.base {
				oldest = min(oldest, s.getProposal(s.base+1).offset)
			}
		}
		for site := range e.logs {
			if entries := e.logs[site].entries; len(entries) > 0 {
				oldest = min(oldest, entries[0].offset)
			}
		}
	}
	return oldest
}

// replayRecords restores the last metadata, then the data above its base.
func (r *Replica) replayRecords(records []Record) error {
	if len(records) == 0 {
		return nil
	}
	var last record
	var latest *metadata
	var runs data
	var inputs [][]byte
	for index := range records {
		last = record{}
		if err := codec.DecodeInto(records[index].Data, &last, r.format.serializeRecord); err != nil {
			return fmt.Errorf("record at offset %d: %w", records[index].Offset, err)
		}
		latest, inputs = cmp.Or(last.metadata, latest), append(inputs, last.inputs...)
		runs.proposalRuns, runs.entryRuns = append(runs.proposalRuns, last.proposalRuns...), append(runs.entryRuns, last.entryRuns...)
	}
	if latest == nil {
		return fmt.Errorf("%w: no record has metadata", ErrIncompleteLog)
	}
	r.restoreMetadata(latest)
	runs.sortRuns()
	r.flush.syncedOffset = records[0].Offset // The offsets in a stream or vote log must not fall.
	if !r.ingestRuns(&runs) {
		return fmt.Errorf("%w: a stream or vote log has a gap", ErrIncompleteLog)
	}
	r.flush.syncedOffset = records[len(records)-1].Offset
	for _, e := range r.epochs.retained {
		e.cursors[r.site].replicationProgress = e.getReplicationProgress()
	}
	r.identity.version, r.identity.bootVersion = last.version, last.version
	for site := range r.peers {
		r.peers[site].observedVersions = slices.Clone(last.observedVersions[site])
	}
	return r.transactions.exchange.ReplayInputs(inputs)
}

func (r *Replica) restoreMetadata(restored *metadata) {
	r.identity.member.Incarnation = restored.incarnation
	r.divergence, r.epochs.pastDecisions = restored.divergence, restored.pastDecisions
	if restored.base != nil {
		r.applyBase(restored.base)
	}
	for index := range restored.epochs {
		saved := &restored.epochs[index]
		r.addConfiguration(&saved.configuration)
		e := r.epochs.getEpoch(saved.configuration.Epoch)
		for topic := range topicCount {
			e.instances[topic].acceptor = saved.acceptors[topic]
		}
		if saved.seal != nil {
			r.addSeal(e, saved.seal)
		}
	}
	r.identity.verification = restored.verification // It already accounts for these epochs.
}

func (f format) serializeRecord(c *codec.Coder, coded *record) {
	formats.LogRecord.SerializeVersion(c, &coded.formatVersion)
	codec.Unsigned(c, &coded.version)
	codec.Slice(c, &coded.observedVersions, func(c *codec.Coder, observedVersions *[]observedVersion) {
		codec.Slice(c, observedVersions, func(c *codec.Coder, seen *observedVersion) {
			serializeMember(c, &seen.member)
			codec.Unsigned(c, &seen.version)
			if coded.formatVersion >= 5 {
				codec.Unsigned(c, &seen.latestEpoch)
			} else {
				seen.latestEpoch = noEpoch
			}
		})
	})
	if len(coded.observedVersions) != f.siteCount {
		c.Fail("the log was written for %d sites; this cluster has %d", len(coded.observedVersions), f.siteCount)
	}
	codec.Optional(c, &coded.metadata, f.serializeMetadata)
	if coded.metadata != nil && coded.formatVersion >= 3 {
		serializeVerification(c, &coded.metadata.verification, coded.formatVersion)
		f.serializeDivergence(c, &coded.metadata.divergence)
		codec.Slice(c, &coded.metadata.pastDecisions, f.serializeDecision)
	}
	if f.serializeData(c, &coded.data); coded.formatVersion >= inputRecordVersion {
		codec.Slice(c, &coded.inputs, codec.Bytes)
	}
}

func (f format) serializeMetadata(c *codec.Coder, coded *metadata) {
	codec.Fixed(c, &coded.incarnation)
	codec.Optional(c, &coded.base, f.serializeBase)
	codec.Slice(c, &coded.epochs, func(c *codec.Coder, saved *epochMetadata) {
		f.serializeConfiguration(c, &saved.configuration)
		codec.Optional(c, &saved.seal, f.serializeSeal)
		for topic := range saved.acceptors {
			paxos.SerializeAcceptor(c, &saved.acceptors[topic])
		}
	})
	for index := range coded.epochs {
		if number := coded.epochs[index].configuration.Epoch; coded.base == nil || number != coded.base.truncationPosition.Epoch+order.Epoch(index) {
			c.Fail("epoch %d does not follow the base", number)
		}
	}
}
