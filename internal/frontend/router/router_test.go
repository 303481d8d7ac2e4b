package router

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// echoLocal replies with the payload before Submit returns.
type echoLocal struct {
	observe func(session operation.Session, operation command.Operation)
}

func (*echoLocal) IsServing() bool { return true }

func (*echoLocal) IsRedirecting() bool { return false }

func (*echoLocal) GetClientDelay() time.Duration { return 0 }

func (*echoLocal) GetKeyCount() int64 { return 0 }

func (l *echoLocal) Submit(session operation.Session, compiled command.Operation, done func(operation.Reply)) {
	if l.observe != nil {
		l.observe(session, compiled)
	}
	done(operation.NewExecutedReply(compiled.Payload))
}

// startRouters runs a router, a monitor and a transport for each node, until every link is reachable.
func startRouters(t testing.TB, network *transporttest.Network, local Local) []*Router {
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	t.Cleanup(cancel)
	cluster, nodeMap := network.Cluster, placement.New(network.Cluster)
	var routers []*Router
	for index, injector := range network.Injectors {
		self := config.NodeID(index)
		peers := nodeMap.GetPeers(self)
		peerTransport := transport.New(transport.Options{
			Cluster: cluster, Self: self, Peers: peers, Injector: injector, Logger: slog.New(slog.DiscardHandler),
		})
		monitor := clock.NewMonitor(peerTransport, cluster, self, peers, injector)
		options := Options{
			Cluster: cluster, Placement: nodeMap, Self: self, Transport: peerTransport, Monitor: monitor,
			Locals: map[placement.PartitionID]Local{nodeMap.GetPartitions(self)[0]: local},
		}
		router := New(options)
		router.LearnSlots(slotmap.DivideEvenly(nodeMap.GetPartitionIDs()))
		routers = append(routers, router)
		goroutines.Go(func() { _ = peerTransport.Serve(network.Listeners[self]) })
		goroutines.Go(func() { monitor.Run(ctx) })
		goroutines.Go(func() {
			router.Run(ctx)
			_ = peerTransport.Close()
		})
	}
	for _, router := range routers {
		for _, l := range router.core.links {
			testutil.WaitUntil(t, "the link is reachable", func() bool {
				defer router.unlockCore()
				router.lockCore()
				return l.isReachable || l.isOnDemand
			})
		}
	}
	return routers
}

func TestConcurrentSessionsKeepOrderOverSockets(t *testing.T) {
	const sessionCount, operationCount = 4, 3000
	var mutex sync.Mutex
	lastIndices := map[flowKey]uint64{}
	routers := startRouters(t, transporttest.NewNetwork(t, 3, 2, 10*time.Millisecond), &echoLocal{func(session operation.Session, operation command.Operation) {
		mutex.Lock()
		defer mutex.Unlock()
		key, index := flowKey{session, placement.PartitionID(operation.Slot / testSlot)}, binary.LittleEndian.Uint64(operation.Payload)
		if index <= lastIndices[key] {
			t.Errorf("operation %d of %+v arrived after operation %d", index, key, lastIndices[key])
		}
		lastIndices[key] = index
	}})
	var replyCount atomic.Int64
	for session := range uint64(sessionCount) {
		go func() {
			for index := range uint64(operationCount) {
				payload := fmt.Append(binary.LittleEndian.AppendUint64(nil, index+1), session)
				if index%1000 == 1 {
					payload = append(payload, make([]byte, 1<<20)...)
				}
				routers[session%2].Submit(session/2, command.Operation{Slot: uint16(index%2) * testSlot, Payload: payload}, func(reply []byte) {
					if !bytes.Equal(reply, payload) {
						t.Errorf("operation %d of session %d got reply %.80q", index, session, reply)
					}
					replyCount.Add(1)
				})
			}
		}()
	}
	testutil.WaitUntil(t, "all operations are answered", func() bool { return replyCount.Load() == sessionCount*operationCount })

	testutil.RequireNoError(t, routers[1].transport.Close())
	replies := make(chan []byte, 1)
	read := command.Operation{Kind: command.KindRead, Slot: testSlot, Payload: []byte("failover")}
	routers[0].Submit(sessionCount, read, func(reply []byte) { replies <- reply })
	if reply := testutil.ReceiveValue(t, replies); !bytes.Equal(reply, read.Payload) {
		t.Errorf("read of a stopped node's partition got %q", reply)
	}
}

func BenchmarkLocalSubmit(b *testing.B) {
	router := startRouters(b, transporttest.NewNetwork(b, 1, 1, 0), &echoLocal{})[0]
	b.ReportAllocs()
	for b.Loop() {
		router.Submit(1, command.Operation{}, func([]byte) {})
	}
}

// BenchmarkSite offers 16,000 operations a second to each of five nodes, over all partitions.
// The flush interval is half the status interval.
func BenchmarkSite(b *testing.B) {
	for _, flushInterval := range []time.Duration{0, 500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond} {
		b.Run(fmt.Sprintf("flush=%v", flushInterval), func(b *testing.B) { runSiteBenchmark(b, 5, 20, flushInterval) })
	}
}

// BenchmarkSiteSize offers 20,000 operations a second to a whole site, so a larger one has smaller batches.
func BenchmarkSiteSize(b *testing.B) {
	for _, nodesPerSite := range []int{2, 5, 36} {
		b.Run(fmt.Sprintf("nodes=%d", nodesPerSite), func(b *testing.B) { runSiteBenchmark(b, nodesPerSite, 5, time.Millisecond) })
	}
}

func runSiteBenchmark(b *testing.B, nodesPerSite, operationsPerStep int, flushInterval time.Duration) {
	const stepInterval = 250 * time.Microsecond
	network := transporttest.NewNetwork(b, 1, nodesPerSite, 0)
	network.Cluster.StatusInterval = 2 * flushInterval
	routers := startRouters(b, network, &echoLocal{})
	sleeper := timer.NewSleeper()
	defer sleeper.Close()
	var replyCount, totalLatency atomic.Int64
	start, startCPU := time.Now(), testutil.GetCPUTime(b)
	done := func(reply []byte) {
		totalLatency.Add(int64(time.Since(start)) - int64(binary.LittleEndian.Uint64(reply)))
		replyCount.Add(1)
	}
	keys := []order.KeyHash{1}
	b.ReportAllocs()
	b.ResetTimer()
	for index := range b.N {
		sleeper.SleepUntil(start.Add(time.Duration(index/operationsPerStep) * stepInterval))
		payload := make([]byte, 100)
		binary.LittleEndian.PutUint64(payload, uint64(time.Since(start)))
		routers[index%nodesPerSite].Submit(uint64(index%997), command.Operation{Slot: uint16(rand.IntN(slotmap.SlotCount)), Keys: keys, Payload: payload}, done)
	}
	testutil.WaitUntil(b, "all operations are answered", func() bool { return replyCount.Load() == int64(b.N) })
	b.ReportMetric(float64((testutil.GetCPUTime(b)-startCPU).Microseconds())/float64(b.N), "cpu-us/op")
	b.ReportMetric(float64(totalLatency.Load())/float64(b.N)/1000, "latency-us")
}
