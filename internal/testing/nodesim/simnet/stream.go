package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"time"
)

const (
	// The buffer sizes are the default maximums of Linux.
	sendBufferSize    = 4 << 20
	receiveBufferSize = 6 << 20
	// packetSize is the size of a segment on a link with a rate. The link's connections take turns by segment.
	packetSize = 1448
)

// segment is a part of a stream that has been sent. A size of 0 marks the end of the stream.
type segment struct {
	size        int
	arrivalTime time.Time
	// priorDeliveredCount is slowStart.deliveredCount at the sending.
	priorDeliveredCount int
}

// waiter is a fiber or a goroutine.
type waiter interface {
	Resume()
	SuspendUntil(deadline time.Time)
}

// stream is one direction of a connection. Network.mutex guards it.
type stream struct {
	sender, receiver  *Host
	link, reverseLink *link
	wakeup            *time.Timer
	wakeupTime        time.Time

	// data holds the bytes that have arrived, then those in flight, then the unsent ones.
	data                    bytes.Buffer
	arrivedSize, unsentSize int
	inFlight                []segment
	// acknowledgements holds, for each arrived segment, when the sender learns of that.
	acknowledgements   []segment
	unacknowledgedSize int
	nextSendTime       time.Time
	slowStart          slowStart
	// backlogStart is when arrivedSize last became positive.
	backlogStart time.Time

	reader, writer                                           waiter // nil unless waiting
	isWriterClosed, isEndSent, hasEndArrived, isReaderClosed bool
}

func newStreamLocked(sender, receiver *Host, forward, reverse *link) *stream {
	s, n := &stream{sender: sender, receiver: receiver, link: forward, reverseLink: reverse}, sender.network
	s.wakeup = time.AfterFunc(0, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		s.advanceLocked()
	})
	n.streams = append(n.streams, s)
	return s
}

// advanceLocked delivers and sends the segments that are due, and sets the timer for the next one.
func (s *stream) advanceLocked() {
	now := time.Now()
	for len(s.inFlight) > 0 && !s.inFlight[0].arrivalTime.After(now) {
		s.deliverSegment(now)
	}
	for len(s.acknowledgements) > 0 && !s.acknowledgements[0].arrivalTime.After(now) {
		s.unacknowledgedSize -= s.acknowledgements[0].size
		s.slowStart.recordAcknowledgement(s.acknowledgements[0])
		s.acknowledgements = s.acknowledgements[1:]
	}
	if s.isReaderClosed {
		s.data.Next(s.arrivedSize)
		s.arrivedSize = 0
	}
	for s.canSend() && !s.nextSendTime.After(now) {
		s.sendSegment(now)
	}
	var next time.Time
	if s.canSend() {
		next = s.nextSendTime
	} else if s.unsentSize > 0 && s.link.HasSlowStart && len(s.acknowledgements) > 0 {
		next = s.acknowledgements[0].arrivalTime
	}
	if len(s.inFlight) > 0 && (next.IsZero() || s.inFlight[0].arrivalTime.Before(next)) {
		next = s.inFlight[0].arrivalTime
	}
	if !next.IsZero() && (!next.Equal(s.wakeupTime) || next.Equal(now)) {
		s.wakeupTime = next
		s.wakeup.Reset(next.Sub(now))
	}
}

func (s *stream) getWindowSize() int { return receiveBufferSize - (s.data.Len() - s.unsentSize) }

func (s *stream) canSend() bool {
	return !s.link.IsCut && !s.sender.isPaused && s.getWindowSize() > 0 && (!s.link.HasSlowStart || s.slowStart.hasWindow()) &&
		(s.unsentSize > 0 || s.isWriterClosed && !s.isEndSent)
}

func (s *stream) sendSegment(now time.Time) {
	l, size := s.link, min(s.unsentSize, s.getWindowSize())
	if l.idleTime.Before(now) {
		l.idleTime = now
	}
	if l.BytesPerSecond > 0 || l.HasSlowStart || l.LossRate > 0 {
		size = min(size, packetSize)
	}
	if l.BytesPerSecond > 0 {
		l.idleTime = l.idleTime.Add(time.Duration(size) * time.Second / time.Duration(l.BytesPerSecond))
	}
	delay := l.Delay + time.Duration(l.random.Int64N(int64(l.MaxJitter)+1))
	if l.LossRate > 0 && l.random.Float64() < l.LossRate {
		delay += l.Delay + s.reverseLink.Delay
	}
	s.inFlight = append(s.inFlight, segment{size, l.idleTime.Add(delay), s.slowStart.deliveredCount})
	s.nextSendTime, s.isEndSent = l.idleTime, size == 0
	s.slowStart.sentCount += countPackets(size)
	if pacedTime := now.Add(s.slowStart.getPacingDelay(size, l.Delay+s.reverseLink.Delay)); l.HasSlowStart && pacedTime.After(s.nextSendTime) {
		s.nextSendTime = pacedTime
	}
	s.unsentSize -= size
	s.unacknowledgedSize += size
	if s.unsentSize <= sendBufferSize/2 {
		resumeWaiter(&s.writer)
	}
}

func (s *stream) deliverSegment(now time.Time) {
	arrived := s.inFlight[0]
	s.inFlight = s.inFlight[1:]
	s.sender.network.traceArrivalLocked(arrived)
	if s.arrivedSize == 0 {
		s.backlogStart = now
	}
	s.arrivedSize += arrived.size
	s.hasEndArrived = arrived.size == 0
	s.acknowledgements = append(s.acknowledgements, segment{arrived.size, now.Add(s.reverseLink.Delay), arrived.priorDeliveredCount})
	resumeWaiter(&s.reader)
}

func resumeWaiter(waiting *waiter) {
	if *waiting != nil {
		(*waiting).Resume()
		*waiting = nil
	}
}

// waitLocked stores caller in waiting, and suspends it without the mutex. It may return early.
func (s *stream) waitLocked(waiting *waiter, caller waiter, deadline time.Time) error {
	if !deadline.IsZero() && time.Until(deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	*waiting = caller
	s.sender.network.mutex.Unlock()
	caller.SuspendUntil(deadline)
	s.sender.network.mutex.Lock()
	*waiting = nil
	return nil
}

// readLocked takes a pointer to the deadline, which may change during the wait.
func (s *stream) readLocked(caller waiter, buffer []byte, deadline *time.Time) (int, error) {
	for !s.isReadable() {
		if err := s.waitLocked(&s.reader, caller, *deadline); err != nil {
			return 0, err
		}
	}
	switch {
	case s.isReaderClosed:
		return 0, net.ErrClosed
	case s.arrivedSize == 0:
		return 0, io.EOF
	}
	size := copy(buffer, s.data.Next(min(len(buffer), s.arrivedSize)))
	s.arrivedSize -= size
	s.advanceLocked()
	return size, nil
}

func (s *stream) isReadable() bool { return s.arrivedSize > 0 || s.hasEndArrived || s.isReaderClosed }

func (s *stream) tryWriteLocked(buffer []byte) int {
	if s.isWriterClosed {
		return 0
	}
	size, _ := s.data.Write(buffer[:min(len(buffer), sendBufferSize-s.unsentSize)]) // It never fails.
	s.unsentSize += size
	s.sender.recordTransfer(0)
	s.advanceLocked()
	return size
}

func (s *stream) writeLocked(caller waiter, buffer []byte, deadline *time.Time) (size int, err error) {
	for size < len(buffer) && err == nil {
		switch {
		case s.isWriterClosed:
			err = net.ErrClosed
		case s.unsentSize == sendBufferSize:
			err = s.waitLocked(&s.writer, caller, *deadline)
		default:
			size += s.tryWriteLocked(buffer[size:])
		}
	}
	return size, err
}

func (s *stream) dropUnsentLocked() {
	s.data.Truncate(s.data.Len() - s.unsentSize)
	s.unsentSize = 0
}

func (s *stream) closeWriterLocked() {
	s.isWriterClosed = true
	resumeWaiter(&s.writer)
	s.advanceLocked()
}

func (s *stream) closeReaderLocked() {
	s.isReaderClosed = true
	resumeWaiter(&s.reader)
	s.advanceLocked()
}
