package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"github.com/vurelia/onetrip/internal/fiber"
)

// startTLS runs the handshake of an accepted socket on a goroutine of its own, and then starts the
// connection. A socket above the connection limit is closed without a reply, which would need a handshake.
func (s *Server) startTLS(socket net.Conn, isShard bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || s.handshakeCount >= maxHandshakeCount || len(s.connections)+s.handshakeCount > s.options.MaxConnectionCount {
		_ = socket.Close()
		return
	}
	s.handshakeCount++
	s.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(s.handshakeContext, s.options.LoginTimeout)
		defer cancel()
		secured := fiber.NewTLSConn(tls.Server, socket, s.options.TLS)
		err := secured.HandshakeContext(ctx)
		s.mutex.Lock()
		s.handshakeCount--
		s.mutex.Unlock()
		switch {
		case err == nil:
			s.startConnection(secured, isShard)
		case errors.As(err, new(tls.RecordHeaderError)):
			refuseConnection(socket, "ERR this address requires TLS")
		default:
			s.options.Logger.Debug("a client's TLS handshake failed", "client", socket.RemoteAddr(), "error", err)
			_ = socket.Close()
		}
	})
}
