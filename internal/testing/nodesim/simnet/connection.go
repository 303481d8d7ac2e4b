package simnet

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// connection implements net.Conn.
type connection struct {
	local, remote               netip.AddrPort
	input, output               *stream
	readDeadline, writeDeadline time.Time
}

// lockNetwork returns the mutex that it has locked.
func (c *connection) lockNetwork() *sync.Mutex {
	mutex := &c.input.sender.network.mutex
	mutex.Lock()
	return mutex
}

func (c *connection) Read(buffer []byte) (int, error) {
	defer c.lockNetwork().Unlock()
	return c.input.readLocked(make(goroutineWaiter, 1), buffer, &c.readDeadline)
}

func (c *connection) Write(buffer []byte) (int, error) {
	defer c.lockNetwork().Unlock()
	return c.output.writeLocked(make(goroutineWaiter, 1), buffer, &c.writeDeadline)
}

func (c *connection) CloseWrite() error {
	defer c.lockNetwork().Unlock()
	c.output.closeWriterLocked()
	return nil
}

func (c *connection) Close() error {
	defer c.lockNetwork().Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	c.output.closeWriterLocked()
	c.input.closeReaderLocked()
}

func (c *connection) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *connection) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (c *connection) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It never fails.
	return c.SetWriteDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	defer c.lockNetwork().Unlock()
	c.readDeadline = deadline
	resumeWaiter(&c.input.reader)
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	defer c.lockNetwork().Unlock()
	c.writeDeadline = deadline
	resumeWaiter(&c.output.writer)
	return nil
}

// goroutineWaiter must have a capacity of 1.
type goroutineWaiter chan struct{}

func (w goroutineWaiter) Resume() {
	if len(w) == 0 { // Network.mutex excludes other senders.
		w <- struct{}{}
	}
}

func (w goroutineWaiter) SuspendUntil(deadline time.Time) {
	if deadline.IsZero() {
		<-w
		return
	}
	select {
	case <-w:
	case <-time.After(time.Until(deadline)):
	}
}
