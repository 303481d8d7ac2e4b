package simnet

import (
	"time"

	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// socket implements fiber.Socket.
type socket struct {
	*connection
	beforeWait   func()
	backlogStart time.Time
}

// GetSocket serves fiber.NewSocket.
func (c *connection) GetSocket() fiber.Socket { return &socket{connection: c} }

func (s *socket) Read(f *fiber.Fiber, buffer []byte, deadline time.Time) (int, error) {
	return s.readInput(f, buffer, deadline, true)
}

func (s *socket) TryRead(f *fiber.Fiber, buffer []byte) (int, error) {
	return s.readInput(f, buffer, time.Time{}, false)
}

func (s *socket) readInput(f *fiber.Fiber, buffer []byte, deadline time.Time, shouldWait bool) (int, error) {
	mutex := s.lockNetwork()
	if s.beforeWait != nil && !s.input.isReadable() {
		mutex.Unlock()
		s.beforeWait()
		mutex.Lock()
	}
	if !shouldWait && !s.input.isReadable() {
		s.input.reader = f
		mutex.Unlock()
		return 0, fiber.ErrNoInput
	}
	size, err := s.input.readLocked(f, buffer, &deadline)
	s.backlogStart = s.input.backlogStart
	mutex.Unlock()
	s.input.receiver.recordTransfer(size)
	if size == len(buffer) {
		f.Yield()
	}
	return size, err
}

func (s *socket) SetReadWaitCallback(callback func()) { s.beforeWait = callback }

func (s *socket) GetBacklogStart() time.Time { return s.backlogStart }

func (s *socket) Write(f *fiber.Fiber, buffer []byte, deadline time.Time) error {
	defer s.lockNetwork().Unlock()
	_, err := s.output.writeLocked(f, buffer, &deadline)
	return err
}

func (s *socket) TryWrite(buffer []byte) int {
	defer s.lockNetwork().Unlock()
	return s.output.tryWriteLocked(buffer)
}

func (s *socket) IsInputEmpty() bool {
	defer s.lockNetwork().Unlock()
	return s.input.reader != nil
}

func (s *socket) Control(func(descriptor uintptr)) {}

// GetSendState gives package transport what TCP_INFO would.
func (s *socket) GetSendState() (unsentSize, unacknowledgedSize int, roundTrip time.Duration) {
	defer s.lockNetwork().Unlock()
	s.output.advanceLocked()
	return s.output.unsentSize, s.output.unacknowledgedSize, s.output.link.Delay + s.output.reverseLink.Delay
}
