package transport

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/fiber"
)

const (
	redialInterval = 50 * time.Millisecond
	// redialSpacing limits the dial rate of the whole node while many peers are down.
	redialSpacing = 5 * time.Millisecond
	// incompatibleRedialInterval applies after a refusal, which only an operator can resolve.
	incompatibleRedialInterval = time.Second

	// silenceTimeout ends a connection on which nothing arrives, not even a keepalive.
	silenceTimeout = 2500 * time.Millisecond
	readBufferSize = 32 << 10
)

// peer maintains the connection to one node. It serves its connections one after
// another, which keeps frames in order across reconnections.
type peer struct {
	transport *Transport
	id        config.NodeID
	sender    atomic.Pointer[sender] // nil while disconnected
	accepted  chan net.Conn
}

func (p *peer) maintainConnection() {
	t := p.transport
	logger := t.options.Logger.With("peer", t.getNodeName(p.id))
	for {
		connection := p.waitForConnection()
		if connection == nil {
			return
		}
		logger.Debug("peer connected")
		err := p.serveConnection(connection)
		if t.ctx.Err() != nil {
			return
		}
		logger.Info("peer disconnected", "error", err)
	}
}

// waitForConnection returns nil after Close.
func (p *peer) waitForConnection() net.Conn {
	if p.id > p.transport.options.Self {
		return p.dialUntilConnected()
	}
	select {
	case connection := <-p.accepted:
		return connection
	case <-p.transport.ctx.Done():
		return nil
	}
}

func (p *peer) dialUntilConnected() net.Conn {
	t := p.transport
	t.redialerCount.Add(1)
	defer t.redialerCount.Add(-1)
	loggedError := ""
	for {
		connection, err := t.dialNode(t.ctx, p.id, false)
		if err == nil {
			return connection
		}
		interval := max(redialInterval, time.Duration(t.redialerCount.Load())*redialSpacing)
		if errors.Is(err, ErrIncompatible) {
			interval = incompatibleRedialInterval
			if err.Error() != loggedError {
				loggedError = err.Error()
				t.options.Logger.Error("cannot connect to peer", "peer", t.getNodeName(p.id), "error", err)
			}
		}
		if !t.sleepFor(interval) {
			return nil
		}
	}
}

// replaceConnection ends the current connection, which the peer has abandoned, in favor of an
// accepted one.
func (p *peer) replaceConnection(connection net.Conn) {
	if current := p.sender.Load(); current != nil {
		current.closeConnection()
	}
	select {
	case p.accepted <- connection:
		return
	case <-time.After(handshakeTimeout):
	case <-p.transport.ctx.Done():
	}
	_ = connection.Close()
}

// serveConnection delivers the frames of a connection, and returns the error that ended it.
func (p *peer) serveConnection(connection net.Conn) error {
	socket, err := fiber.NewSocket(connection)
	if err != nil {
		return err
	}
	sender, reader, writer := newSender(socket), fiber.New(), fiber.New()
	defer context.AfterFunc(p.transport.ctx, func() {
		sender.closeConnection()
		reader.Resume()
	})()
	writer.Start(func() { sender.writeQueuedFrames(writer) })
	defer writer.Wait()

	p.sender.Store(sender)
	p.notifyConnectionChange(true)
	reader.Run(func() { err = p.deliverFrames(reader, socket) })
	p.sender.Store(nil)
	sender.closeConnection()
	p.notifyConnectionChange(false)
	return err
}

// deliverFrames passes frames to their handlers until a read fails.
func (p *peer) deliverFrames(reader *fiber.Fiber, socket fiber.Socket) error {
	t := p.transport
	isDelayed := t.options.Injector != nil && t.options.Cluster.GetSite(p.id) != t.options.Cluster.GetSite(t.options.Self)
	input := fiber.Reader{Socket: socket, Fiber: reader, GetDeadline: func() time.Time { return time.Now().Add(silenceTimeout) }}
	decoder := frameDecoder{input: bufio.NewReaderSize(input, readBufferSize), maxPayloadSize: MaxPayloadSize}
	for {
		received, err := decoder.readFrame()
		if err != nil {
			return err
		}
		if handler := t.frameHandlers[received.channel]; handler != nil && (!isDelayed || p.delayFrame(reader, received)) {
			handler(p.id, received.payload)
		}
	}
}

func (p *peer) notifyConnectionChange(isConnected bool) {
	for _, handler := range p.transport.connectionHandlers {
		handler(p.id, isConnected)
	}
}
