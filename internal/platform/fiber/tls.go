package fiber

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxEncryptedBytes is the plaintext of one write system call.
	maxEncryptedBytes = 128 << 10
	// maxQueuedRecordBytes ends a connection whose peer requests key updates and does not read the answers.
	maxQueuedRecordBytes = 2 * maxEncryptedBytes
	// recordHeaderBytes is the size of a record's header, whose last two bytes are the size of its body.
	recordHeaderBytes = 5
)

var (
	errRecordQueueFull = errors.New("tls: the peer does not read the answers to its key updates")
	recordBufferPool   = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// TLSConn is a TLS connection that NewSocket can move to the scheduler's poller. Until then it is an
// ordinary blocking connection, so its handshake runs on the caller's goroutine and delays no fiber.
type TLSConn struct {
	*tls.Conn
	records *recordStream
}

// NewTLSConn wraps connection with wrap, which is tls.Client or tls.Server.
func NewTLSConn(wrap func(net.Conn, *tls.Config) *tls.Conn, connection net.Conn, config *tls.Config) *TLSConn {
	records := &recordStream{Conn: connection}
	return &TLSConn{Conn: wrap(records, config), records: records}
}

// newSocket takes ownership of the connection, whose handshake must be complete.
func (c *TLSConn) newSocket() (Socket, error) {
	socket, err := NewSocket(c.records.Conn)
	if err != nil {
		return nil, err
	}
	c.records.socket = socket
	return &tlsSocket{session: c.Conn, records: c.records}, nil
}

// recordStream is the connection below crypto/tls. Once it has a socket, Read suspends the reading fiber,
// and Write only queues, because crypto/tls cannot resume a partial write.
type recordStream struct {
	net.Conn
	socket Socket

	// The arguments of the current tlsSocket.Read.
	reader       *Fiber
	readDeadline time.Time
	isTryRead    bool

	// The incomplete record: either headerSize bytes of its header have been read, or its body lacks missingBodySize.
	header                      [recordHeaderBytes]byte
	headerSize, missingBodySize int
	// hasPartialRecord is set if the latest Read continues a record. So it stays set until that record's plaintext is consumed.
	hasPartialRecord atomic.Bool

	// mutex is needed because the reader writes too: it answers key updates.
	mutex  sync.Mutex
	queued *bytes.Buffer
}

func (r *recordStream) Read(buffer []byte) (size int, err error) {
	r.hasPartialRecord.Store(r.headerSize > 0 || r.missingBodySize > 0)
	switch {
	case r.socket == nil:
		size, err = r.Conn.Read(buffer)
	case r.isTryRead:
		size, err = r.socket.TryRead(r.reader, buffer)
	default:
		size, err = r.socket.Read(r.reader, buffer, r.readDeadline)
	}
	r.trackRecords(buffer[:size])
	return size, err
}

// trackRecords follows the record boundaries in received, since crypto/tls does not report what it has buffered.
func (r *recordStream) trackRecords(received []byte) {
	for len(received) > r.missingBodySize {
		received, r.missingBodySize = received[r.missingBodySize:], 0
		size := copy(r.header[r.headerSize:], received)
		if received, r.headerSize = received[size:], r.headerSize+size; r.headerSize == recordHeaderBytes {
			r.headerSize, r.missingBodySize = 0, int(binary.BigEndian.Uint16(r.header[recordHeaderBytes-2:]))
		}
	}
	r.missingBodySize -= len(received)
}

func (r *recordStream) Write(buffer []byte) (int, error) {
	if r.socket == nil {
		return r.Conn.Write(buffer)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.queued == nil {
		r.queued = recordBufferPool.Get().(*bytes.Buffer)
		r.queued.Reset()
	}
	if r.queued.Len() > maxQueuedRecordBytes {
		_ = r.socket.Close()
		return 0, errRecordQueueFull
	}
	return r.queued.Write(buffer)
}

// takeQueued returns nil if no record is queued.
func (r *recordStream) takeQueued() (records *bytes.Buffer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records, r.queued = r.queued, nil
	return records
}

// tlsSocket encrypts and decrypts on the calling fiber. Encrypting commits to the bytes, so the write
// after a partial TryWrite must start with the bytes that it did not report as written.
type tlsSocket struct {
	session *tls.Conn
	records *recordStream

	// writeMutex is held while a writer is suspended, so the methods that must not wait only try it.
	writeMutex sync.Mutex
	// unsent is the rest of the records of unsentSize bytes of plaintext, or nil.
	unsent     *bytes.Buffer
	unsentSize int
	// closeAlertSize is the part of close_notify that CloseWrite has written.
	closeAlertSize atomic.Int32
}

func (s *tlsSocket) Read(f *Fiber, buffer []byte, deadline time.Time) (int, error) {
	s.records.reader, s.records.readDeadline, s.records.isTryRead = f, deadline, false
	return s.session.Read(buffer)
}

func (s *tlsSocket) TryRead(f *Fiber, buffer []byte) (int, error) {
	s.records.reader, s.records.isTryRead = f, true
	return s.session.Read(buffer)
}

func (s *tlsSocket) Write(f *Fiber, buffer []byte, deadline time.Time) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var stallTimeout time.Duration
	if len(buffer) > maxEncryptedBytes && !deadline.IsZero() {
		stallTimeout = time.Until(deadline)
	}
	for len(buffer) > 0 {
		if err := s.encryptPrefix(buffer); err != nil {
			return err
		}
		if err := s.records.socket.Write(f, s.unsent.Bytes(), deadline); err != nil {
			return err
		}
		if buffer = buffer[s.releaseUnsent():]; stallTimeout > 0 {
			deadline = time.Now().Add(stallTimeout)
		}
	}
	return nil
}

func (s *tlsSocket) TryWrite(buffer []byte) (writtenSize int) {
	if !s.writeMutex.TryLock() {
		return 0
	}
	defer s.writeMutex.Unlock()
	for writtenSize < len(buffer) && s.encryptPrefix(buffer[writtenSize:]) == nil {
		if s.unsent.Next(s.records.socket.TryWrite(s.unsent.Bytes())); s.unsent.Len() > 0 {
			break
		}
		writtenSize += s.releaseUnsent()
	}
	return writtenSize
}

// encryptPrefix fills unsent from the start of plaintext, unless an earlier call has done so.
func (s *tlsSocket) encryptPrefix(plaintext []byte) (err error) {
	if s.unsent == nil {
		if s.unsentSize, err = s.session.Write(plaintext[:min(len(plaintext), maxEncryptedBytes)]); err == nil {
			s.unsent = s.records.takeQueued()
		}
	}
	return err
}

// releaseUnsent returns the size of the plaintext whose records have been written.
func (s *tlsSocket) releaseUnsent() int {
	recordBufferPool.Put(s.unsent)
	s.unsent = nil
	return s.unsentSize
}

func (s *tlsSocket) SetReadWaitCallback(callback func()) {
	s.records.socket.SetReadWaitCallback(callback)
}

func (s *tlsSocket) GetBacklogStart() time.Time { return s.records.socket.GetBacklogStart() }

func (s *tlsSocket) IsInputEmpty() bool {
	return s.records.socket.IsInputEmpty() && !s.records.hasPartialRecord.Load()
}

func (s *tlsSocket) Control(use func(descriptor uintptr)) { s.records.socket.Control(use) }

// CloseWrite first sends the alert close_notify, if that is possible without waiting.
func (s *tlsSocket) CloseWrite() error {
	if s.writeMutex.TryLock() {
		defer s.writeMutex.Unlock()
		if s.unsent == nil && s.session.CloseWrite() == nil {
			if records := s.records.takeQueued(); records != nil {
				s.closeAlertSize.Store(int32(s.records.socket.TryWrite(records.Bytes())))
			}
		}
	}
	return s.records.socket.CloseWrite()
}

func (s *tlsSocket) Close() error { return s.records.socket.Close() }

// CountClosingBytes returns the share of CloseWrite in CountUndeliveredBytes: one byte for the end of the stream, and the alert of TLS.
func CountClosingBytes(socket Socket) int {
	if secured, isSecured := socket.(*tlsSocket); isSecured {
		return 1 + int(secured.closeAlertSize.Load())
	}
	return 1
}

// HasPartialRecord reports whether the latest read of socket waited for the rest of a TLS record.
func HasPartialRecord(socket Socket) bool {
	secured, isSecured := socket.(*tlsSocket)
	return isSecured && secured.records.hasPartialRecord.Load()
}

// CanTryRead reports whether TryRead of socket never waits.
func CanTryRead(socket Socket) bool {
	if secured, isSecured := socket.(*tlsSocket); isSecured {
		socket = secured.records.socket
	}
	_, isBlocking := socket.(*blockingSocket)
	return !isBlocking
}
