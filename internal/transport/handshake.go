package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/config"
)

// In a handshake each side sends protocolMagic, one byte of protocolVersion, and one frame. The
// dialer's frame is a hello. The acceptor's is empty, or the text of its reason to refuse.
const (
	protocolMagic   = "ONETRIP"
	protocolVersion = 1

	maxHandshakeSize = 4096
	connectTimeout   = time.Second
	handshakeTimeout = 2 * time.Second
)

// ErrIncompatible is wrapped by the error of a handshake with a process that is not the expected
// node of this cluster, or that uses another protocol version.
var ErrIncompatible = errors.New("incompatible peer")

// hello states who the dialer is, and whom it expects.
type hello struct {
	clusterName      string
	partitionCount   uint32
	from, to         config.NodeID
	fromName, toName string
	isStream         bool
}

func codeHello(c *codec.Coder, h *hello) {
	codec.String(c, &h.clusterName)
	codec.Unsigned(c, &h.partitionCount)
	codec.Unsigned(c, &h.from)
	codec.Unsigned(c, &h.to)
	codec.String(c, &h.fromName)
	codec.String(c, &h.toName)
	codec.Bool(c, &h.isStream)
}

func writeHandshake(connection net.Conn, payload []byte) error {
	preamble := append([]byte(protocolMagic), protocolVersion)
	_, err := connection.Write(appendFrame(preamble, frame{channel: channelControl, payload: payload}))
	return err
}

func readHandshake(input io.Reader) ([]byte, error) {
	var preamble [len(protocolMagic) + 1]byte
	if _, err := io.ReadFull(input, preamble[:]); err != nil {
		return nil, err
	}
	if magic := string(preamble[:len(protocolMagic)]); magic != protocolMagic {
		return nil, fmt.Errorf("%w: connection starts with %q; expected %q", ErrIncompatible, magic, protocolMagic)
	}
	if version := preamble[len(protocolMagic)]; version != protocolVersion {
		return nil, fmt.Errorf("%w: it uses protocol version %d; this binary uses version %d", ErrIncompatible, version, protocolVersion)
	}
	decoder := frameDecoder{input: input, maxPayloadSize: maxHandshakeSize}
	received, err := decoder.readFrame()
	return received.payload, err
}

// runHandshake runs exchange, and interrupts it after handshakeTimeout or when ctx ends.
func runHandshake(ctx context.Context, connection net.Conn, exchange func() error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	err := exchange()
	if !stop() {
		return fmt.Errorf("handshake: %w", ctx.Err())
	}
	return err
}

// dialNode returns a connection whose handshake the node has accepted.
func (t *Transport) dialNode(ctx context.Context, to config.NodeID, isStream bool) (net.Conn, error) {
	dialContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := t.options.Dial(dialContext, to)
	if err != nil {
		return nil, err
	}
	cluster, self := t.options.Cluster, t.options.Self
	encoder := codec.NewEncoder(nil)
	codeHello(encoder, &hello{
		clusterName: cluster.Name, partitionCount: uint32(cluster.GetPartitionCount()),
		from: self, fromName: t.getNodeName(self), to: to, toName: t.getNodeName(to), isStream: isStream,
	})
	err = runHandshake(ctx, connection, func() error {
		if err := writeHandshake(connection, encoder.GetBytes()); err != nil {
			return err
		}
		refusal, err := readHandshake(connection)
		if len(refusal) > 0 {
			return fmt.Errorf("%w: it refused the handshake: %s", ErrIncompatible, refusal)
		}
		return err
	})
	if err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection, nil
}

// answerHandshake returns the hello of an accepted connection, if it is valid.
func (t *Transport) answerHandshake(connection net.Conn) (hello, error) {
	var request hello
	err := runHandshake(t.ctx, connection, func() error {
		payload, err := readHandshake(connection)
		if err == nil {
			decoder := codec.NewDecoder(payload)
			codeHello(decoder, &request)
			err = decoder.Finish()
		}
		if err == nil {
			err = t.validateHello(request)
		}
		if err != nil {
			return errors.Join(err, writeHandshake(connection, []byte(err.Error())))
		}
		return writeHandshake(connection, nil)
	})
	return request, err
}

func (t *Transport) validateHello(request hello) error {
	cluster, self := t.options.Cluster, t.options.Self
	switch {
	case request.clusterName != cluster.Name:
		return fmt.Errorf("the dialer is in cluster %q, the acceptor in cluster %q", request.clusterName, cluster.Name)
	case int(request.partitionCount) != cluster.GetPartitionCount():
		return fmt.Errorf("the dialer has %d partitions, the acceptor %d", request.partitionCount, cluster.GetPartitionCount())
	case request.to != self || request.toName != t.getNodeName(self):
		return fmt.Errorf("the dialer expects node %q with index %d; the acceptor is node %q with index %d",
			request.toName, request.to, t.getNodeName(self), self)
	case int(request.from) >= len(cluster.Nodes) || request.fromName != t.getNodeName(request.from):
		return fmt.Errorf("the acceptor's configuration has no node %q with index %d", request.fromName, request.from)
	case request.isStream && t.streamHandler == nil:
		return errors.New("the acceptor has no stream handler")
	case !request.isStream && (t.peers[request.from] == nil || request.from > self):
		return fmt.Errorf("the acceptor expects no peer connection from node %q", request.fromName)
	}
	return nil
}
