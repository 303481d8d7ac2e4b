package clients

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/topologies"
)

type timedConnection struct {
	*resp.ReplyReader
	b      *testing.B
	socket net.Conn
}

func dialTimedConnection(b *testing.B, address string) timedConnection {
	socket, err := net.Dial("tcp", address)
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { _ = socket.Close() })
	return timedConnection{resp.NewReplyReader(socket), b, socket}
}

func (c timedConnection) runCommand(arguments ...string) resp.Value {
	_, _ = c.socket.Write(resp.AppendRequest(nil, arguments...))
	reply, err := c.ReadValue()
	if err != nil || reply.Type == resp.TypeError {
		c.b.Errorf("%q: reply %q with the error %v", arguments, reply.Text, err)
	}
	return reply
}

// BenchmarkSeatChange writes at the first site of ring7, and subscribes at the farthest one. It reports the delay from
// the start of the last STALEGET that lacked the change there, until the last subscriber has its notification.
func BenchmarkSeatChange(b *testing.B) {
	ring, err := topology.Parse(topologies.Ring7)
	testutil.RequireNoError(b, err)
	nodes := clustertest.Start(b, localcluster.Options{NodesPerSite: 2, Topology: ring}).GetFile().Nodes
	address := nodes[2*slices.Index(ring.RoundTrips[0], slices.Max(ring.RoundTrips[0]))].ClientAddress
	writer, poller := dialTimedConnection(b, nodes[0].ClientAddress), dialTimedConnection(b, address)
	writer.runCommand("CONFIG", "SET", "notify-keyspace-events", "KA")
	for _, subscriberCount := range []int{1, 100, 1000, 10_000} {
		b.Run(fmt.Sprint(subscriberCount), func(b *testing.B) {
			subscribers, start := make([]timedConnection, subscriberCount), time.Now()
			for index := range subscribers {
				subscribers[index] = dialTimedConnection(b, address)
				subscribers[index].runCommand("PSUBSCRIBE", "__keyspace@0__:{?}seat")
			}
			subscribeDuration := time.Since(start)
			var delays []time.Duration
			for b.Loop() {
				key, value := []string{"{a}seat", "{b}seat"}[len(delays)%2], fmt.Sprint(subscriberCount, len(delays)) // one in each partition
				var running sync.WaitGroup
				var receiveTime, absentTime time.Time
				running.Go(func() { writer.runCommand("SET", key, value) })
				running.Go(func() {
					for _, subscriber := range subscribers {
						if _, err := subscriber.ReadEncoded(); err != nil {
							b.Error(err)
						}
					}
					receiveTime = time.Now()
				})
				for now := time.Now(); string(poller.runCommand("STALEGET", key).Elements[0].Text) != value && !b.Failed(); now = time.Now() {
					absentTime = now
				}
				running.Wait()
				delays = append(delays, receiveTime.Sub(absentTime))
			}
			slices.Sort(delays)
			for unit, duration := range map[string]time.Duration{"median-ms": delays[len(delays)/2], "max-ms": slices.Max(delays), "subscribe-ms": subscribeDuration} {
				b.ReportMetric(1000*duration.Seconds(), unit)
			}
		})
	}
}
