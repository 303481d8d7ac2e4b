package fiber

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// capturingConnection diverts its writes to captured, unless that is nil.
type capturingConnection struct {
	net.Conn
	captured *bytes.Buffer
}

func (c *capturingConnection) Write(buffer []byte) (int, error) {
	if c.captured != nil {
		return c.captured.Write(buffer)
	}
	return c.Conn.Write(buffer)
}

// connectTLSPair returns both ends of a connection whose handshake is complete.
func connectTLSPair(t *testing.T) (Socket, *tls.Conn, *capturingConnection) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	clientConfig := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName = "127.0.0.1"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer func() { _ = listener.Close() }()
	remote := &capturingConnection{}
	remote.Conn, err = net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = remote.Close() })
	accepted, err := listener.Accept()
	testutil.RequireNoError(t, err)
	server, client := NewTLSConn(tls.Server, accepted, certificateSource.TLS), tls.Client(remote, clientConfig)
	clientErrors := make(chan error)
	go func() { clientErrors <- client.Handshake() }()
	testutil.RequireNoError(t, errors.Join(server.Handshake(), <-clientErrors))
	socket, err := NewSocket(server)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket, client, remote
}

func TestPartialTLSRecordCountsAsInput(t *testing.T) {
	socket, client, remote := connectTLSPair(t)
	remote.captured = new(bytes.Buffer)
	// sendAndRead returns once the socket has consumed ciphertext, and waits for more.
	sendAndRead := func(ciphertext []byte) {
		_, err := remote.Conn.Write(ciphertext)
		testutil.RequireNoError(t, err)
		testutil.WaitUntil(t, "the ciphertext has arrived", func() (hasArrived bool) {
			socket.Control(func(descriptor uintptr) {
				unreadBytes, _ := unix.IoctlGetUint32(int(descriptor), unix.SIOCINQ)
				hasArrived = int(unreadBytes) == len(ciphertext)
			})
			return hasArrived
		})
		reader := New()
		reader.Run(func() {
			for err == nil || errors.Is(err, ErrNoInput) && !socket.(*tlsSocket).records.socket.IsInputEmpty() {
				reader.SuspendUntil(time.Now().Add(PollInterval))
				_, err = socket.TryRead(reader, make([]byte, 1024))
			}
		})
		if !errors.Is(err, ErrNoInput) {
			t.Fatal(err)
		}
	}
	for offset, recordSize := 1, 1; offset < 2*recordSize; offset++ {
		for range 2 {
			_, err := client.Write([]byte("PING\r\n"))
			testutil.RequireNoError(t, err)
		}
		recordSize = remote.captured.Len() / 2
		sendAndRead(remote.captured.Next(offset))
		if actual := socket.IsInputEmpty(); actual != (offset == recordSize) {
			t.Fatalf("IsInputEmpty is %v after %d bytes of two records of %d bytes", actual, offset, recordSize)
		}
		if sendAndRead(remote.captured.Next(2 * recordSize)); !socket.IsInputEmpty() {
			t.Fatalf("IsInputEmpty is false after two records that were split at offset %d", offset)
		}
	}
}
