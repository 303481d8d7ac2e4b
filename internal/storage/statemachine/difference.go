package statemachine

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"iter"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A transfer omits the rows that its receiver has already. On request, the receiver sends the hashes of its own rows, the base,
// in key order. The sender replaces each row that has one of those hashes by a reference. Neither needs a history of changes.
const (
	// A hashFrame ends at this many rows, or bytes of rows.
	maxHashedRows, maxHashedBytes = 4096, 1 << 20
	// hashWindow bounds the requested frames that the sender has not used.
	hashWindow = 64
	// keptBytesPerThrottledByte discounts the rows that the sender only reads.
	keptBytesPerThrottledByte = 8
)

// rowHasher computes a GMAC. Its key is random for each transfer, so no client can choose rows with equal hashes.
type rowHasher struct {
	mac         cipher.AEAD
	nonce, hash []byte
}

func newRowHasher(key []byte) (*rowHasher, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	mac, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	return &rowHasher{mac: mac, nonce: make([]byte, mac.NonceSize())}, nil
}

// hashRow takes a result of appendRow.
func (h *rowHasher) hashRow(encoded []byte) uint64 {
	h.hash = h.mac.Seal(h.hash[:0], h.nonce, nil, encoded)
	return binary.LittleEndian.Uint64(h.hash)
}

// hashFrame describes the rows of the base after those of the previous frame, through lastKey. The last frame has none.
type hashFrame struct {
	hashKey, lastKey []byte
	hashes           []uint64
}

func (f *hashFrame) serializeFields(c *codec.Coder) {
	codec.Bytes(c, &f.hashKey)
	codec.Bytes(c, &f.lastKey)
	codec.Slice(c, &f.hashes, codec.Fixed)
}

// keptRows refers to the next keptCount rows of the base, after skippedCount others. If it is zero, a row of the stream follows.
type keptRows struct{ keptCount, skippedCount uint64 }

func (k *keptRows) serializeFields(c *codec.Coder) {
	if codec.Unsigned(c, &k.keptCount); k.keptCount > 0 {
		codec.Unsigned(c, &k.skippedCount)
	}
}

// TransferBase offers the rows of a snapshot to one transfer. It must end with Close, before that snapshot.
type TransferBase struct {
	writer  frameWriter
	hashKey []byte
	// The rows are read once for their hashes, and once for the references.
	hashedRows, keptRows rowIterator
	hasSentAllHashes     bool
}

type rowIterator struct {
	next func() (key, value []byte, ok bool)
	stop func()
}

func (s *Snapshot) newRowIterator() rowIterator {
	next, stop := iter.Pull2(func(yield func(key, value []byte) bool) { s.Scan(nil, nil, yield) })
	return rowIterator{next, stop}
}

// NewTransferBase returns a base that writes its hashes to output.
func (s *Snapshot) NewTransferBase(output io.Writer) *TransferBase {
	b := &TransferBase{writer: frameWriter{output: output}, hashKey: make([]byte, aes.BlockSize), hashedRows: s.newRowIterator(), keptRows: s.newRowIterator()}
	_, _ = rand.Read(b.hashKey) // never fails
	return b
}

// Close ends the scans of the snapshot.
func (b *TransferBase) Close() {
	b.hashedRows.stop()
	b.keptRows.stop()
}

var errNoBase = fmt.Errorf("%w: it refers to rows that the receiver has not offered", ErrInvalidSnapshot)

// sendHashes answers a request with the next hashFrame, unless the last one was sent.
func (b *TransferBase) sendHashes() error {
	if b == nil {
		return errNoBase
	}
	hasher, err := newRowHasher(b.hashKey)
	if err != nil || b.hasSentAllHashes {
		return err
	}
	frame, encoded := hashFrame{hashKey: b.hashKey}, []byte(nil)
	for byteCount := 0; len(frame.hashes) < maxHashedRows && byteCount < maxHashedBytes; byteCount += len(encoded) {
		key, value, ok := b.hashedRows.next()
		if !ok {
			break
		}
		encoded = appendRow(encoded[:0], key, value)
		frame.lastKey, frame.hashes = append(frame.lastKey[:0], key...), append(frame.hashes, hasher.hashRow(encoded))
	}
	encoder := codec.NewEncoder(make([]byte, frameHeaderSize))
	frame.serializeFields(encoder)
	b.writer.writeFrame(encoder.GetBytes())
	b.hasSentAllHashes = len(frame.hashes) == 0
	return b.writer.err
}

func (b *TransferBase) visitKeptRows(rows keptRows, visit func(key, value []byte) error) (err error) {
	if b == nil {
		return errNoBase
	}
	for rows.keptCount > 0 && err == nil {
		switch key, value, ok := b.keptRows.next(); {
		case !ok:
			return errNoBase
		case rows.skippedCount > 0:
			rows.skippedCount--
		default:
			rows.keptCount, err = rows.keptCount-1, visit(key, value)
		}
	}
	return err
}

// baseMatcher is the sender's position in the base.
type baseMatcher struct {
	frames chan hashFrame // is closed after the last frame, or after readErr is set
	// requestedCount counts the requests whose frame was not taken from frames.
	requestedCount int
	readErr        error
	isExhausted    bool

	frame  hashFrame
	hasher *rowHasher
	// indexes is empty until a row differs from that at nextIndex of frame.
	indexes   map[uint64]int
	nextIndex int
	// pending is a reference that is not written yet. passedCount counts the later rows of earlier frames.
	pending     keptRows
	passedCount uint64
}

// newBaseMatcher reads hashInput until the last frame or an error. If hashInput is nil, no row matches.
func newBaseMatcher(hashInput io.Reader) *baseMatcher {
	m := &baseMatcher{frames: make(chan hashFrame, hashWindow), isExhausted: hashInput == nil, indexes: map[uint64]int{}}
	if hashInput != nil {
		go func() {
			m.readErr = m.readFrames(&frameReader{input: hashInput})
			close(m.frames)
		}()
	}
	return m
}

// readFrames never waits for the sender, so no write of the receiver does.
func (m *baseMatcher) readFrames(reader *frameReader) error {
	for {
		payload, err := reader.readFrame()
		if err != nil {
			return fmt.Errorf("read the hashes of the receiver's rows: %w", err)
		}
		frame, decoder := hashFrame{}, codec.NewDecoder(bytes.Clone(payload))
		frame.serializeFields(decoder)
		if err := finishFrame(decoder); err != nil || len(frame.hashes) == 0 {
			return err
		}
		select {
		case m.frames <- frame:
		default:
			return fmt.Errorf("%w: the receiver sent over %d unrequested frames", ErrInvalidSnapshot, hashWindow)
		}
	}
}

// needsFrame reports whether key is beyond the current frame, and another may follow.
func (m *baseMatcher) needsFrame(key []byte) bool {
	return !m.isExhausted && (m.hasher == nil || bytes.Compare(key, m.frame.lastKey) > 0)
}

func (m *baseMatcher) requestFrames(writer *frameWriter) {
	for ; m.requestedCount < hashWindow; m.requestedCount++ {
		writer.writeFrame(append(make([]byte, frameHeaderSize), frameOfHashRequest))
	}
}

// takeFrame waits for the next requested frame.
func (m *baseMatcher) takeFrame() (err error) {
	m.passedCount, m.nextIndex, m.requestedCount = m.passedCount+uint64(len(m.frame.hashes)-m.nextIndex), 0, m.requestedCount-1
	clear(m.indexes)
	if m.frame = <-m.frames; len(m.frame.hashes) == 0 {
		m.isExhausted, m.requestedCount = true, 0
		return m.readErr
	}
	m.hasher, err = newRowHasher(m.frame.hashKey)
	return err
}

// findRow returns the index in the frame of a result of appendRow, or one below nextIndex.
func (m *baseMatcher) findRow(encoded []byte) int {
	if m.nextIndex == len(m.frame.hashes) {
		return -1
	}
	hash := m.hasher.hashRow(encoded)
	if m.frame.hashes[m.nextIndex] == hash {
		return m.nextIndex
	}
	if len(m.indexes) == 0 {
		for index, hash := range m.frame.hashes {
			m.indexes[hash] = index + 1
		}
	}
	return m.indexes[hash] - 1
}

// appendEntry appends a result of appendRow to the content of a frameOfRows, or else adds it to a reference.
func (m *baseMatcher) appendEntry(content, encoded []byte) (extended []byte, isKept bool) {
	index := m.findRow(encoded)
	if index < m.nextIndex {
		return append(append(m.appendReference(content), 0), encoded...), false
	}
	if skippedCount := m.passedCount + uint64(index-m.nextIndex); skippedCount > 0 {
		content = m.appendReference(content)
		m.pending.skippedCount = skippedCount
	}
	m.pending.keptCount, m.passedCount, m.nextIndex = m.pending.keptCount+1, 0, index+1
	return content, true
}

// appendReference appends the pending reference, if there is one.
func (m *baseMatcher) appendReference(content []byte) []byte {
	if m.pending.keptCount == 0 {
		return content
	}
	encoder := codec.NewEncoder(content)
	m.pending.serializeFields(encoder)
	m.pending = keptRows{}
	return encoder.GetBytes()
}
