package fiber

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/vurelia/onetrip/internal/testutil"
)

// The data and the end of the stream arrive before the first Read, so one event reports both.
func TestSocketReadsToTheEndAfterOneEvent(t *testing.T) {
	runWithSockets(t, func(t *testing.T, socket Socket, remote net.Conn) {
		expected := bytes.Repeat([]byte("0123456"), 100)
		_, err := remote.Write(expected)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, remote.Close())
		var actual []byte
		reader, deadline := New(), time.Now().Add(time.Minute)
		reader.Run(func() {
			actual, err = io.ReadAll(iotest.OneByteReader(Reader{socket, reader, func() time.Time { return deadline }}))
		})
		if err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("read %d bytes with error %v, expected the %d that were sent", len(actual), err, len(expected))
		}
	})
}

func TestReadCallsCallbackBeforeItWaits(t *testing.T) {
	runWithSockets(t, func(t *testing.T, socket Socket, remote net.Conn) {
		socket.SetReadWaitCallback(func() { _, _ = remote.Write([]byte("x")) })
		var err error
		reader := New()
		reader.Run(func() {
			for index := 0; index < 3 && err == nil; index++ {
				_, err = socket.Read(reader, make([]byte, 1), time.Now().Add(time.Minute))
			}
		})
		testutil.RequireNoError(t, err)
	})
}
