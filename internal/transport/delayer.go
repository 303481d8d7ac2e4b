package transport

import (
	"bufio"
	"context"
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
	maxReadPause = 10 * time.Millisecond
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
// it is due. It returns the error of readFrames after the last delivery.
func (d *delayer) delayFrames(input *bufio.Reader, readFrames func(consume func(frame)) error, deliver func(frame)) error {
	queue := make(chan delayedFrame, maxDelayedFrames)
	capacity := semaphore.NewWeighted(MaxQueueSize)
	var readError error
	go func() {
		defer close(queue)
		readError = readFrames(func(received frame) {
			link := d.injector.GetInboundLink(d.from)
			if link.IsCut || capacity.Acquire(d.ctx, int64(received.getSize())) != nil {
				return
			}
			now := time.Now()
			age := time.Duration(max(now.UnixNano()-received.sendTime, 0))
			queue <- delayedFrame{frame: received, dueTime: now.Add(link.SampleDelay(received.getSize()) - age)}
			if input.Buffered() == 0 {
				// No later frame is due during this pause, and one read then returns several frames.
				time.Sleep(min(link.Delay/4, maxReadPause) - age)
			}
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
