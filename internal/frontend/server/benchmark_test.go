package server

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/platform/limits"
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

// BenchmarkIdleConnection opens b.N connections; run it with -benchtime 7000x.
func BenchmarkIdleConnection(b *testing.B) {
	b.ReportMetric(float64(measureIdleBytes(b, min(b.N, limits.GetDescriptors().ClientConnections/2))), "B/connection")
}

// BenchmarkBookingRequests measures the server alone: the client sends batches of 16, and does not parse the replies.
func BenchmarkBookingRequests(b *testing.B) { runBookingRequests(b, newTestOptions()) }

// BenchmarkKeyPatterns is BenchmarkBookingRequests for a user of whose patterns only the last matches.
func BenchmarkKeyPatterns(b *testing.B) {
	for _, patternCount := range []int{0, 1, 100} {
		user, options := securitytest.NewUser(b, "default", config.RoleReadWrite), newTestOptions()
		for index := range patternCount {
			user.KeyPatterns = append(user.KeyPatterns, fmt.Sprintf("{show:%d}:*", 1234-index))
		}
		options.Users = security.NewUsers([]config.User{user})
		b.Run(fmt.Sprint("patterns=", patternCount), func(b *testing.B) { runBookingRequests(b, options) })
	}
}

func runBookingRequests(b *testing.B, options Options) {
	hold := []string{
		"MULTI", "CHECK {show:1234}:unsold EXISTS", "CHECK {show:1234}:unsold GE 2", "CHECK {show:1234}:customer:567 LE 4",
		"CHECK {show:1234}:available GE 2", "TOKEN {show:1234}:available 0123456789abcdef01234567",
		"DECRBY {show:1234}:available 2", "INCRBY {show:1234}:customer:567 2",
	}
	for _, seat := range []string{"{show:1234}:seat:1000", "{show:1234}:seat:1001"} {
		hold = append(hold, "CHECK "+seat+" ABSENT", "SET "+seat+" held:0123456789abcdef01234567:567 PX 600000",
			"ONEXPIRE "+seat+" {show:1234}:available 1", "ONEXPIRE "+seat+" {show:1234}:customer:567 -1")
	}
	seatMap := "STALEGET"
	for index := range 5000 {
		seatMap += fmt.Sprint(" {show:1234}:seat:", index)
	}
	for name, lines := range map[string][]string{
		"hold": append(hold, "EXEC"), "hold-fcall": {formatExecCall(hold[1:]...)}, "read": {"GET {show:1234}:seat:1000"},
		"seat-map": {seatMap}, "seat-map-fcall": {formatExecCall(seatMap)},
	} {
		b.Run(name, func(b *testing.B) {
			const batchSize = 16
			var pending sync.WaitGroup
			options.Backend = backendFunc(func(_ command.Operation, done func([]byte)) {
				done(replyOK)
				pending.Done()
			})
			client := startServer(b, options).connectClient()
			client.runScript("AUTH default default-password => OK")
			go func() { _, _ = io.Copy(io.Discard, client.socket) }()
			batch := bytes.Repeat(encodeCommands(lines...), batchSize)
			b.ReportAllocs()
			b.ResetTimer()
			for range b.N/batchSize + 1 {
				pending.Add(batchSize)
				client.sendBytes(batch)
			}
			pending.Wait()
		})
	}
}
