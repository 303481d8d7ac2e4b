package transport

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/config"
)

const (
	redialInterval = 50 * time.Millisecond
	// redialSpacing limits the dial rate of the whole node while many peers are down.
	redialSpacing = 5 * time.Millisecond
	// incompatibleRedialInterval applies after a refusal, which only an operator can resolve.
	incompatibleRedialInterval = time.Second

	// silenceTimeout ends a connection on which nothing arrives, not even a keepalive.
	silenceTimeout = 2500 * time.Millisecond
	// deadlineResolution is the least time between two updates of a read deadline.
	deadlineResolution = 250 * time.Millisecond
	readBufferSize     = 32 << 10
)

// peer maintains the connection to one node. One goroutine serves its connections one after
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
	var delayer *delayer
	if cluster := t.options.Cluster; t.options.Injector != nil && cluster.GetSite(p.id) != cluster.GetSite(t.options.Self) {
		delayer = newDelayer(t.ctx, t.options.Injector, p.id)
	}
	for {
		connection := p.waitForConnection()
		if connection == nil {
			return
		}
		logger.Debug("peer connected")
		err := p.serveConnection(connection, delayer)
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

// serveConnection delivers the frames of a connection, through delayer unless that is nil, and
// returns the error that ended it.
func (p *peer) serveConnection(connection net.Conn, delayer *delayer) error {
	sender := newSender(connection)
	defer context.AfterFunc(p.transport.ctx, sender.closeConnection)()
	var writer sync.WaitGroup
	writer.Go(sender.writeQueuedFrames)
	defer writer.Wait()

	p.sender.Store(sender)
	p.notifyConnectionChange(true)
	defer p.notifyConnectionChange(false)

	input := bufio.NewReaderSize(&timeoutReader{connection: connection}, readBufferSize)
	decoder := frameDecoder{input: input, maxPayloadSize: MaxPayloadSize}
	readFrames := func(consume func(frame)) error {
		defer sender.closeConnection()
		defer p.sender.Store(nil)
		for {
			received, err := decoder.readFrame()
			if err != nil {
				return err
			}
			consume(received)
		}
	}
	if delayer != nil {
		return delayer.delayFrames(input, sender.socket, readFrames, p.deliverFrame)
	}
	return readFrames(p.deliverFrame)
}

func (p *peer) deliverFrame(received frame) {
	if handler := p.transport.frameHandlers[received.channel]; handler != nil {
		handler(p.id, received.payload)
	}
}

func (p *peer) notifyConnectionChange(isConnected bool) {
	for _, handler := range p.transport.connectionHandlers {
		handler(p.id, isConnected)
	}
}

// timeoutReader fails a Read that receives nothing for about silenceTimeout.
type timeoutReader struct {
	connection net.Conn
	updateTime time.Time
}

func (r *timeoutReader) Read(buffer []byte) (int, error) {
	if time.Since(r.updateTime) > deadlineResolution {
		r.updateTime = time.Now()
		if err := r.connection.SetReadDeadline(r.updateTime.Add(silenceTimeout)); err != nil {
			return 0, err
		}
	}
	return r.connection.Read(buffer)
}
