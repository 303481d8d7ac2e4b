// Package changehistory retains the recent row changes of one replica in memory, while a backup follows them.
// A change has the position of its proposal, so a reader can continue at any other replica (rule X20).
package changehistory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// maxSpareBytes bounds the encoding buffer that is kept between checkpoints.
const maxSpareBytes = 4 << 20

// ErrNotRetained reports that a History lacks some changes after the requested position.
var ErrNotRetained = errors.New("the replica does not retain the changes after that position")

// RowChange is one write of a row. An empty Value deletes it.
type RowChange struct {
	rowformat.Row
	// LargeValue, unless nil, makes Value the head of a record. Its StoredLength refers to the previous version of the row.
	LargeValue *rowformat.LargeValue
	// KeptTailLength is the number of last bytes of the previous value that follow those of LargeValue.
	KeptTailLength int
}

// keptTailFlag marks an encoded StoredLength that a KeptTailLength follows. No value is that long.
const keptTailFlag = 1 << 31

// JoinRow returns the whole row of a change with a LargeValue, from the previous version of that row.
func (c RowChange) JoinRow(previousRow []byte) ([]byte, error) {
	value := *c.LargeValue
	if c.KeptTailLength > 0 {
		var previous rowformat.Record
		if err := previous.DecodeRecord(previousRow); err != nil || len(previous.Value) < c.KeptTailLength {
			return nil, cmp.Or(err, fmt.Errorf("the previous value has %d bytes, expected at least %d", len(previous.Value), c.KeptTailLength))
		}
		value.Suffix = slices.Concat(value.Suffix, previous.Value[len(previous.Value)-c.KeptTailLength:])
	}
	return value.JoinRow(c.Value, previousRow)
}

// SerializeRowChange serializes a RowChange.
func SerializeRowChange(c *codec.Coder, change *RowChange) {
	codec.Bytes(c, &change.StorageKey)
	codec.Bytes(c, &change.Value)
	codec.Optional(c, &change.LargeValue, func(c *codec.Coder, value *rowformat.LargeValue) {
		storedLength, tailLength := uint32(value.StoredLength), uint32(change.KeptTailLength)
		if tailLength > 0 {
			storedLength |= keptTailFlag
		}
		if codec.Unsigned(c, &storedLength); storedLength&keptTailFlag != 0 {
			codec.Unsigned(c, &tailLength)
		}
		if c.IsDecoding() {
			value.StoredLength, change.KeptTailLength = int(storedLength&^keptTailFlag), int(tailLength)
		}
		codec.Bytes(c, &value.Suffix)
	})
}

// Change is a RowChange with the position of its proposal, and the Unix time of that position.
type Change struct {
	RowChange
	Position order.Position
	Time     order.Timestamp
}

func serializeChange(c *codec.Coder, change *Change, base order.Timestamp) {
	codec.Unsigned(c, &change.Position.Epoch)
	codec.Signed(c, &change.Position.Timestamp, base)
	SerializeRowChange(c, &change.RowChange)
}

// ClockReading is the protocol clock and the Unix time at one instant. Unix is zero while the node cannot tell the time.
type ClockReading struct {
	Protocol, Unix order.Timestamp
	// GetLag, unless nil, returns what to add to a proposal's timestamp to get a time of this protocol clock that is not
	// before its request. MinLag and MaxLag bound its results.
	GetLag         func(order.Timestamp) time.Duration
	MinLag, MaxLag time.Duration
}

// dateProposal returns the Unix time of the proposal with timestamp.
func (r *ClockReading) dateProposal(timestamp order.Timestamp) order.Timestamp {
	if r.GetLag == nil {
		return r.convertTimestamp(timestamp, 0)
	}
	return r.convertTimestamp(timestamp, r.GetLag(timestamp))
}

// convertTimestamp returns the Unix time at which the protocol clock read timestamp plus lag, and at most that of the reading.
func (r *ClockReading) convertTimestamp(timestamp order.Timestamp, lag time.Duration) order.Timestamp {
	laggedClock := r.Protocol.Add(-lag)
	return r.Unix - (laggedClock - min(max(timestamp, 0), laggedClock))
}

// Options are those of the latest lease.
type Options struct {
	// MaxBytes bounds the retained changes. The oldest are dropped, whether or not they were read.
	MaxBytes  int
	ReadClock func() ClockReading
}

// block has the changes of one checkpoint, in execution order. It is immutable once it has a Unix time, and is not read before.
type block struct {
	// No change is above checkpoint. No later block has one at or below complete.
	checkpoint, complete order.Position
	clock                ClockReading
	addedAt              time.Time
	changeCount          int
	encoded              []byte
}

func (b *block) countBytes() int {
	const overheadBytes = 192
	return overheadBytes + len(b.encoded)
}

// History is safe for concurrent use, but calls of AddCheckpoint and Clear must not overlap. The zero value has no lease.
type History struct {
	isLeased    atomic.Bool
	spareBuffer []byte // owned by AddCheckpoint

	mutex   sync.Mutex
	options Options
	leases  map[uint64]*time.Timer
	// blocks, unless empty, have every change above start and at or below the last block's complete position.
	start     order.Position
	blocks    []*block
	byteCount int
}

// SetLease makes the history record changes for duration. Zero ends the lease. The end of the last one frees the changes.
func (h *History) SetLease(id uint64, duration time.Duration, options Options) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous := h.leases[id]; previous != nil {
		previous.Stop()
	}
	if duration == 0 {
		h.removeLeaseLocked(id)
		return
	}
	if h.leases == nil {
		h.leases = map[uint64]*time.Timer{}
	}
	var expiry *time.Timer
	expiry = time.AfterFunc(duration, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.leases[id] == expiry {
			h.removeLeaseLocked(id)
		}
	})
	h.leases[id], h.options = expiry, options
	h.isLeased.Store(true)
}

// SetInitialLease makes the replica of a new partition record its first changes, until a following backup has learned of it.
func (h *History) SetInitialLease() {
	const duration, maxBytes = 10 * time.Second, 32 << 20
	h.SetLease(0, duration, Options{MaxBytes: maxBytes, ReadClock: func() ClockReading { return ClockReading{} }})
}

func (h *History) removeLeaseLocked(id uint64) {
	if delete(h.leases, id); len(h.leases) == 0 {
		h.isLeased.Store(false)
		h.blocks, h.byteCount = nil, 0
	}
}

// IsLeased reports whether AddCheckpoint must be called.
func (h *History) IsLeased() bool { return h.isLeased.Load() }

// Clear drops all changes. It must be called when the replica skips proposals.
func (h *History) Clear() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.blocks, h.byteCount = nil, 0
}

// AddCheckpoint copies the changes that the store gains between the checkpoints at previous and checkpoint. Every proposal
// at or below complete has been executed. It ignores Change.Time.
func (h *History) AddCheckpoint(previous, checkpoint, complete order.Position, visitChanges func(visit func(*Change))) {
	h.mutex.Lock()
	options := h.options
	h.mutex.Unlock()
	added, encoder := &block{checkpoint: checkpoint, complete: complete, clock: options.ReadClock(), addedAt: time.Now()}, codec.NewEncoder(h.spareBuffer[:0])
	visitChanges(func(change *Change) {
		serializeChange(encoder, change, added.clock.Protocol)
		added.changeCount++
	})
	if added.encoded = encoder.GetBytes(); cap(added.encoded) <= maxSpareBytes {
		h.spareBuffer, added.encoded = added.encoded, bytes.Clone(added.encoded)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.leases) == 0 {
		return
	}
	if len(h.blocks) == 0 {
		h.start = previous
	}
	for index := len(h.blocks) - 1; added.clock.Unix != 0 && index >= 0 && h.blocks[index].clock.Unix == 0; index-- {
		h.blocks[index].clock.Unix = added.clock.Unix.Add(h.blocks[index].addedAt.Sub(added.addedAt)) // That is a monotonic duration.
	}
	for h.blocks, h.byteCount = append(h.blocks, added), h.byteCount+added.countBytes(); h.byteCount > options.MaxBytes; {
		h.start, h.byteCount = h.blocks[0].checkpoint, h.byteCount-h.blocks[0].countBytes()
		h.blocks[0], h.blocks = nil, h.blocks[1:]
	}
}

// Range is the positions above After and at or below Through.
type Range struct {
	After, Through order.Position
	// AfterTime and ThroughTime are their Unix times. ThroughTime is zero at the end of an epoch.
	AfterTime, ThroughTime order.Timestamp
	// IsTruncated means that the size limit of the read has ended the range.
	IsTruncated bool
}

// selectBlocks returns the blocks with the changes of a Range that starts at after, or nil if none is complete yet.
func (h *History) selectBlocks(after order.Position, targetBytes int) ([]*block, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.leases) == 0 || len(h.blocks) > 0 && after.IsBefore(h.start) {
		return nil, ErrNotRetained
	}
	first, _ := slices.BinarySearchFunc(h.blocks, after.GetNext(), func(b *block, position order.Position) int { return b.checkpoint.Compare(position) })
	end, byteCount := first, 0
	for index := first; index < len(h.blocks) && h.blocks[index].clock.Unix != 0 && (end == first || byteCount < targetBytes); index++ {
		if byteCount += len(h.blocks[index].encoded); after.IsBefore(h.blocks[index].complete) {
			end = index + 1
		}
	}
	return slices.Clone(h.blocks[first:end]), nil
}

// ReadChanges returns all changes of a Range of about targetBytes that starts at after, in position order.
// Its Through equals after if no later position is complete.
func (h *History) ReadChanges(after order.Position, targetBytes int) (Range, []Change, error) {
	blocks, err := h.selectBlocks(after, targetBytes)
	if len(blocks) == 0 {
		return Range{After: after, Through: after}, nil, err
	}
	last := blocks[len(blocks)-1]
	read := Range{After: after, Through: last.complete, AfterTime: blocks[0].clock.convertTimestamp(after.Timestamp, blocks[0].clock.MaxLag)}
	if read.Through.GetNext().Epoch == read.Through.Epoch {
		read.ThroughTime = last.clock.convertTimestamp(read.Through.Timestamp, last.clock.MinLag)
	}
	changeCount, byteCount := 0, 0
	for _, b := range blocks {
		changeCount, byteCount = changeCount+b.changeCount, byteCount+len(b.encoded)
	}
	read.IsTruncated = byteCount >= targetBytes
	changes := make([]Change, 0, changeCount)
	var change Change
	for _, b := range blocks {
		decoder := codec.NewDecoder(b.encoded)
		for range b.changeCount {
			change = Change{}
			if serializeChange(decoder, &change, b.clock.Protocol); after.IsBefore(change.Position) && !read.Through.IsBefore(change.Position) {
				change.Time = b.clock.dateProposal(change.Position.Timestamp)
				changes = append(changes, change)
			}
		}
		if err := decoder.Finish(); err != nil {
			return Range{}, nil, err
		}
	}
	slices.SortStableFunc(changes, func(a, b Change) int { return a.Position.Compare(b.Position) })
	return read, changes, nil
}
