package server

import (
	"bufio"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// coalescingConnection sends its writes together, at the next read or flush.
type coalescingConnection struct {
	net.Conn
	output *bufio.Writer
}

func (c coalescingConnection) Write(buffer []byte) (int, error) { return c.output.Write(buffer) }

func (c coalescingConnection) Read(buffer []byte) (int, error) {
	if err := c.output.Flush(); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func TestRequestThatArrivesWithTheTLSHandshakeHasItsFullTimeout(t *testing.T) {
	options, deadlines, startTime := newTestOptions(), make(chan time.Time, 1), time.Now()
	options.Backend = backendFunc(func(operation command.Operation, _ func([]byte)) { deadlines <- operation.Deadline })
	var clientConfig *tls.Config
	options.TLS, clientConfig = securitytest.NewConfigPair(t)
	socket := startServer(t, options).connectClient().socket
	output := bufio.NewWriter(socket)
	_, err := tls.Client(coalescingConnection{socket, output}, clientConfig).Write(encodeCommands("INCR a"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, output.Flush())
	if actual, earliest := testutil.ReceiveValue(t, deadlines), startTime.Add(options.RequestTimeout); actual.Before(earliest) {
		t.Errorf("the deadline is %v, expected %v or later", actual, earliest)
	}
}
