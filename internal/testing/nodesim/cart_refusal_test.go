//go:build linux

package nodesim

import (
	"bufio"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// replyCounts counts the errors by their first word, and all other replies as OK.
type replyCounts struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (r *replyCounts) addReply(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	code := "OK"
	if err != nil {
		code, _, _ = strings.Cut(err.Error(), " ")
	}
	if r.counts == nil {
		r.counts = map[string]int{}
	}
	r.counts[code]++
}

// checkCodes returns an error unless each of expectedCount replies has one of codes.
func (r *replyCounts) checkCodes(expectedCount int, codes ...string) error {
	count := 0
	for _, code := range codes {
		count += r.counts[code]
	}
	if count != expectedCount {
		return fmt.Errorf("the replies are %v; expected %d with the codes %v", r.counts, expectedCount, codes)
	}
	return nil
}

func (p procedure) newNodeClient(m *Machine, poolSize int) *redis.Client {
	return redis.NewClient(&redis.Options{
		Addr: m.ClientAddress, Dialer: p.clients.DialContext, Protocol: 2, MaxRetries: -1, ReadTimeout: time.Minute, PoolSize: poolSize, DisableIdentity: true,
	})
}

func TestPipelineOfAlternatingHoldsAndCartsGetsNoError(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		const callCount, syncDuration = 2000, 8 * time.Millisecond
		for _, m := range p.ListMachines() {
			m.SetSyncDuration(syncDuration)
		}
		time.Sleep(settlingDuration)
		client := p.newNodeClient(p.Sites[0][0], 1)
		defer func() { _ = client.Close() }()
		pipeline, start := client.Pipeline(), time.Now()
		for index := range callCount {
			pipeline.Do(t.Context(), "FCALL", "onetrip_exec", 2, "{b}free", fmt.Sprint([]string{"{b}", "{a}"}[index%2], index), 2, "DECR", 1, 3, "SET", 2, "held")
		}
		calls, _ := pipeline.Exec(t.Context()) // Each call has its own error.
		var replies replyCounts
		for _, call := range calls {
			replies.addReply(call.Err())
		}
		t.Logf("the pipeline took %v", time.Since(start))
		testutil.RequireNoError(t, replies.checkCodes(callCount, "OK"))
	})
}

// streamCommands sends commandCount inline commands on one connection to m, one each interval, without waiting for their replies, which must be single lines or arrays of those.
func (p procedure) streamCommands(m *Machine, commandCount int, interval time.Duration, replies *replyCounts, buildCommand func() string) {
	connection, err := p.clients.DialContext(p.t.Context(), "tcp", m.ClientAddress)
	if err != nil {
		p.t.Error(err)
		return
	}
	defer func() { _ = connection.Close() }()
	go func() {
		for range commandCount {
			time.Sleep(interval)
			_, _ = fmt.Fprint(connection, buildCommand(), "\r\n") // The reader misses a reply after an error.
		}
	}()
	for lines := bufio.NewScanner(connection); commandCount > 0 && lines.Scan(); commandCount-- {
		if message, isError := strings.CutPrefix(lines.Text(), "-"); isError {
			replies.addReply(errors.New(message))
		} else {
			var elementCount int
			for _, _ = fmt.Sscanf(message, "*%d", &elementCount); elementCount > 0; elementCount-- { // Any other reply has none.
				lines.Scan()
			}
			replies.addReply(nil)
		}
	}
}

func TestShortPausesOfTwoSitesRefuseNoPipelinedScriptElsewhere(t *testing.T) {
	runProcedure(t, siteCount, 3, func(t *testing.T, p procedure) {
		const scriptCount, interval = 600, time.Second / 60
		p.scenario.Scheme = "fixed-quorum"
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		time.Sleep(settlingDuration)
		random, healthySites := rand.New(rand.NewPCG(p.scenario.Seed, 0)), []int{1, 3, 5}
		var senders sync.WaitGroup
		var replies replyCounts
		for _, site := range healthySites {
			senders.Go(func() {
				p.streamCommands(p.Sites[site][0], scriptCount, interval, &replies, func() string {
					tags := random.Perm(6)
					return fmt.Sprintf(`EVAL "redis.call('INCR', KEYS[1]) return redis.call('INCR', KEYS[2])" 2 {%d.%d} {%d.%d}`, site, tags[0], site, tags[1])
				})
			})
		}
		for index := range 40 {
			machines := p.Sites[[]int{2, 6, 0, 4}[index/20*2+random.IntN(2)]]
			for _, m := range machines {
				m.SetPaused(true)
			}
			time.Sleep(time.Duration(50+random.IntN(200)) * time.Millisecond)
			for _, m := range machines {
				m.SetPaused(false)
			}
			time.Sleep(80 * time.Millisecond)
		}
		senders.Wait()
		testutil.RequireNoError(t, replies.checkCodes(scriptCount*len(healthySites), "OK"))
	})
}
