package main

import (
	"context"
	"net"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	// A direction of a connection stops reading while maxQueuedChunks are delayed, like a full TCP window.
	maxQueuedChunks = 1 << 14
	maxChunkSize    = 64 << 10
)

// senderPattern matches the header in which an etcd member states its advertised URL.
var senderPattern = regexp.MustCompile(`(?i)\r\nX-PeerURLs: (\S+)\r\n`)

// delayProxy stands at the URL that one member advertises. Every peer dials that same URL, so the
// proxy learns a connection's delay from the first request that names its sender. All Raft traffic
// does; health probes and version requests do not, and pass without delay.
type delayProxy struct {
	targetAddress string
	delays        map[string]time.Duration // one way, by the sender's advertised URL
}

// serveListener returns when ctx has ended and every connection is closed.
func (p *delayProxy) serveListener(ctx context.Context, listener net.Listener) {
	var group sync.WaitGroup
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
		group.Go(func() { p.serveConnection(ctx, accepted) })
	}
	group.Wait()
}

func (p *delayProxy) serveConnection(ctx context.Context, accepted net.Conn) {
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", p.targetAddress)
	if err != nil {
		_ = accepted.Close() // The peer dials again.
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _, _ = accepted.Close(), dialed.Close() })
	var delay atomic.Int64
	var group sync.WaitGroup
	group.Go(func() {
		defer cancel()
		copyDelayed(dialed, accepted, func(chunk []byte) time.Duration {
			if delay.Load() == 0 {
				if match := senderPattern.FindSubmatch(chunk); match != nil {
					delay.Store(int64(p.delays[string(match[1])]))
				}
			}
			return time.Duration(delay.Load())
		})
	})
	copyDelayed(accepted, dialed, func([]byte) time.Duration { return time.Duration(delay.Load()) })
	cancel()
	group.Wait()
}

// copyDelayed writes each chunk getDelay after it was read, until source ends or destination fails.
func copyDelayed(destination, source net.Conn, getDelay func(chunk []byte) time.Duration) {
	type delayedChunk struct {
		content []byte
		due     time.Time
	}
	queue := make(chan delayedChunk, maxQueuedChunks)
	go func() {
		defer close(queue)
		buffer := make([]byte, maxChunkSize)
		for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
			queue <- delayedChunk{append([]byte(nil), buffer[:size]...), time.Now().Add(getDelay(buffer[:size]))}
		}
	}()
	sleeper := timer.NewSleeper()
	defer sleeper.Close()
	for chunk := range queue {
		sleeper.SleepUntil(chunk.due)
		if _, err := destination.Write(chunk.content); err != nil {
			_ = source.Close()
			break
		}
	}
	for range queue { // unblocks the reader
	}
}
