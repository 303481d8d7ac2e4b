package admin

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/vurelia/onetrip/internal/platform/limits"
)

const (
	headerTimeout  = 10 * time.Second
	maxHeaderBytes = 64 << 10
	// stallTimeout bounds the wait for the next request, for the whole of a request, and for each write of a response.
	stallTimeout        = 2 * time.Minute
	acceptRetryInterval = 50 * time.Millisecond
)

// Server serves a Handler on a bounded number of connections.
type Server struct {
	server      http.Server
	logger      *slog.Logger
	connections *limits.ConnectionSet
}

// NewServer returns a Server that, beyond maxConnectionCount, closes the connection that has been idle for longest.
// A connection with a request counts as idle only from IdleTimeout after its start or its last write.
func NewServer(handler http.Handler, maxConnectionCount int, logger *slog.Logger) *Server {
	s := &Server{logger: logger, connections: limits.NewConnectionSet(maxConnectionCount)}
	s.server = http.Server{
		Handler: handler, ConnState: s.trackConnection, MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: stallTimeout, IdleTimeout: stallTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug), // Anyone can cause a handshake error.
	}
	return s
}

// Serve accepts connections until listener or the Server is closed. tlsConfig is nil for clear text.
func (s *Server) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	listener = boundedListener{listener, s}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return s.server.Serve(listener)
}

// Close closes the listener and the connections.
func (s *Server) Close() error { return s.server.Close() }

func (s *Server) trackConnection(connection net.Conn, state http.ConnState) {
	if secured, isSecured := connection.(*tls.Conn); isSecured {
		connection = secured.NetConn()
	}
	switch state {
	case http.StateActive:
		s.markActive(connection)
	case http.StateIdle:
		s.connections.SetUseTime(connection, time.Now())
	case http.StateClosed:
		s.connections.RemoveConnection(connection)
	}
}

func (s *Server) markActive(connection net.Conn) {
	s.connections.SetUseTime(connection, time.Now().Add(IdleTimeout))
}

// boundedListener wraps a TCP listener.
type boundedListener struct {
	net.Listener
	server *Server
}

// Accept retries after every error but net.ErrClosed. http.Server would stop after some, such as ENOBUFS.
func (l boundedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err == nil {
			connection := boundedConnection{accepted.(halfClosableConnection), l.server}
			l.server.connections.AddConnection(connection)
			return connection, nil
		}
		l.server.logger.Warn("accepting an admin connection failed", "error", err)
		time.Sleep(acceptRetryInterval)
	}
}

// halfClosableConnection has CloseWrite, with which http.Server delivers a refusal of a request that it has not read.
type halfClosableConnection interface {
	net.Conn
	CloseWrite() error
}

type boundedConnection struct {
	halfClosableConnection
	server *Server
}

func (c boundedConnection) Write(data []byte) (int, error) {
	c.server.markActive(c)
	if err := c.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.halfClosableConnection.Write(data)
}
