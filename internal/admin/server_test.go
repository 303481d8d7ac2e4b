package admin

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// failingListener returns its errors before its first connection.
type failingListener struct {
	net.Listener
	errs []error
}

func (l *failingListener) Accept() (_ net.Conn, err error) {
	if len(l.errs) == 0 {
		return l.Listener.Accept()
	}
	err, l.errs = l.errs[0], l.errs[1:]
	return nil, err
}

func TestServerSurvivesAcceptErrorsAndClosesIdleConnectionsFirst(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	started, released := make(chan struct{}), make(chan struct{})
	server := NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		close(started)
		<-released
		fmt.Fprintln(writer, "ok")
	}), 2, slog.New(slog.DiscardHandler))
	defer func() { _ = server.Close() }()
	go func() { _ = server.Serve(&failingListener{listener, []error{syscall.EMFILE, syscall.ENOBUFS}}, nil) }()

	result := make(chan error, 1)
	go func() { result <- Client{Address: listener.Addr().String()}.CheckHealth(t.Context()) }()
	testutil.ReceiveValue(t, started)
	var leaked [2]net.Conn
	for index := range leaked {
		leaked[index], err = net.Dial("tcp", listener.Addr().String())
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = leaked[index].Close() })
	}
	_, err = io.ReadAll(leaked[0])
	testutil.RequireNoError(t, err)
	close(released)
	testutil.RequireNoError(t, testutil.ReceiveValue(t, result))
}
