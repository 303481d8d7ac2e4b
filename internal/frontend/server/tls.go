package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/vurelia/onetrip/internal/platform/fiber"
)

type handshake struct {
	socket    net.Conn
	startTime time.Time
}

// evictStalledHandshakeLocked closes the oldest handshake if it has lasted for stallThreshold, and reports whether it did.
func (s *Server) evictStalledHandshakeLocked() bool {
	oldest := s.handshakes.Front()
	if oldest == nil || time.Since(oldest.Value.(*handshake).startTime) < stallThreshold {
		return false
	}
	_ = s.handshakes.Remove(oldest).(*handshake).socket.Close()
	return true
}

// startTLS runs the handshake of an accepted socket on a goroutine of its own, and then starts the
// connection. A socket above the connection limit is closed without a reply, which would need a handshake.
func (s *Server) startTLS(socket net.Conn, isShard bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFull := s.handshakes.Len() >= maxHandshakeCount || len(s.connections)+s.handshakes.Len() > s.options.MaxConnectionCount
	if s.isClosed || isFull && !s.evictStalledHandshakeLocked() {
		_ = socket.Close()
		return
	}
	element := s.handshakes.PushBack(&handshake{socket, time.Now()})
	s.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(s.backgroundContext, s.options.LoginTimeout)
		defer cancel()
		secured := fiber.NewTLSConn(tls.Server, socket, s.options.TLS)
		err := secured.HandshakeContext(ctx)
		s.mutex.Lock()
		s.handshakes.Remove(element)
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
