package collection

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// The consumer groups of a stream share one tree, whose sort key is the number of a table. Table 0 has the groups by
// name, and each group has the three tables from its firstTable on.
const (
	// consumerTable maps a name to a Consumer.
	consumerTable = iota
	// pendingTable maps an ID to a PendingEntry.
	pendingTable
	// ownerTable has the number of its consumer and its ID as the name for each PendingEntry. It also has the empty
	// name, so the last key of the tree shows the highest table in use.
	ownerTable
	tablesPerGroup
)

// Unknown is the value of Group.ReadCount and Consumer.ActiveTime if there is none.
const Unknown = -1

// Group is a consumer group. PutGroup stores a modification.
type Group struct {
	Name []byte
	// LastID is that of the last delivered entry.
	LastID StreamID
	// ReadCount is the number of entries that were added through LastID, or Unknown.
	ReadCount int64

	firstTable         uint32
	lastConsumerNumber uint64
}

// Consumer is a member of a Group. PutConsumer stores a modification. All times of a stream are Unix milliseconds.
type Consumer struct {
	Name []byte
	// SeenTime is that of the last attempt to get entries, and ActiveTime that of the last success, or Unknown.
	SeenTime, ActiveTime int64

	number uint64
}

// PendingEntry is a delivery that has not been acknowledged.
type PendingEntry struct {
	ID                          StreamID
	ConsumerName                []byte
	DeliveryTime, DeliveryCount int64

	consumerNumber uint64
}

func serializeGroup(c *codec.Coder, g *Group) {
	serializeStreamID(c, &g.LastID)
	codec.Signed(c, &g.ReadCount, 0)
	codec.Unsigned(c, &g.firstTable)
	codec.Unsigned(c, &g.lastConsumerNumber)
}

func serializeConsumer(c *codec.Coder, consumer *Consumer) {
	codec.Signed(c, &consumer.SeenTime, 0)
	codec.Signed(c, &consumer.ActiveTime, 0)
	codec.Unsigned(c, &consumer.number)
}

func serializePendingEntry(c *codec.Coder, p *PendingEntry) {
	codec.Bytes(c, &p.ConsumerName)
	codec.Signed(c, &p.DeliveryTime, 0)
	codec.Signed(c, &p.DeliveryCount, 0)
	codec.Unsigned(c, &p.consumerNumber)
}

func (s *Stream) getGroupTree() *btree.Tree { return s.forest.GetTree(btree.KindKey32) }

func (g *Group) buildKey(table uint32, name []byte) btree.Key {
	return btree.Key{SortKey: uint64(g.firstTable + table), Name: name}
}

// buildPendingKey returns the key of id in the ownerTable, or in the pendingTable if consumerNumber is 0.
func (s *Stream) buildPendingKey(g *Group, consumerNumber uint64, id StreamID) btree.Key {
	if consumerNumber == 0 {
		s.nameBuffer = id.appendOrdered(s.nameBuffer[:0])
		return g.buildKey(pendingTable, s.nameBuffer)
	}
	s.nameBuffer = id.appendOrdered(binary.AppendUvarint(s.nameBuffer[:0], consumerNumber))
	return g.buildKey(ownerTable, s.nameBuffer)
}

func (s *Stream) seekRow(key btree.Key) bool {
	_, isFound := s.getGroupTree().SeekKey(key)
	return isFound
}

func (s *Stream) putRow(key btree.Key, value []byte) {
	s.putValue(s.getGroupTree(), s.seekRow(key), key, value)
}

func (s *Stream) removeRow(key btree.Key) {
	if s.isModified = true; s.seekRow(key) {
		s.getGroupTree().Remove()
	} else {
		s.forest.ReportCorruption("the tables of a consumer group are inconsistent")
	}
}

// findTables returns the ranks of tableCount tables from firstTable on.
func (s *Stream) findTables(firstTable, tableCount uint32) Range {
	start, _ := s.getGroupTree().SeekKey(btree.Key{SortKey: uint64(firstTable)})
	end, _ := s.getGroupTree().SeekKey(btree.Key{SortKey: uint64(firstTable + tableCount)})
	return Range{start, end}
}

// listRows returns the results of decodeRow for ranks of the group tree.
func listRows[T any](s *Stream, ranks Range, decodeRow func(btree.Entry) T) (rows []T) {
	visitRange(s.getGroupTree(), ranks, FromFirst, func(entry btree.Entry) bool {
		rows = append(rows, decodeRow(entry))
		return true
	})
	return rows
}

func (s *Stream) decodeGroup(entry btree.Entry) *Group {
	g := &Group{Name: bytes.Clone(entry.LoadName())}
	decodeValue(s, entry, g, serializeGroup)
	return g
}

// CountGroups returns the number of groups.
func (s *Stream) CountGroups() int { return s.findTables(0, 1).GetCount() }

// ListGroups returns the groups in the order of their names.
func (s *Stream) ListGroups() []*Group { return listRows(s, s.findTables(0, 1), s.decodeGroup) }

// FindGroup returns nil if no group has name.
func (s *Stream) FindGroup(name []byte) *Group {
	if !s.seekRow(btree.Key{Name: name}) {
		return nil
	}
	return s.decodeGroup(s.getGroupTree().GetEntry())
}

// PutGroup stores a result of FindGroup, or a new group with an unused name.
func (s *Stream) PutGroup(g *Group) {
	if tree := s.getGroupTree(); g.firstTable == 0 {
		if g.firstTable = 1; tree.GetCount() > 0 && tree.SeekRank(tree.GetCount()-1) {
			g.firstTable += uint32(tree.GetEntry().GetSortKey())
		}
		if g.firstTable > math.MaxUint32-tablesPerGroup {
			s.forest.RecordError(ErrFull)
		}
		s.putRow(g.buildKey(ownerTable, nil), nil)
	}
	s.putRow(btree.Key{Name: g.Name}, encodeValue(s, g, serializeGroup))
	s.recordEdit(EditPutGroup, [][]byte{g.Name}, int64(g.LastID.Milliseconds), int64(g.LastID.Sequence), g.ReadCount)
}

// RemoveGroup removes g with its consumers and pending entries, in logarithmic time.
func (s *Stream) RemoveGroup(g *Group) {
	s.removeRanks(s.getGroupTree(), s.findTables(g.firstTable, tablesPerGroup))
	s.removeRow(btree.Key{Name: g.Name})
	s.recordEdit(EditRemoveGroup, [][]byte{g.Name})
}

func (s *Stream) decodeConsumer(entry btree.Entry) *Consumer {
	consumer := &Consumer{Name: bytes.Clone(entry.LoadName())}
	decodeValue(s, entry, consumer, serializeConsumer)
	return consumer
}

// CountConsumers returns the number of consumers of g.
func (s *Stream) CountConsumers(g *Group) int {
	return s.findTables(g.firstTable+consumerTable, 1).GetCount()
}

// ListConsumers returns the consumers of g in the order of their names.
func (s *Stream) ListConsumers(g *Group) []*Consumer {
	return listRows(s, s.findTables(g.firstTable+consumerTable, 1), s.decodeConsumer)
}

// FindConsumer returns nil if no consumer of g has name.
func (s *Stream) FindConsumer(g *Group, name []byte) *Consumer {
	if !s.seekRow(g.buildKey(consumerTable, name)) {
		return nil
	}
	return s.decodeConsumer(s.getGroupTree().GetEntry())
}

// PutConsumer stores a result of FindConsumer, or a new consumer with an unused name.
func (s *Stream) PutConsumer(g *Group, consumer *Consumer) {
	if consumer.number == 0 {
		g.lastConsumerNumber++
		consumer.number = g.lastConsumerNumber
		s.PutGroup(g)
	}
	s.putRow(g.buildKey(consumerTable, consumer.Name), encodeValue(s, consumer, serializeConsumer))
	s.recordEdit(EditPutConsumer, [][]byte{g.Name, consumer.Name}, consumer.SeenTime, consumer.ActiveTime)
}

// RemoveConsumer removes a consumer that has no pending entry.
func (s *Stream) RemoveConsumer(g *Group, consumer *Consumer) {
	s.removeRow(g.buildKey(consumerTable, consumer.Name))
	s.recordEdit(EditRemoveConsumer, [][]byte{g.Name, consumer.Name})
}

// FindPendingRange returns the positions, for GetPendingID, of the pending entries from first through last. They are
// those of consumer, or of the whole group if that is nil. Each modification invalidates them.
func (s *Stream) FindPendingRange(g *Group, consumer *Consumer, first, last StreamID) Range {
	var consumerNumber uint64
	if consumer != nil {
		consumerNumber = consumer.number
	}
	start, _ := s.getGroupTree().SeekKey(s.buildPendingKey(g, consumerNumber, first))
	end, isFound := s.getGroupTree().SeekKey(s.buildPendingKey(g, consumerNumber, last))
	if isFound {
		end++
	}
	return Range{start, max(start, end)}
}

// FindAllPending is FindPendingRange for all IDs.
func (s *Stream) FindAllPending(g *Group, consumer *Consumer) Range {
	return s.FindPendingRange(g, consumer, StreamID{}, MaxStreamID)
}

func (s *Stream) decodePendingID(entry btree.Entry) StreamID {
	name := entry.LoadName()
	if len(name) < streamIDBytes {
		s.forest.ReportCorruption("the key of a pending entry has no ID")
		return StreamID{}
	}
	return StreamID{binary.BigEndian.Uint64(name[len(name)-streamIDBytes:]), binary.BigEndian.Uint64(name[len(name)-streamIDBytes/2:])}
}

// ListPendingIDs returns the IDs at positions.
func (s *Stream) ListPendingIDs(positions Range) []StreamID {
	return listRows(s, positions, s.decodePendingID)
}

// GetPendingID returns the ID at position, or zero after a failure.
func (s *Stream) GetPendingID(position int) StreamID {
	if !s.hasFailed() && s.getGroupTree().SeekRank(position) {
		return s.decodePendingID(s.getGroupTree().GetEntry())
	}
	return StreamID{}
}

// VisitPending visits the pending entries of g at positions.
func (s *Stream) VisitPending(g *Group, positions Range, visit func(PendingEntry) bool) {
	visitRange(s.getGroupTree(), positions, FromFirst, func(entry btree.Entry) bool {
		pending, isFound := s.FindPending(g, s.decodePendingID(entry))
		if !isFound {
			s.forest.ReportCorruption("a consumer owns an entry that is not pending")
		}
		return isFound && visit(pending)
	})
}

// FindPending returns the pending entry of g with id.
func (s *Stream) FindPending(g *Group, id StreamID) (_ PendingEntry, isFound bool) {
	s.decodedPending = PendingEntry{ID: id}
	if isFound = s.seekRow(s.buildPendingKey(g, 0, id)); isFound {
		decodeValue(s, s.getGroupTree().GetEntry(), &s.decodedPending, serializePendingEntry)
	}
	return s.decodedPending, isFound && !s.hasFailed()
}

// PutPending makes id a pending entry of consumer, and of no other consumer of g.
func (s *Stream) PutPending(g *Group, consumer *Consumer, id StreamID, deliveryTime, deliveryCount int64) {
	s.recordEdit(EditPutPending, [][]byte{g.Name, consumer.Name}, int64(id.Milliseconds), int64(id.Sequence), deliveryTime, deliveryCount)
	previous, isFound := s.FindPending(g, id)
	s.decodedPending = PendingEntry{id, consumer.Name, deliveryTime, deliveryCount, consumer.number}
	s.putValue(s.getGroupTree(), isFound, s.buildPendingKey(g, 0, id), encodeValue(s, &s.decodedPending, serializePendingEntry))
	if previous.consumerNumber == consumer.number {
		return
	}
	if isFound {
		s.removeRow(s.buildPendingKey(g, previous.consumerNumber, id))
	}
	s.putRow(s.buildPendingKey(g, consumer.number, id), nil)
}

// RemovePending reports whether id was pending in g.
func (s *Stream) RemovePending(g *Group, id StreamID) bool {
	pending, isFound := s.FindPending(g, id)
	if isFound {
		s.getGroupTree().Remove()
		s.removeRow(s.buildPendingKey(g, pending.consumerNumber, id))
		s.recordEdit(EditRemovePending, [][]byte{g.Name}, int64(id.Milliseconds), int64(id.Sequence))
	}
	return isFound
}
