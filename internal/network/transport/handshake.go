package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// In a handshake, which follows that of TLS if TLS is on, each side
// sends protocolMagic, one byte of protocolVersion, and one frame. The
// dialer's frame is a hello. The acceptor's is a handshakeAnswer.
// A decoder ignores further fields, so a later release can append some, and protocolVersion never changes.
const (
	protocolMagic   = "ONETRIP"
	protocolVersion = 8

	maxHandshakeSize = 4096
	connectTimeout   = time.Second
	handshakeTimeout = 2 * connectTimeout // TLS and the hello each take a round trip.
)

// ErrIncompatible is wrapped by the error of a handshake with a process that is not the expected
// node of this cluster, or that uses another protocol version.
var ErrIncompatible = errors.New("incompatible peer")

// hello states who the dialer is, and whom it expects. It names nodes by name and says nothing else about
// the configuration, which differs between nodes while it changes.
type hello struct {
	clusterName       string
	fromName, toName  string
	isStream          bool
	membershipVersion uint64 // see SetVersions
	// toProcess is zero if any process of the name toName may accept.
	fromProcess, toProcess processID
	clusterVersions        ClusterVersions
}

func serializeHello(c *codec.Coder, h *hello) {
	codec.String(c, &h.clusterName)
	codec.String(c, &h.fromName)
	codec.String(c, &h.toName)
	codec.Bool(c, &h.isStream)
	codec.Unsigned(c, &h.membershipVersion)
	codec.Unsigned(c, &h.fromProcess)
	codec.Unsigned(c, &h.toProcess)
	serializeClusterVersions(c, &h.clusterVersions)
}

// decodeKnownFields decodes the start of the payload of a handshake.
func decodeKnownFields[T any](payload []byte, serializeFields func(*codec.Coder, *T)) (decoded T, _ error) {
	decoder := codec.NewDecoder(payload)
	serializeFields(decoder, &decoded)
	codec.RawBytes(decoder, new([]byte), len(decoder.GetBytes()))
	return decoded, decoder.Finish()
}

type handshakeAnswer struct {
	// refusal is empty if the acceptor accepts the hello.
	refusal string
	// activeVersion is the acceptor's ClusterVersions.Active. It is zero in a refusal, and absent up to release 0.4.0.
	activeVersion formats.Cluster
}

func deserializeAnswer(c *codec.Coder, answer *handshakeAnswer) {
	if codec.String(c, &answer.refusal); len(c.GetBytes()) > 0 {
		codec.Unsigned(c, &answer.activeVersion)
	}
}

func writeAnswer(connection net.Conn, answer handshakeAnswer) error {
	encoder := codec.NewEncoder(nil)
	codec.String(encoder, &answer.refusal)
	codec.Unsigned(encoder, &answer.activeVersion)
	return writeHandshake(connection, encoder.GetBytes())
}

// caller is an accepted connection whose dialer has been identified.
type caller struct {
	connection net.Conn
	id         config.NodeID
	process    processID
	isStream   bool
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
	return t.dialWithHello(ctx, to, hello{isStream: isStream})
}

// dialWithHello sets the fields of request that describe this node, and toName.
func (t *Transport) dialWithHello(ctx context.Context, to config.NodeID, request hello) (net.Conn, error) {
	dialContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := t.options.Dial(dialContext, to)
	if err != nil {
		return nil, err
	}
	request.clusterName, request.fromName, request.toName = t.getCluster().Name, t.getNodeName(t.options.Self), t.getNodeName(to)
	request.membershipVersion, request.fromProcess, request.clusterVersions = t.versions.Load().Own, t.process, t.getClusterVersions()
	var secured net.Conn
	err = runHandshake(ctx, connection, func() (err error) {
		if secured, err = t.startTLS(tls.Client, connection); err != nil {
			return err
		}
		return t.sendHello(secured, request)
	})
	if isCertificateError(err) {
		err = fmt.Errorf("%w: %w", ErrIncompatible, err)
	}
	if err != nil {
		_ = connection.Close()
		return nil, err
	}
	return secured, nil
}

// sendHello returns nil if the acceptor is the expected node and accepts request.
func (t *Transport) sendHello(connection net.Conn, request hello) error {
	if err := verifyNodeName(connection, request.toName); err != nil {
		return err
	}
	encoder := codec.NewEncoder(nil)
	serializeHello(encoder, &request)
	if err := writeHandshake(connection, encoder.GetBytes()); err != nil {
		return err
	}
	payload, err := readHandshake(connection)
	if err != nil {
		return err
	}
	answer, err := decodeKnownFields(payload, deserializeAnswer)
	if answer.refusal != "" {
		return fmt.Errorf("%w: it refused the handshake: %s", ErrIncompatible, answer.refusal)
	}
	return errors.Join(err, checkAcceptorVersion(request, answer.activeVersion))
}

// answerHandshake identifies the dialer of an accepted connection, or sends it the reason for a refusal.
func (t *Transport) answerHandshake(connection net.Conn) (accepted caller, err error) {
	err = runHandshake(t.ctx, connection, func() error {
		secured, err := t.startTLS(tls.Server, connection)
		if err != nil {
			return err
		}
		if accepted, err = t.receiveHello(secured); err != nil {
			return errors.Join(err, writeAnswer(secured, handshakeAnswer{refusal: err.Error()}))
		}
		return writeAnswer(secured, handshakeAnswer{activeVersion: t.getClusterVersions().Active})
	})
	return accepted, err
}

func (t *Transport) receiveHello(connection net.Conn) (caller, error) {
	payload, err := readHandshake(connection)
	if err != nil {
		return caller{}, err
	}
	request, err := decodeKnownFields(payload, serializeHello)
	if err != nil {
		return caller{}, err
	}
	switch clusterName, ownName := t.getCluster().Name, t.getNodeName(t.options.Self); {
	case request.clusterName != clusterName:
		return caller{}, fmt.Errorf("the dialer is in cluster %q, the acceptor in cluster %q", request.clusterName, clusterName)
	case request.toName != ownName:
		return caller{}, fmt.Errorf("the dialer expects node %q; the acceptor is node %q", request.toName, ownName)
	case request.toProcess != 0 && request.toProcess != t.process:
		return caller{}, errOtherProcess
	}
	if err := verifyNodeName(connection, request.fromName); err != nil {
		return caller{}, err
	}
	if err := errors.Join(t.checkJoinVersion(request), t.checkClusterVersions(request)); err != nil {
		return caller{}, err
	}
	id, err := t.findCaller(request.fromName, request.isStream)
	if err == nil && !request.isStream && t.membership.Load().peers[id].processes.isRefused(request.fromProcess) {
		err = errDuplicate
	}
	return caller{connection: connection, id: id, process: request.fromProcess, isStream: request.isStream}, err
}
