package server

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/limits"
)

// newDelayedBackend replies OK after delay. Like a partition, it answers in batches from one goroutine.
func newDelayedBackend(t testing.TB, delay time.Duration) Backend {
	type pendingReply struct {
		dueTime time.Time
		done    func([]byte)
	}
	queue := make(chan pendingReply, 1<<18)
	t.Cleanup(func() { close(queue) })
	go func() {
		for pending := range queue {
			time.Sleep(time.Until(pending.dueTime))
			pending.done(replyOK)
		}
	}()
	return backendFunc(func(_ command.Operation, done func([]byte)) { queue <- pendingReply{time.Now().Add(delay), done} })
}

// BenchmarkSet includes the clients, which run in the same process.
func BenchmarkSet(b *testing.B) {
	for _, test := range []struct {
		connectionCount, depth int
		delay                  time.Duration
	}{{200, 1, 0}, {4, 100, 0}, {1, 50_000, 130 * time.Millisecond}} {
		b.Run(fmt.Sprintf("connections=%d/depth=%d/latency=%v", test.connectionCount, test.depth, test.delay), func(b *testing.B) {
			server := startServerWithBackend(b, newDelayedBackend(b, test.delay))
			batch := bytes.Repeat(encodeCommands("SET seat:123456 "+strings.Repeat("v", 64)), test.depth)
			batchCount := b.N/(test.connectionCount*test.depth) + 1
			var clients sync.WaitGroup
			for range test.connectionCount {
				client := server.connectClient()
				clients.Go(func() {
					for range batchCount {
						_, err := client.socket.Write(batch)
						for index := 0; index < test.depth && err == nil; index++ {
							_, err = client.replies.ReadEncoded()
						}
						if err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			clients.Wait()
			b.ReportMetric(float64(batchCount*test.connectionCount*test.depth)/b.Elapsed().Seconds(), "requests/s")
		})
	}
}

func BenchmarkStaleGet5000Keys(b *testing.B) {
	client := startServer(b, newTestOptions()).connectClient()
	line := "STALEGET"
	for index := range 5000 {
		client.runScript(fmt.Sprintf("SET seat:%d customer => OK", index))
		line += fmt.Sprint(" seat:", index)
	}
	request := encodeCommands(line)
	for b.Loop() {
		client.sendBytes(request)
		if _, err := client.replies.ReadEncoded(); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkIdleConnection opens b.N connections; run it with -benchtime 9000x.
func BenchmarkIdleConnection(b *testing.B) {
	b.ReportMetric(float64(measureIdleBytes(b, min(b.N, limits.GetDescriptors().ClientConnections/2))), "B/connection")
}
