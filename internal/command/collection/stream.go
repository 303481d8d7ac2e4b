package collection

import (
	"encoding/binary"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Stream is a log of entries with increasing IDs, and its consumer groups. journal/design/streams.md has the format.
// Unlike the other types it exists without entries, and most methods leave a sticky error to GetError.
type Stream struct {
	base
	header             StreamHeader
	exists, isModified bool
	// These are fields so that no access allocates them.
	coder                   codec.Coder
	nameBuffer, valueBuffer []byte
	decodedPending          PendingEntry
}

// StreamHeader is the state of a stream that its entries do not determine.
type StreamHeader struct {
	// LastID is at least the ID of each entry.
	LastID StreamID
	// MaxDeletedID is the highest ID that DeleteEntry has removed.
	MaxDeletedID StreamID
	// AddedCount includes removed entries.
	AddedCount int64
}

func serializeStreamHeader(c *codec.Coder, h *StreamHeader) {
	serializeStreamID(c, &h.LastID)
	serializeStreamID(c, &h.MaxDeletedID)
	codec.Signed(c, &h.AddedCount, 0)
}

// StreamEntry is an entry of a stream. Words alternates field names and values.
type StreamEntry struct {
	ID    StreamID
	Words [][]byte
}

func serializeWords(c *codec.Coder, words *[][]byte) { codec.Slice(c, words, codec.Bytes) }

// encodeValue returns bytes that are valid until its next call.
func encodeValue[T any](s *Stream, value *T, serialize func(*codec.Coder, *T)) []byte {
	s.coder = *codec.NewEncoder(s.valueBuffer[:0])
	serialize(&s.coder, value)
	s.valueBuffer = s.coder.GetBytes()
	return s.valueBuffer
}

func decodeValue[T any](s *Stream, entry btree.Entry, value *T, serialize func(*codec.Coder, *T)) {
	s.coder = *codec.NewDecoder(entry.LoadValue())
	if serialize(&s.coder, value); s.coder.Finish() != nil {
		s.forest.ReportCorruption("a value of the stream is malformed")
	}
}

func (s *Stream) getHeaderTree() *btree.Tree { return s.forest.GetTree(btree.KindSequence) }
func (s *Stream) getEntryTree() *btree.Tree  { return s.forest.GetTree(btree.KindKey64) }

// Open implements Collection.
func (s *Stream) Open(store btree.Store, descriptor []byte) error {
	s.header, s.isModified = StreamHeader{}, false
	if s.exists = s.base.Open(store, descriptor) == nil && s.getHeaderTree().SeekRank(0); s.exists {
		decodeValue(s, s.getHeaderTree().GetEntry(), &s.header, serializeStreamHeader)
	}
	return s.GetError()
}

// GetError returns the first failure since Open, which voids all results.
func (s *Stream) GetError() error { return s.forest.GetError() }

// Exists reports whether the stream has a header.
func (s *Stream) Exists() bool { return s.exists }

// IsModified reports whether the stream needs to be saved.
func (s *Stream) IsModified() bool { return s.isModified }

// GetCount returns the number of entries.
func (s *Stream) GetCount() int { return s.getEntryTree().GetCount() }

// GetHeader returns the zero value unless the stream exists.
func (s *Stream) GetHeader() StreamHeader { return s.header }

// SetHeader creates the stream unless it exists.
func (s *Stream) SetHeader(header StreamHeader) {
	s.header, s.exists = header, true
	s.recordEdit(EditSetHeader, nil, int64(header.LastID.Milliseconds), int64(header.LastID.Sequence), int64(header.MaxDeletedID.Milliseconds), int64(header.MaxDeletedID.Sequence), header.AddedCount)
	tree := s.getHeaderTree()
	s.putValue(tree, tree.SeekRank(0), btree.Key{}, encodeValue(s, &s.header, serializeStreamHeader))
}

// putValue stores value at the cursor of tree. isFound is the result of the seek for key.
func (s *Stream) putValue(tree *btree.Tree, isFound bool, key btree.Key, value []byte) {
	switch s.isModified = true; {
	case isFound:
		tree.SetValue(value)
	case tree.GetCount() == btree.MaxEntryCount:
		s.forest.RecordError(ErrFull)
	default:
		tree.Insert(key, value)
	}
}

// buildEntryKey returns a key whose name is the length and the significant bytes of the sequence number.
func (s *Stream) buildEntryKey(id StreamID) btree.Key {
	s.nameBuffer = binary.BigEndian.AppendUint64(append(s.nameBuffer[:0], 0), id.Sequence)
	name := s.nameBuffer
	for len(name) > 1 && name[1] == 0 {
		name = name[1:]
	}
	name[0] = byte(len(name) - 1)
	return btree.Key{SortKey: id.Milliseconds, Name: name}
}

func decodeEntryID(entry btree.Entry) StreamID {
	id, name := StreamID{Milliseconds: entry.GetSortKey()}, entry.LoadName()
	for index := 1; index < len(name); index++ {
		id.Sequence = id.Sequence<<8 | uint64(name[index])
	}
	return id
}

// maxWordLengthsBytes is what the encoded lengths of an entry's fields and values may add to rowformat.MaxValueBytes.
const maxWordLengthsBytes = 64 << 10

// getMaxEncodedBytes returns the limit on the encoding of words, which is negative if they exceed rowformat.MaxValueBytes.
func getMaxEncodedBytes(words [][]byte) int {
	byteCount := 0
	for _, word := range words {
		byteCount += len(word)
	}
	if byteCount > rowformat.MaxValueBytes {
		return -1
	}
	return rowformat.MaxValueBytes + maxWordLengthsBytes
}

// AppendEntry adds an entry, whose ID must be above those of all others, and creates the stream unless it exists.
func (s *Stream) AppendEntry(entry StreamEntry) error {
	return s.AppendLimitedEntry(entry, getMaxEncodedBytes(entry.Words))
}

// AppendLimitedEntry is AppendEntry with a limit on the encoded entry, which is rowformat.MaxValueBytes under cluster version 1.
func (s *Stream) AppendLimitedEntry(entry StreamEntry, maxEncodedBytes int) error {
	tree := s.getEntryTree()
	tree.SeekRank(tree.GetCount())
	if err := s.insertLimitedEntry(tree, s.buildEntryKey(entry.ID), encodeValue(s, &entry.Words, serializeWords), maxEncodedBytes); err != nil {
		return err
	}
	s.recordEdit(EditAppendEntry, entry.Words, int64(entry.ID.Milliseconds), int64(entry.ID.Sequence))
	s.SetHeader(StreamHeader{entry.ID, s.header.MaxDeletedID, max(s.header.AddedCount, s.header.AddedCount+1)})
	return s.GetError()
}

// FindEntry returns the number of entries before id, and whether one has id.
func (s *Stream) FindEntry(id StreamID) (rank int, isFound bool) {
	return s.getEntryTree().SeekKey(s.buildEntryKey(id))
}

// GetEntryLength returns the stored length of the fields and values of the entry with id, without loading them.
func (s *Stream) GetEntryLength(id StreamID) (byteCount int, isFound bool) {
	if _, isFound = s.FindEntry(id); isFound {
		byteCount = s.getEntryTree().GetEntry().GetValueLength()
	}
	return byteCount, isFound
}

// FindRangeAfter returns the ranks of the entries above id.
func (s *Stream) FindRangeAfter(id StreamID) Range {
	if !id.IsBefore(s.header.LastID) {
		return Range{s.GetCount(), s.GetCount()}
	}
	rank, _ := s.FindEntry(id.GetNext())
	return Range{rank, s.GetCount()}
}

// FindRange returns the ranks of the entries from first through last.
func (s *Stream) FindRange(first, last StreamID) Range {
	start, _ := s.FindEntry(first)
	return Range{start, max(start, s.FindRangeAfter(last).Start)}
}

// GetID returns the ID of the entry with rank, or zero if there is none.
func (s *Stream) GetID(rank int) StreamID {
	if tree := s.getEntryTree(); rank >= 0 && rank < s.GetCount() && tree.SeekRank(rank) {
		return decodeEntryID(tree.GetEntry())
	}
	return StreamID{}
}

// VisitRange visits the entries with ranks.
func (s *Stream) VisitRange(ranks Range, direction Direction, visit func(StreamEntry) bool) {
	var words [][]byte
	visitRange(s.getEntryTree(), ranks, direction, func(entry btree.Entry) bool {
		words = nil
		decodeValue(s, entry, &words, serializeWords)
		return !s.hasFailed() && visit(StreamEntry{decodeEntryID(entry), words})
	})
}

// LimitRange returns the shortest prefix of ranks whose entries have at least byteCount bytes, or all of ranks.
func (s *Stream) LimitRange(ranks Range, byteCount int) Range {
	return Range{ranks.Start, ranks.Start + visitRange(s.getEntryTree(), ranks, FromFirst, func(entry btree.Entry) bool {
		isIncluded := byteCount > 0
		byteCount -= entry.GetValueLength()
		return isIncluded
	})}
}

// DeleteEntry removes the entry with id, raises MaxDeletedID, and reports whether it existed.
func (s *Stream) DeleteEntry(id StreamID) bool {
	_, isFound := s.FindEntry(id)
	if isFound {
		s.getEntryTree().Remove()
		s.recordEdit(EditDeleteEntry, nil, int64(id.Milliseconds), int64(id.Sequence))
		if s.isModified = true; s.header.MaxDeletedID.IsBefore(id) {
			s.SetHeader(StreamHeader{s.header.LastID, id, s.header.AddedCount})
		}
	}
	return isFound
}

// RemoveRange removes the entries with ranks, in logarithmic time. A long range leaves garbage.
func (s *Stream) RemoveRange(ranks Range) {
	if removed := ranks.clampTo(s.GetCount()); removed.GetCount() > 0 {
		s.recordRemoval(removed)
	}
	s.removeRanks(s.getEntryTree(), ranks)
}

func (s *Stream) removeRanks(tree *btree.Tree, ranks Range) {
	if ranks = ranks.clampTo(tree.GetCount()); ranks.GetCount() > 0 {
		s.isModified = true
		tree.RemoveRange(ranks.Start, ranks.End, nil)
	}
	if ranks.GetCount() <= maxInlineSweepCount {
		s.forest.SweepGarbage(ranks.GetCount(), nil)
	}
}

// maxInlineSweepCount is the longest range whose removal frees its pages. It covers the batch of an approximate trim.
const maxInlineSweepCount = 128
