package fiber

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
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

func TestRestartedFiberReadsEveryByte(t *testing.T) {
	runWithSockets(t, func(t *testing.T, socket Socket, remote net.Conn) {
		const byteCount = 100
		reader, buffer, readCount := New(), make([]byte, 8), 0
		reader.Start(func() {
			size, err := socket.TryRead(reader, buffer)
			for ; err == nil; size, err = socket.TryRead(reader, buffer) {
				readCount += size
				reader.Yield() // A suspension keeps the stack.
				_ = socket.Write(reader, buffer[:size], time.Time{})
			}
			if errors.Is(err, ErrNoInput) {
				reader.RestartAtResume()
			}
		})
		for index := range byte(byteCount) {
			echo := []byte{index}
			_, writeError := remote.Write(echo)
			_, readError := remote.Read(echo)
			if testutil.RequireNoError(t, errors.Join(writeError, readError)); echo[0] != index {
				t.Fatalf("the echo of %d is %d", index, echo[0])
			}
		}
		testutil.RequireNoError(t, remote.Close())
		if reader.Wait(); readCount != byteCount {
			t.Errorf("readCount is %d, expected %d", readCount, byteCount)
		}
	})
}

// Input during a pause drops the socket from epoll. The reads that follow must register it again once they find it empty.
func TestReaderWaitsForInputAfterPause(t *testing.T) {
	runWithSockets(t, func(t *testing.T, socket Socket, remote net.Conn) {
		var err error
		reader, writeByte := New(), func() { _, _ = remote.Write([]byte("x")) }
		reader.Run(func() {
			for index := 0; index < 9 && err == nil; index++ {
				if index%3 == 0 {
					time.AfterFunc(5*time.Millisecond, writeByte)
				} else {
					reader.RunBlocking(func() { writeByte(); time.Sleep(5 * time.Millisecond) })
				}
				_, err = socket.Read(reader, make([]byte, 8), time.Now().Add(time.Minute))
			}
		})
		testutil.RequireNoError(t, err)
	})
}
