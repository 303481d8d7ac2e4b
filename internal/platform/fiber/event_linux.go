package fiber

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Event is an eventfd that resumes a fiber, without coalescing, whenever it is incremented.
type Event struct {
	descriptor int
}

// NewEvent returns an Event that resumes f. The caller must Close it.
func NewEvent(f *Fiber) (*Event, error) {
	descriptor, err := createEventDescriptor()
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := controlEpoll(s.poller.outer, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN|unix.EPOLLET); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	s.eventFibers[int32(descriptor)] = f
	return &Event{descriptor}, nil
}

// GetDescriptor returns the eventfd.
func (e *Event) GetDescriptor() int { return e.descriptor }

// Close releases the eventfd.
func (e *Event) Close() error {
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.eventFibers, int32(e.descriptor))
	return errors.Join(controlEpoll(s.poller.outer, unix.EPOLL_CTL_DEL, e.descriptor, 0), unix.Close(e.descriptor))
}
