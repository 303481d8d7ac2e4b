//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// setUpFallbackRoute makes site 1 by far the nearest to site 0, and stops the node of partition 0 at site 0, whose commands then go through site 1.
func (p procedure) setUpFallbackRoute(nearestRoundTrip, otherRoundTrip time.Duration) {
	p.ChangeLinks(func(int, int) bool { return true }, func(link *simnet.Condition) { link.Delay = otherRoundTrip / 2 })
	p.ChangeLinks(func(from, to int) bool { return from+to == 1 }, func(link *simnet.Condition) { link.Delay = nearestRoundTrip / 2 })
	time.Sleep(settlingDuration)
	p.Sites[0][0].Stop()
	time.Sleep(settlingDuration)
}

// sendPeriodicCommands pipelines one command per interval on one connection to m, until ctx ends. It returns after the last reply.
func (p procedure) sendPeriodicCommands(ctx context.Context, m *Machine, interval time.Duration, replies *replyCounts, encodeCommand func(index int) []byte) {
	connection, err := p.clients.DialContext(ctx, "tcp", m.ClientAddress)
	if err != nil {
		p.t.Errorf("connect to %s: %v", m.Name, err)
		return
	}
	defer func() { _ = connection.Close() }()
	pending := make(chan struct{}, 2*ReplyLimit/interval)
	go func() {
		defer close(pending)
		for index := 0; ctx.Err() == nil; index++ {
			_, _ = connection.Write(encodeCommand(index)) // ReadEncoded reports a failure.
			pending <- struct{}{}
			time.Sleep(interval)
		}
	}()
	reader := resp.NewReplyReader(connection)
	for range pending {
		reply, err := reader.ReadEncoded()
		if text, isError := strings.CutPrefix(string(reply), "-"); isError {
			err = errors.New(text)
		}
		replies.addReply(err)
	}
}

// checkRefusalsDuringFallbackPauses runs sendCommands, and pauses the node of partition 0 at site 1 for each of pauses.
// That partition keeps three of five replicas, so it returns an error if a command is refused. Any other error fails the test.
func (p procedure) checkRefusalsDuringFallbackPauses(pauses []time.Duration, sendCommands func(context.Context, *replyCounts)) error {
	ctx, stopLoad := context.WithCancel(p.t.Context())
	var replies replyCounts
	var sender sync.WaitGroup
	sender.Go(func() { sendCommands(ctx, &replies) })
	time.Sleep(time.Second)
	for index, pause := range pauses {
		p.Sites[1][0].SetPaused(true)
		time.Sleep(pause)
		p.Sites[1][0].SetPaused(false)
		time.Sleep(ReplyLimit + time.Second<<index) // The delay until the node votes again doubles.
	}
	stopLoad()
	sender.Wait()
	p.t.Logf("the replies are %v", replies.counts)
	commandCount := 0
	for _, count := range replies.counts {
		commandCount += count
	}
	testutil.RequireNoError(p.t, replies.checkCodes(commandCount, "OK", "NOQUORUM", "OVERLOADED"))
	return replies.checkCodes(commandCount, "OK")
}

// The router at site 1 returns the piece of partition 0, and the other piece waits there until its deadline.
func TestPieceReturnedByFallbackRouterStallsNoTransaction(t *testing.T) {
	const interval, pause = 25 * time.Millisecond, 400 * time.Millisecond
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		p.setUpFallbackRoute(40*time.Millisecond, 70*time.Millisecond)
		knownissue.ExpectFailure(t, func() error {
			return p.checkRefusalsDuringFallbackPauses([]time.Duration{pause, pause, pause}, func(ctx context.Context, replies *replyCounts) {
				var senders sync.WaitGroup
				for site := range 3 { // The transactions of the other sites keep the partitions executing.
					senders.Go(func() {
						p.sendPeriodicCommands(ctx, p.Sites[site][1], interval, replies, func(index int) []byte {
							return resp.AppendRequest(nil, "MSET", fmt.Sprintf("{a}%d:%d", site, index), "held", fmt.Sprintf("{b}%d:%d", site, index), "held")
						})
					})
				}
				senders.Wait()
			})
		})
	})
}

// Site 1 returns writes for less than a round trip, and then runs their successors.
func TestWriteReturnedByFallbackRouterIsNotOvertaken(t *testing.T) {
	pauses := []time.Duration{260 * time.Millisecond, 280 * time.Millisecond, 300 * time.Millisecond}
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		p.setUpFallbackRoute(160*time.Millisecond, 250*time.Millisecond)
		knownissue.ExpectFailure(t, func() error {
			return p.checkRefusalsDuringFallbackPauses(pauses, func(ctx context.Context, replies *replyCounts) {
				p.sendPeriodicCommands(ctx, p.Sites[0][1], 10*time.Millisecond, replies, func(int) []byte { return resp.AppendRequest(nil, "INCR", "{b}counter") })
			})
		})
	})
}
