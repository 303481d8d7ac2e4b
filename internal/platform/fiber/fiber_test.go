package fiber

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestCondLosesNoSignal(t *testing.T) {
	testutil.SkipIfShort(t)
	const producerCount, signalCount = 4, 5000
	var mutex sync.Mutex
	var hasItem Cond
	isFull := false
	consumed := make(chan struct{}, 1)
	consumed <- struct{}{}
	for range producerCount {
		go func() {
			for range signalCount {
				<-consumed
				mutex.Lock()
				isFull = true
				mutex.Unlock()
				hasItem.Signal()
			}
		}()
	}
	consumer, itemCount := New(), 0
	consumer.Run(func() {
		mutex.Lock()
		defer mutex.Unlock()
		for ; itemCount < producerCount*signalCount; itemCount++ {
			for !isFull {
				hasItem.Wait(consumer, &mutex)
			}
			isFull = false
			consumed <- struct{}{}
		}
	})
	if isFull {
		t.Errorf("an item remains after %d were consumed", itemCount)
	}
}

func TestSuspensionEndsAtDeadlineOrResume(t *testing.T) {
	f := New()
	f.Run(func() {
		for index := range 200 {
			deadline := time.Now().Add(time.Duration(index-10) * 5 * time.Microsecond)
			if index%2 == 0 {
				f.SuspendUntil(deadline)
			} else {
				f.SuspendUntilCoalesced(deadline)
			}
			if remaining := time.Until(deadline); remaining > 0 {
				t.Errorf("suspension %d ended %v before its deadline", index, remaining)
			}
		}
		f.Resume()
		f.SuspendUntil(time.Now().Add(time.Hour))
		time.AfterFunc(time.Millisecond, f.Resume)
		f.SuspendUntil(time.Now().Add(time.Hour))
	})
}

func TestBlockedAndBusyFibersDoNotStallOthers(t *testing.T) {
	var isStopped atomic.Bool
	var blockedCount atomic.Int32
	release := make(chan struct{})
	fibers := []*Fiber{New(), New(), New(), NewUrgent()}
	for _, f := range fibers[:3] {
		f.Start(func() {
			blockedCount.Add(1)
			<-release
		})
	}
	fibers[3].Start(func() {
		for !isStopped.Load() {
			fibers[3].Yield()
		}
	})
	observer := New()
	observer.Run(func() { observer.SuspendUntil(time.Now().Add(time.Millisecond)) })
	for blockedCount.Load() < 3 {
		time.Sleep(time.Millisecond)
	}
	if New().Run(func() { isStopped.Store(true) }); !isStopped.Load() {
		t.Error("Run returned before its function")
	}
	close(release)
	for _, f := range fibers {
		f.Wait()
	}
}

// wrappedConnection hides the type of a TCP connection, as a TLS connection does.
type wrappedConnection struct{ *net.TCPConn }

// runWithSockets runs test with each kind of Socket, connected to remote.
func runWithSockets(t *testing.T, test func(t *testing.T, socket Socket, remote net.Conn)) {
	for name, isWrapped := range map[string]bool{"direct": false, "wrapped": true} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			testutil.RequireNoError(t, err)
			defer func() { _ = listener.Close() }()
			remote, err := net.Dial("tcp", listener.Addr().String())
			testutil.RequireNoError(t, err)
			defer func() { _ = remote.Close() }()
			accepted, err := listener.Accept()
			testutil.RequireNoError(t, err)
			if isWrapped {
				accepted = wrappedConnection{accepted.(*net.TCPConn)}
			}
			socket, err := NewSocket(accepted)
			testutil.RequireNoError(t, err)
			defer func() { _ = socket.Close() }()
			test(t, socket, remote)
		})
	}
}

func TestSocketReadsAndWritesAtOnce(t *testing.T) {
	runWithSockets(t, func(t *testing.T, socket Socket, remote net.Conn) {
		go func() {
			_, _ = io.Copy(remote, remote)
			_ = remote.Close()
		}()
		expected := bytes.Repeat([]byte("0123456"), 3<<20)
		var actual []byte
		var readError, writeError error
		reader, writer := New(), New()
		writer.Start(func() {
			writtenSize := socket.TryWrite(expected)
			writeError = errors.Join(socket.Write(writer, expected[writtenSize:], time.Time{}), socket.CloseWrite())
		})
		reader.Run(func() { actual, readError = io.ReadAll(Reader{Socket: socket, Fiber: reader}) })
		writer.Wait()
		testutil.RequireNoError(t, errors.Join(readError, writeError))
		if !bytes.Equal(actual, expected) {
			t.Errorf("the echo has %d bytes and differs from the %d that were sent", len(actual), len(expected))
		}
	})
}

func TestSocketFailsAtDeadlineAndAfterClose(t *testing.T) {
	runWithSockets(t, func(t *testing.T, socket Socket, _ net.Conn) {
		expectErrors := func(deadline time.Time, expected error, interrupt func()) {
			var readError, writeError error
			reader, writer := New(), New()
			reader.Start(func() { _, readError = socket.Read(reader, make([]byte, 1), deadline) })
			writer.Start(func() { writeError = socket.Write(writer, make([]byte, 64<<20), deadline) })
			time.AfterFunc(10*time.Millisecond, interrupt)
			reader.Wait()
			writer.Wait()
			if !errors.Is(readError, expected) || !errors.Is(writeError, expected) {
				t.Errorf("Read returned %v and Write %v; expected %v", readError, writeError, expected)
			}
		}
		expectErrors(time.Now().Add(20*time.Millisecond), os.ErrDeadlineExceeded, func() {})
		expectErrors(time.Time{}, net.ErrClosed, func() { _ = socket.Close() })
	})
}

func BenchmarkHandOff(b *testing.B) {
	first, second := New(), New()
	alternate := func(own, other *Fiber) {
		for range b.N {
			other.Resume()
			own.Yield()
		}
	}
	first.Start(func() { alternate(first, second) })
	second.Run(func() { alternate(second, first) })
	first.Wait()
}

// BenchmarkSaturatedLoop reports how long a loop with unlimited work waits between two steps, beside busy client fibers.
func BenchmarkSaturatedLoop(b *testing.B) {
	spinFor := func(duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; { //nolint:revive // The loop is the work.
		}
	}
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	for range 400 {
		client := New()
		client.Start(func() {
			for ; !isStopped.Load(); spinFor(20 * time.Microsecond) {
				client.SuspendUntilCoalesced(time.Now().Add(rand.N(20 * time.Millisecond)))
			}
		})
	}
	var waits []time.Duration
	loop := NewPrioritized()
	loop.Run(func() {
		for range b.N {
			spinFor(2 * time.Millisecond)
			start := time.Now()
			loop.Yield()
			loop.Yield()
			waits = append(waits, time.Since(start))
		}
	})
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-wait-us")
	b.ReportMetric(float64(waits[len(waits)*9/10].Microseconds()), "p90-wait-us")
}
