package simnet

import (
	"net"
	"net/netip"
	"sync"
	"syscall"
)

type listener struct {
	host     *Host
	address  netip.AddrPort
	changed  sync.Cond
	backlog  []*connection
	isClosed bool
}

// Listen binds address, which has the form IP:port.
func (h *Host) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	switch {
	case err != nil:
		return nil, err
	case h.listeners[parsed.Port()] != nil:
		return nil, syscall.EADDRINUSE
	}
	l := &listener{host: h, address: parsed, changed: sync.Cond{L: &h.network.mutex}}
	h.listeners[parsed.Port()] = l
	return l, nil
}

func (l *listener) queueLocked(accepted *connection) {
	l.backlog = append(l.backlog, accepted)
	l.changed.Signal()
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 && !l.isClosed {
		l.changed.Wait()
	}
	if l.isClosed {
		return nil, net.ErrClosed
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.host.listeners, l.address.Port())
	for _, unaccepted := range l.backlog {
		unaccepted.closeLocked()
	}
	l.changed.Broadcast()
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }
