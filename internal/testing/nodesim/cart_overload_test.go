//go:build linux

package nodesim

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// countReplies sends rate commands a second in an open loop, to the first node of each site in turn.
// It counts the replies by their first word.
func (p procedure) countReplies(rate int, duration time.Duration, buildRequest func(index int) []any) map[string]int {
	const pipelineRate = 200
	var clients []*redis.Client
	for site, machines := range p.Sites {
		clients = append(clients, redis.NewClient(&redis.Options{
			Addr: machines[0].ClientAddress, Dialer: p.clients.DialContext, Protocol: 2, MaxRetries: -1, ReadTimeout: ReplyLimit, PoolSize: 2 * pipelineRate, DisableIdentity: true,
		}))
		defer func() { _ = clients[site].Close() }()
	}
	var senders sync.WaitGroup
	var replies []*redis.Cmd
	for index := range int(pipelineRate * duration / time.Second) {
		pipeline := clients[index%len(clients)].Pipeline()
		for range rate / pipelineRate {
			replies = append(replies, pipeline.Do(p.t.Context(), buildRequest(len(replies))...))
		}
		senders.Go(func() { _, _ = pipeline.Exec(p.t.Context()) }) // Each reply has its own error.
		time.Sleep(time.Second / pipelineRate)
	}
	senders.Wait()
	counts := map[string]int{}
	for _, reply := range replies {
		text, err := reply.Text()
		if _, isArray := reply.Val().([]any); isArray {
			text = "OK"
		} else if err != nil {
			text, _, _ = strings.Cut(err.Error(), " ")
		}
		counts[text]++
	}
	p.t.Logf("the replies to %v and its successors are %v", buildRequest(0), counts)
	return counts
}

func (p procedure) setSlowdowns(factor int) {
	for _, m := range p.ListMachines() {
		m.SetSlowdown(factor)
	}
}

func TestPartnerOutageRefusesNoWriteOnOtherKeys(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		const writeRate, cartRate, seconds = 4400, 1000, 7
		firstPartitionTags := []string{"{b}", "{c}", "{f}", "{g}", "{j}", "{k}", "{n}"}
		time.Sleep(settlingDuration)
		p.setSlowdowns(6)
		time.AfterFunc(2*time.Second, func() {
			p.Sites[1][1].Kill()
			p.Sites[2][1].Kill()
		})
		var carts sync.WaitGroup
		carts.Go(func() {
			counts := p.countReplies(cartRate, seconds*time.Second, func(index int) []any {
				return []any{"MSET", fmt.Sprint("{b}cart", index), 1, fmt.Sprint("{a}cart", index), 1}
			})
			if counts["OK"] == 0 || counts["UNKNOWN"] == 0 {
				t.Error("expected carts both before the outage and in flight at its start")
			}
		})
		counts := p.countReplies(writeRate, seconds*time.Second, func(index int) []any {
			return []any{"SET", fmt.Sprint(firstPartitionTags[index%len(firstPartitionTags)], index), 1}
		})
		if carts.Wait(); counts["OK"] != writeRate*seconds {
			t.Errorf("the writes have the replies %v; expected only OK", counts)
		}
	})
}

func TestHotCartsOnBusyProcessorsAreOnlyRefused(t *testing.T) {
	checkOverloadOfHotCarts(t, 40, "MSET", "{b}hot", 1, "{a}hot", 1)
}

// The processors execute the first window of each site within the timeout, as admission requires.
func TestSeparableHotCartsOnBusyProcessorsAreOnlyRefused(t *testing.T) {
	checkOverloadOfHotCarts(t, 20, "FCALL", "onetrip_exec", 2, "{b}hot", "{a}hot", 3, "SET", 1, "x", 3, "SET", 2, "x")
}

func checkOverloadOfHotCarts(t *testing.T, slowdown int, request ...any) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		const cartRate, seconds = 3000, 4
		time.Sleep(settlingDuration)
		p.setSlowdowns(slowdown)
		counts := p.countReplies(cartRate, seconds*time.Second, func(int) []any { return request })
		if counts["OK"] == 0 || counts["OVERLOADED"] == 0 {
			t.Fatalf("the carts have the replies %v; expected an overload in which some execute", counts)
		}
		if counts["OK"]+counts["OVERLOADED"] < cartRate*seconds {
			t.Errorf("the carts have the replies %v; expected only OK and OVERLOADED", counts)
		}
	})
}
