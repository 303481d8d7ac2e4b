package transport

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

const (
	redialInterval = 50 * time.Millisecond
	// maxRefusedRedialInterval is reached by doubling while the peer refuses the handshake.
	maxRefusedRedialInterval = 16 * redialInterval
	// minLoggedFailureCount exceeds the failed dials that are normal while a new configuration spreads.
	minLoggedFailureCount = 6

	// silenceTimeout ends a connection on which nothing arrives, not even a keepalive.
	silenceTimeout = 2500 * time.Millisecond
	// readBufferSize is the input of one turn of a reader fiber. A link carries the traffic of many clients, so
	// on a saturated node it needs a larger share than a client connection has.
	readBufferSize = 256 << 10
)

// peer maintains the connection to one node. It serves its connections one after
// another, which keeps frames in order across reconnections.
type peer struct {
	transport *Transport
	id        config.NodeID
	sender    atomic.Pointer[sender] // nil while disconnected
	// slowProgressTime is when part of a slow frame last arrived, or nil.
	slowProgressTime atomic.Pointer[time.Time]
	accepted         chan net.Conn
	// dialRequests holds at most one request, which stands for all that were made.
	dialRequests chan struct{}
	processes    peerProcesses

	// Guarded by Transport.membershipMutex.
	isStarted    bool
	removalTimer *time.Timer
}

func newPeer(t *Transport, id config.NodeID) *peer {
	return &peer{transport: t, id: id, accepted: make(chan net.Conn), dialRequests: make(chan struct{}, 1)}
}

func (p *peer) getMode() peerMode { return p.transport.membership.Load().modes[p.id] }

// isDialed reports whether this node dials the pair's connection. The other node can only ask for that,
// by a connection that ends after the handshake, so that no two connections compete.
func (p *peer) isDialed() bool {
	return p.transport.getNodeName(p.transport.options.Self) < p.transport.getNodeName(p.id)
}

func (p *peer) requestDial() {
	select {
	case p.dialRequests <- struct{}{}:
	default:
	}
}

func (p *peer) maintainConnection() {
	t := p.transport
	for {
		connection := p.waitForConnection()
		if connection == nil {
			return
		}
		t.options.Logger.Debug("peer connected", "peer", t.getNodeName(p.id))
		err := p.serveConnection(connection)
		if t.ctx.Err() != nil {
			return
		}
		level := slog.LevelDebug
		if p.getMode() == modePermanent {
			level = slog.LevelInfo
		}
		t.options.Logger.Log(t.ctx, level, "peer disconnected", "peer", t.getNodeName(p.id), "error", err)
	}
}

// waitForConnection returns nil after Close.
func (p *peer) waitForConnection() net.Conn {
	t := p.transport
	var delay time.Duration
	for loggedFailure, failureCount := "", 0; ; {
		var redial <-chan time.Time
		if p.getMode() == modePermanent && p.isDialed() {
			redial = time.After(delay)
		}
		select {
		case connection := <-p.accepted:
			return connection
		case <-t.ctx.Done():
			return nil
		case <-redial:
		case <-p.dialRequests:
		}
		if p.getMode() == modeNone {
			continue
		}
		connection, err := t.dialNode(t.ctx, p.id, false)
		if err != nil && p.getMode() == modeOnDemand {
			p.notifyConnectionChange(false)
		}
		switch {
		case err == nil && p.isDialed():
			return connection
		case err == nil:
			_ = connection.Close()
		case errors.Is(err, ErrIncompatible):
			delay = min(max(redialInterval, 2*delay), maxRefusedRedialInterval)
		default:
			delay = redialInterval
		}
		if err == nil {
			continue
		}
		if failureCount++; failureCount >= minLoggedFailureCount && describeDialFailure(err) != loggedFailure && t.ctx.Err() == nil {
			loggedFailure = describeDialFailure(err)
			t.options.Logger.Error("cannot connect to peer", "peer", t.getNodeName(p.id), "error", err)
		}
	}
}

// describeDialFailure returns the kind of err, without the local addresses that differ between attempts.
func describeDialFailure(err error) string {
	switch {
	case errors.Is(err, ErrIncompatible):
		return err.Error()
	case errors.As(err, new(*net.DNSError)):
		return "name resolution"
	}
	return "connection"
}

// admitConnection takes an accepted connection. If the peer is the one that dials, it has abandoned the
// current connection.
func (p *peer) admitConnection(connection net.Conn, process processID) {
	if p.isDialed() {
		p.requestDial()
		_ = connection.Close()
		return
	}
	if !p.admitProcess(process) {
		p.transport.logIncompatibility("refused a peer connection", "peer", p.transport.getNodeName(p.id), "address", connection.RemoteAddr(), "error", errDuplicate)
		_ = connection.Close()
		return
	}
	p.closeConnection()
	select {
	case p.accepted <- connection:
		return
	case <-time.After(handshakeTimeout):
	case <-p.transport.ctx.Done():
	}
	_ = connection.Close()
}

func (p *peer) closeConnection() {
	if current := p.sender.Load(); current != nil {
		current.closeConnection()
	}
}

func (p *peer) disconnectIfRemoved() {
	if p.getMode() == modeNone {
		p.closeConnection()
	}
}

// serveConnection delivers the frames of a connection, and returns the error that ended it.
func (p *peer) serveConnection(connection net.Conn) error {
	socket, err := fiber.NewSocket(connection)
	if err != nil {
		return err
	}
	sender, reader, writer := newSender(socket), fiber.NewPrioritized(), fiber.NewPrioritized()
	defer context.AfterFunc(p.transport.ctx, func() {
		sender.closeConnection()
		reader.Resume()
	})()
	defer p.transport.watchTrust(connection, sender.closeConnection)()
	writer.Start(func() { sender.writeQueuedFrames(writer) })
	defer writer.Wait()

	p.sender.Store(sender)
	p.disconnectIfRemoved() // The handshake may have preceded the removal.
	p.notifyConnectionChange(true)
	reader.Run(func() { err = p.deliverFrames(reader, socket) })
	p.sender.Store(nil)
	sender.closeConnection()
	select {
	case <-p.dialRequests: // This connection has satisfied it.
	default:
	}
	p.notifyConnectionChange(false)
	return err
}

// deliverFrames passes frames to their handlers until a read fails.
func (p *peer) deliverFrames(reader *fiber.Fiber, socket fiber.Socket) error {
	t := p.transport
	nodes := t.getCluster().Nodes
	isDelayed := t.options.Injector != nil && nodes[p.id].Site != nodes[t.options.Self].Site
	if isDelayed {
		socket.Control(reserveDelayLine)
	}
	input := fiber.Reader{Socket: socket, Fiber: reader, GetDeadline: func() time.Time { return time.Now().Add(silenceTimeout) }}
	decoder := frameDecoder{input: bufio.NewReaderSize(input, readBufferSize), maxPayloadSize: MaxPayloadSize}
	decoder.notifySlowProgress = func(now time.Time) { p.slowProgressTime.Store(&now) }
	for {
		received, err := decoder.readFrame()
		if err != nil {
			return err
		}
		switch handler := t.frameHandlers[received.channel]; {
		case handler == nil || isDelayed && !p.delayFrame(reader, received):
		case received.bootstrap == t.getBootstrap():
			handler(p.id, received.payload)
		case t.bootstrapHandler != nil:
			t.bootstrapHandler(p.id, received.bootstrap)
		}
	}
}

func (p *peer) notifyConnectionChange(isConnected bool) {
	for _, handler := range p.transport.connectionHandlers {
		handler(p.id, isConnected)
	}
}
