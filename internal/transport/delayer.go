package transport

import (
	"bufio"
	"context"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/linkfault"
	"github.com/vurelia/onetrip/internal/timer"
)

const (
	// Past maxDelayedFrames frames or MaxQueueSize bytes, the delayer stops reading. That does not
	// limit throughput, because a frame is due relative to its send time wherever it waits.
	maxDelayedFrames = 1024
	// maxReadPause is the longest time that frames which are not yet due accumulate in the socket.
	maxReadPause = 30 * time.Millisecond
	// pausedLowWaterMark is the socket's SO_RCVLOWAT during a read pause.
	pausedLowWaterMark = 1 << 20
)

// delayer enforces the injected condition of one inbound link. It holds frames at the receiver, so
// that frames in flight survive the sender's crash, as they do in a network.
type delayer struct {
	ctx      context.Context
	injector *linkfault.Injector
	from     config.NodeID
	sleeper  *timer.Sleeper
}

type delayedFrame struct {
	frame
	dueTime time.Time
}

func newDelayer(ctx context.Context, injector *linkfault.Injector, from config.NodeID) *delayer {
	sleeper := timer.NewSleeper()
	context.AfterFunc(ctx, sleeper.Close)
	return &delayer{ctx: ctx, injector: injector, from: from, sleeper: sleeper}
}

// delayFrames passes the frames that readFrames decodes from input to deliver, in order, each when
// it is due. It returns the error of readFrames after the last delivery. socket, which underlies
// input, may be nil.
func (d *delayer) delayFrames(input *bufio.Reader, socket syscall.RawConn,
	readFrames func(consume func(frame)) error, deliver func(frame),
) error {
	queue := make(chan delayedFrame, maxDelayedFrames)
	capacity := semaphore.NewWeighted(MaxQueueSize)
	var readError error
	go func() {
		defer close(queue)
		var previousSendTime int64
		readError = readFrames(func(received frame) {
			link := d.injector.GetInboundLink(d.from)
			if link.IsCut || capacity.Acquire(d.ctx, int64(received.getSize())) != nil {
				return
			}
			now := time.Now()
			age := time.Duration(max(now.UnixNano()-received.sendTime, 0))
			queue <- delayedFrame{frame: received, dueTime: now.Add(link.SampleDelay(received.getSize()) - age)}
			// No later frame is due during this pause. It pays only if frames are frequent.
			pause := min(link.Delay/2, maxReadPause) - age
			if input.Buffered() == 0 && socket != nil && time.Duration(max(received.sendTime-previousSendTime, 0)) < pause {
				pauseReading(socket, pause)
			}
			previousSendTime = received.sendTime
		})
	}()
	for delayed := range queue {
		if d.sleeper.SleepUntil(delayed.dueTime) && !d.injector.GetInboundLink(d.from).IsCut {
			deliver(delayed.frame)
		}
		capacity.Release(int64(delayed.getSize()))
	}
	return readError
}

// pauseReading lets frames accumulate in the socket, so that one read returns many. The raised
// low-water mark keeps each arrival from waking the runtime's network poller meanwhile.
func pauseReading(socket syscall.RawConn, duration time.Duration) {
	setLowWaterMark := func(size int) {
		// An error means that the connection has ended, which the next read reports.
		_ = socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, size)
		})
	}
	setLowWaterMark(pausedLowWaterMark)
	time.Sleep(duration)
	setLowWaterMark(1)
}
