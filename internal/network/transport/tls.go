package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// startTLS returns connection after a mutual TLS handshake with some node of the cluster, or unchanged
// if TLS is off. wrap is tls.Client or tls.Server.
func (t *Transport) startTLS(wrap func(net.Conn, *tls.Config) *tls.Conn, connection net.Conn) (net.Conn, error) {
	if t.options.Identity == nil {
		return connection, nil
	}
	secured := fiber.NewTLSConn(wrap, connection, t.options.Identity.NewPeerConfig())
	err := secured.Handshake()
	if _, isClearText := errors.AsType[tls.RecordHeaderError](err); isClearText {
		err = fmt.Errorf("%w: only one of the two nodes has a certificate_directory", ErrIncompatible)
		return nil, errors.Join(err, writeAnswer(connection, handshakeAnswer{refusal: err.Error()}))
	}
	return secured, err
}

// verifyNodeName returns an error if connection uses TLS with the certificate of another node.
func verifyNodeName(connection net.Conn, name string) error {
	if secured, isSecured := connection.(*fiber.TLSConn); isSecured {
		return security.VerifyNodeName(secured.ConnectionState().PeerCertificates, name)
	}
	return nil
}

// watchTrust calls closeConnection if the CA of the peer's certificate is removed before a call of stop.
func (t *Transport) watchTrust(connection net.Conn, closeConnection func()) (stop func()) {
	if secured, isSecured := connection.(*fiber.TLSConn); isSecured {
		return t.options.Identity.WatchTrust(secured.ConnectionState().PeerCertificates, closeConnection)
	}
	return func() {}
}

// isCertificateError reports whether either end has refused the other's certificate.
func isCertificateError(err error) bool {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	return errors.Is(err, security.ErrUntrusted) || isNetworkError && failure.Op == "remote error" // a TLS alert
}
