package fiber

import (
	"net"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// measureBacklogStart sends a byte at the start of a stall of the scheduler, and returns GetBacklogStart relative to that.
func measureBacklogStart(t *testing.T, stallDuration time.Duration) time.Duration {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer func() { _ = listener.Close() }()
	client, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer func() { _ = client.Close() }()
	accepted, err := listener.Accept()
	testutil.RequireNoError(t, err)
	socket, err := NewSocket(accepted)
	testutil.RequireNoError(t, err)
	defer func() { _ = socket.Close() }()

	var readErr error
	reader := New()
	reader.Start(func() { _, readErr = socket.Read(reader, make([]byte, 8), time.Time{}) })
	s := getScheduler()
	testutil.WaitUntil(t, "the reader waits for input", socket.IsInputEmpty)
	s.mutex.Lock()
	sendTime := time.Now()
	_, err = client.Write([]byte{0})
	time.Sleep(stallDuration)
	s.mutex.Unlock()
	testutil.RequireNoError(t, err)
	reader.Wait()
	testutil.RequireNoError(t, readErr)
	return socket.GetBacklogStart().Sub(sendTime)
}

func TestStallCountsTowardTheAgeOfInput(t *testing.T) {
	if delay := measureBacklogStart(t, 100*time.Millisecond); delay > 0 {
		t.Errorf("GetBacklogStart is %v after the sending; expected at most 0", delay)
	}
}

func TestPauseDoesNotExpireInput(t *testing.T) {
	if delay := measureBacklogStart(t, maxStallDuration); delay < maxStallDuration {
		t.Errorf("GetBacklogStart is %v after the sending; expected at least %v", delay, maxStallDuration)
	}
}
