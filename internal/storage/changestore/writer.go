package changestore

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/keychange"
)

const (
	writeInterval   = 50 * time.Millisecond
	maxSegmentBytes = 64 << 20
	// maxPendingBytes bounds the changes that wait for the disk. Overflow drops them, and starts a new run.
	maxPendingBytes = 256 << 20
	// targetBlockBytes ends a block at the next checkpoint. It also bounds the buffers that are reused.
	targetBlockBytes = 4 << 20
)

// pendingBlock is a block before its compression.
type pendingBlock struct {
	extent
	proposals []byte
	// metadata is that of the checkpoint.
	metadata []byte
	// followsGap starts a run, which has the changes above this block.
	followsGap bool
}

func (b *pendingBlock) addPositions(lowest, highest order.Position) {
	if len(b.proposals) == 0 || lowest.IsBefore(b.lowest) {
		b.lowest = lowest
	}
	b.highest = selectLater(b.highest, highest)
}

// Writer appends the changes of one replica. Only the goroutine that has the state machine may call its methods, except for Sync.
type Writer struct {
	store *Store
	key   logKey
	// open has the executions since the last checkpoint.
	open pendingBlock
	// last has the highest positions that were passed to the log.
	last extent

	mutex        sync.Mutex
	pending      []pendingBlock
	pendingBytes int
	spareBuffer  []byte

	syncRequests chan chan struct{}
	stop, done   chan struct{}

	// The remaining fields are owned by runAppender.
	file       vfs.File
	openTime   time.Time
	fileBytes  int64
	nextNumber uint64
	// written is the highest position in the blocks of the run.
	written order.Position
	// hasGap means that the last block was not written.
	hasGap          bool
	slots           slotmap.Table
	slotsEpoch      order.Epoch
	payload, output []byte
}

// OpenWriter returns the Writer of a replica, which must be the only one of id. The caller first calls ResumeAt.
func (s *Store) OpenWriter(id slotmap.PartitionID) (*Writer, error) {
	w := &Writer{store: s, key: logKey{partition: id}, syncRequests: make(chan chan struct{}), stop: make(chan struct{}), done: make(chan struct{})}
	s.updateLog(w.key, func(log *partitionLog) { log.hasWriter = true })
	if err := w.recoverEnd(); err != nil {
		s.updateLog(w.key, func(log *partitionLog) { log.hasWriter = false })
		return nil, fmt.Errorf("open the change feed of partition %d: %w", id, err)
	}
	go w.runAppender()
	return w, nil
}

// recoverEnd finds the last valid block, and makes it durable. It deletes the last segments that have none.
func (w *Writer) recoverEnd() error {
	for segments := w.store.copyLog(w.key).segments; len(segments) > 0; segments = w.store.copyLog(w.key).segments {
		last := segments[len(segments)-1]
		path := w.store.getPath(w.key, last)
		headers, err := w.recoverSegment(path)
		if err != nil {
			w.store.options.Logger.Warn("discarding an unreadable file of the change feed", "error", err)
		}
		if len(headers) > 0 {
			w.nextNumber, w.written = last.firstNumber+uint64(len(headers)), last.after
			for _, h := range headers {
				w.last.checkpoint, w.last.complete = selectLater(w.last.checkpoint, h.checkpoint), selectLater(w.last.complete, h.complete)
				w.written = selectLater(w.written, selectLater(h.highest, h.checkpoint))
			}
			return nil
		}
		w.store.updateLog(w.key, func(log *partitionLog) { log.segments = slices.Clip(log.segments[:len(log.segments)-1]) })
		if err := w.store.options.FileSystem.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) recoverSegment(path string) ([]blockHeader, error) {
	file, err := w.store.options.FileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // Sync reports any error.
	headers, err := readHeaders(file)
	if invalid := slices.IndexFunc(headers, func(h blockHeader) bool { _, err := h.readPayload(file); return err != nil }); invalid >= 0 {
		headers = headers[:invalid]
	}
	if err = cmp.Or(err, file.Sync()); err != nil {
		return nil, err
	}
	return headers, nil
}

// ResumeAt states that the replica continues at a checkpoint of its own, and executes everything that this lacks.
func (w *Writer) ResumeAt(checkpoint order.Position) {
	if w.last.checkpoint.IsBefore(checkpoint) {
		w.SkipTo(checkpoint)
	}
}

// SkipTo states that the replica continues at a snapshot of another one. It precedes the installation of that.
func (w *Writer) SkipTo(position order.Position) {
	if w.last.complete.IsBefore(position) {
		w.last = extent{checkpoint: position, complete: position}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.pending = append(w.pending, pendingBlock{extent: w.last, followsGap: true})
	}
}

// AddProposal copies p.
func (w *Writer) AddProposal(p keychange.Proposal) {
	w.open.addPositions(p.Position, p.Position)
	encoder := codec.NewEncoder(w.open.proposals)
	keychange.SerializeProposal(encoder, &p)
	w.open.proposals = encoder.GetBytes()
}

// AddCheckpoint passes the added proposals to the log. Every one at or below complete has been added. It retains metadata.
func (w *Writer) AddCheckpoint(checkpoint, complete order.Position, metadata []byte) {
	added := w.open
	added.checkpoint, added.complete, added.metadata = checkpoint, complete, metadata
	w.last.checkpoint, w.last.complete = selectLater(w.last.checkpoint, checkpoint), selectLater(w.last.complete, complete)
	w.last.highest = selectLater(w.last.highest, added.highest)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.open = pendingBlock{}
	if w.pendingBytes > maxPendingBytes {
		w.store.options.Logger.Warn("the disk is slower than the change feed, so this node lacks some changes", "partition", w.key.partition)
		added.proposals, added.highest, added.followsGap = nil, w.last.highest, true
		w.pending, w.pendingBytes = nil, 0
	}
	w.pendingBytes += len(added.proposals)
	if count := len(w.pending); count > 0 && w.pending[count-1].canAbsorb(&added) {
		merged := &w.pending[count-1]
		if len(added.proposals) > 0 {
			merged.addPositions(added.lowest, added.highest)
		}
		merged.checkpoint, merged.complete, merged.metadata = checkpoint, complete, metadata
		merged.proposals, w.open.proposals = append(merged.proposals, added.proposals...), reuseBuffer(added.proposals)
	} else {
		w.pending, w.open.proposals, w.spareBuffer = append(w.pending, added), w.spareBuffer, nil
	}
}

// canAbsorb is false for another epoch, so that each slot table has a block.
func (b *pendingBlock) canAbsorb(next *pendingBlock) bool {
	return !b.followsGap && !next.followsGap && b.checkpoint.Epoch == next.checkpoint.Epoch && len(b.proposals) < targetBlockBytes
}

func reuseBuffer(buffer []byte) []byte {
	if cap(buffer) > targetBlockBytes {
		return nil
	}
	return buffer[:0]
}

// Sync makes the added checkpoints durable. The store's files must not get a checkpoint before that (rule F2). Any goroutine may call it.
func (w *Writer) Sync() {
	synced := make(chan struct{})
	select {
	case w.syncRequests <- synced:
		<-synced
	case <-w.done:
	}
}

// Close syncs and closes the files.
func (w *Writer) Close() {
	close(w.stop)
	<-w.done
}

func (w *Writer) runAppender() {
	defer close(w.done)
	ticker := time.NewTicker(writeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			w.writePending()
		case synced := <-w.syncRequests:
			if w.writePending(); w.file != nil {
				w.checkError(w.file.SyncData())
			}
			close(synced)
		case <-w.stop:
			w.writePending()
			w.checkError(w.closeSegment())
			w.store.updateLog(w.key, func(log *partitionLog) { log.hasWriter = false })
			return
		}
	}
}

// checkError ends the run after an error. The replica continues, since other nodes have its changes too.
func (w *Writer) checkError(err error) {
	if err == nil {
		return
	}
	if !w.hasGap {
		w.store.options.Logger.Warn("cannot write the change feed, so this node lacks some changes", "partition", w.key.partition, "error", err)
	}
	w.hasGap = true
	_ = w.closeSegment() // The first error is reported.
}

func (w *Writer) writePending() {
	w.mutex.Lock()
	blocks := w.pending
	w.pending, w.pendingBytes = nil, 0
	w.mutex.Unlock()
	for index := range blocks {
		w.checkError(w.writeBlock(&blocks[index]))
	}
	if len(blocks) > 0 {
		w.mutex.Lock()
		w.spareBuffer = reuseBuffer(blocks[0].proposals)
		w.mutex.Unlock()
	}
}

func (w *Writer) writeBlock(b *pendingBlock) error {
	next := segment{firstNumber: w.nextNumber, after: w.written, isRunStart: w.hasGap || b.followsGap}
	end := selectLater(b.highest, b.checkpoint)
	if w.written = selectLater(w.written, end); b.followsGap {
		next.after, w.written = end, end
	}
	if w.file == nil || next.isRunStart || w.fileBytes >= maxSegmentBytes || time.Since(w.openTime) >= w.store.options.getSegmentDuration() {
		if err := w.startSegment(next); err != nil {
			return err
		}
	}
	if w.slots == nil || w.slotsEpoch != b.checkpoint.Epoch {
		w.slots, w.slotsEpoch = w.store.options.DecodeSlots(b.metadata), b.checkpoint.Epoch
	}
	w.payload = append(w.slots.AppendEncoding(reuseBuffer(w.payload)), b.proposals...)
	const payloadOffset = headerBytes + crc32.Size
	w.output = slices.Grow(reuseBuffer(w.output), payloadOffset+s2.MaxEncodedLen(len(w.payload)))
	w.output = w.output[:payloadOffset+len(s2.Encode(w.output[payloadOffset:cap(w.output)], w.payload))] //nolint:staticcheck // Its successor MinLZ limits a block to 8 MiB, which one proposal can exceed.
	header := blockHeader{uint32(len(w.output) - payloadOffset), computeChecksum(w.output[payloadOffset:]), b.extent, w.fileBytes + payloadOffset}
	header.encodeInto(w.output)
	if _, err := w.file.Write(w.output); err != nil {
		return err
	}
	w.fileBytes, w.nextNumber, w.hasGap = w.fileBytes+int64(len(w.output)), w.nextNumber+1, false
	w.store.updateLog(w.key, func(log *partitionLog) { log.openHeaders = append(log.openHeaders, header) })
	return nil
}

func (w *Writer) startSegment(next segment) (err error) {
	fileSystem := w.store.options.FileSystem
	if err := cmp.Or(w.closeSegment(), diskfile.CreateDirectory(fileSystem, w.store.getDirectory(w.key))); err != nil {
		return err
	}
	file, err := fileSystem.Create(w.store.getPath(w.key, next), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, w.openTime, w.fileBytes, next.writeTime = file, time.Now(), 0, time.Now()
	w.store.updateLog(w.key, func(log *partitionLog) { log.segments, log.openHeaders = append(log.segments, next), []blockHeader{} })
	return diskfile.SyncDirectory(fileSystem, w.store.getDirectory(w.key))
}

// closeSegment deletes a segment without a block, whose number the next one takes.
func (w *Writer) closeSegment() error {
	if w.file == nil {
		return nil
	}
	err := errors.Join(w.file.SyncData(), w.file.Close())
	var last segment
	w.store.updateLog(w.key, func(log *partitionLog) {
		count := len(log.segments)
		last, log.segments, log.openHeaders = log.segments[count-1], slices.Clip(log.segments[:count-1]), nil
		if last.writeTime = time.Now(); w.fileBytes > 0 {
			log.segments = append(log.segments, last)
		}
	})
	if w.file = nil; w.fileBytes == 0 {
		err = errors.Join(err, w.store.options.FileSystem.Remove(w.store.getPath(w.key, last)))
	}
	return err
}
