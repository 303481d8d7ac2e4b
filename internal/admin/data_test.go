package admin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// chunkCounter answers a row write with the size of its stream.
type chunkCounter struct{ DataServer }

func (chunkCounter) WriteRows(_ context.Context, _ RowWrite, stream []byte, output io.Writer) error {
	return json.NewEncoder(output).Encode(RowWriteResult{KeptCount: int64(len(stream))})
}

// slowLink is a connection that sends one byte at a time until its client has reported activity twice.
type slowLink struct {
	net.Conn
	activityCount atomic.Int64
}

func (l *slowLink) DialContext(ctx context.Context, network, address string) (_ net.Conn, err error) {
	l.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
	return l, err
}

func (l *slowLink) Write(data []byte) (size int, err error) {
	for ; size < len(data) && l.activityCount.Load() < 2 && err == nil; size++ {
		time.Sleep(time.Millisecond)
		_, err = l.Conn.Write(data[size : size+1])
	}
	if err == nil {
		_, err = l.Conn.Write(data[size:])
	}
	return len(data), err
}

type activityCounter struct{ *atomic.Int64 }

func (c activityCounter) Write(data []byte) (int, error) {
	c.Add(1)
	return len(data), nil
}

func TestSlowUploadRestartsTheIdleTimeout(t *testing.T) {
	testutil.SkipIfShort(t)
	const chunkBytes = 1 << 20
	server := httptest.NewServer(NewHandler(nil, nil, NewDataRoutes(chunkCounter{})...))
	defer server.Close()
	client, link := Client{Address: server.Listener.Addr().String()}, &slowLink{}
	client.Dialer = link
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	receivedBytes, err := client.WriteRows(ctx, RowWrite{}, make([]byte, chunkBytes), activityCounter{&link.activityCount})
	if testutil.RequireNoError(t, err); receivedBytes != chunkBytes {
		t.Fatalf("the node received %d bytes; expected %d", receivedBytes, chunkBytes)
	}
}

func TestRequestReachesOnlyItsBootstrap(t *testing.T) {
	handler := NewHandler(nil, nil)
	handler.GetBootstrap = func() string { return "own" }
	earlierRelease := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	for _, test := range []struct {
		handler   http.Handler
		bootstrap string
		expected  error
	}{{handler, "", nil}, {handler, "own", nil}, {handler, "other", ErrUnavailable}, {earlierRelease, "own", ErrUnavailable}} {
		server := httptest.NewServer(test.handler)
		err := Client{Address: server.Listener.Addr().String(), Bootstrap: test.bootstrap}.CheckHealth(t.Context())
		if server.Close(); !errors.Is(err, test.expected) {
			t.Errorf("a request for the founding %q to a %T returned %v; expected %v", test.bootstrap, test.handler, err, test.expected)
		}
	}
}
