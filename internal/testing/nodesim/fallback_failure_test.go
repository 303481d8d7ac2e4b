//go:build linux

package nodesim

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// singaporeSite is that of the clients in this file. Its nearest sites are 0 and 1, Tokyo and Mumbai.
const singaporeSite = 2

func (p procedure) setFallbackSitesPaused(isPaused bool) {
	for _, m := range p.ListMachines(0, 1) {
		m.SetPaused(isPaused)
	}
}

// cartPipeline keeps a constant number of commands in flight on one connection. Carts on the same two keys alternate with writes of new keys.
type cartPipeline struct {
	sentCount, replyCount atomic.Int64
	isStopped             atomic.Bool
	replies               replyCounts
}

// sendCommands returns once isStopped is set and every command has its reply.
func (c *cartPipeline) sendCommands(connection net.Conn, depth int64) {
	reader := resp.NewReplyReader(connection)
	for ; c.replyCount.Load() < c.sentCount.Load() || !c.isStopped.Load(); c.replyCount.Add(1) {
		for ; c.sentCount.Load() < c.replyCount.Load()+depth && !c.isStopped.Load(); c.sentCount.Add(1) {
			request := resp.AppendRequest(nil, "MSET", storedKeys[0], "held", storedKeys[1], "held")
			if number := c.sentCount.Load(); number%2 == 1 {
				request = resp.AppendRequest(nil, "SET", fmt.Sprint("seat", number), "held")
			}
			_, _ = connection.Write(request) // ReadEncoded reports a failure.
		}
		reply, err := reader.ReadEncoded()
		if err != nil {
			c.replies.addReply(err)
			return
		}
		if text, isError := strings.CutPrefix(string(reply), "-"); isError {
			err = errors.New(text)
		}
		c.replies.addReply(err)
	}
}

// pollUntil checks isDone every 10 ms, and fails the test after readinessTimeout.
func (p procedure) pollUntil(description string, isDone func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(readinessTimeout); !isDone(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("waited %v for %s", readinessTimeout, description)
		}
	}
}

// The carts execute one for each message between two nodes of a site, so they queue, and a few get -OVERLOADED.
// The pause follows the replies to all commands that were sent before the restarted node served.
func TestPipelineLeavesItsFallbackRouteOnceItsSiteServes(t *testing.T) {
	const depth, nodeDelay, advertisementDelay = 60, 10 * time.Millisecond, 200 * time.Millisecond
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		for _, machines := range p.Sites {
			for from := range 2 {
				p.network.ChangeCondition(machines[from].address, machines[1-from].address, func(link *simnet.Condition) { link.Delay = nodeDelay })
			}
		}
		time.Sleep(settlingDuration)
		m, restarted := p.Sites[singaporeSite][0], p.Sites[singaporeSite][1]
		restarted.Kill()
		time.Sleep(time.Second)
		connection, err := p.clients.DialContext(t.Context(), "tcp", m.ClientAddress)
		testutil.RequireNoError(t, err)
		defer func() { _ = connection.Close() }()
		var pipeline cartPipeline
		var sender sync.WaitGroup
		sender.Go(func() { pipeline.sendCommands(connection, depth) })
		time.Sleep(time.Second)
		restarted.Start()
		p.pollUntil("the readiness of "+restarted.Name, func() bool { return restarted.GetAdminClient().CheckReadiness(t.Context()) == nil })
		time.Sleep(advertisementDelay)
		earlierCount := pipeline.sentCount.Load()
		p.pollUntil("the replies on the fallback route", func() bool { return pipeline.replyCount.Load() >= earlierCount })
		p.setFallbackSitesPaused(true)
		time.Sleep(time.Second)
		pipeline.isStopped.Store(true)
		sender.Wait()
		p.setFallbackSitesPaused(false)
		commandCount := int(pipeline.sentCount.Load())
		if t.Logf("the replies are %v", pipeline.replies.counts); pipeline.replies.counts["OK"] < commandCount/2 {
			t.Errorf("expected OK for at least half of %d commands", commandCount)
		}
		testutil.RequireNoError(t, pipeline.replies.checkCodes(commandCount, "OK", "OVERLOADED"))
	})
}

// checkWritesDuringFallbackSitePause stalls Singapore's node for stall, and soon afterwards pauses its two nearest sites.
// Singapore is in a majority from the end of the stall on, so it returns an error unless all of its writes get OK.
func (p procedure) checkWritesDuringFallbackSitePause(stall time.Duration) error {
	const writeCount, interval, pauseGap = 100, 10 * time.Millisecond, 200 * time.Millisecond
	m := p.Sites[singaporeSite][0]
	time.Sleep(settlingDuration)
	client := p.newNodeClient(m, writeCount)
	defer func() { _ = client.Close() }()
	m.StallProcessor(stall)
	time.Sleep(stall)
	time.AfterFunc(pauseGap, func() { p.setFallbackSitesPaused(true) })
	var senders sync.WaitGroup
	var replies replyCounts
	for index := range writeCount {
		time.Sleep(interval)
		senders.Go(func() { replies.addReply(client.Set(p.t.Context(), fmt.Sprint("seat", index), "held", 0).Err()) })
	}
	senders.Wait()
	p.setFallbackSitesPaused(false)
	p.t.Logf("the replies are %v", replies.counts)
	return replies.checkCodes(writeCount, "OK")
}

// The stall exceeds the silence timeout, so the replica loses its vote, and its writes take a fallback route for about a second.
func TestPauseOfFallbackSiteAfterAStallFailsNoWrite(t *testing.T) {
	runBootstrappedProcedure(t, siteCount, 1, func(t *testing.T, p procedure) {
		knownissue.ExpectFailure(t, func() error { return p.checkWritesDuringFallbackSitePause(600 * time.Millisecond) })
	})
}

// This is the control of TestPauseOfFallbackSiteAfterAStallFailsNoWrite.
func TestPauseOfNearestSitesWithoutAStallFailsNoWrite(t *testing.T) {
	runBootstrappedProcedure(t, siteCount, 1, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkWritesDuringFallbackSitePause(0))
	})
}
