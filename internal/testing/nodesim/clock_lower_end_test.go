//go:build linux

package nodesim

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// The third site receives the replicas' messages but no probe. Its samples outlast the reboots (rules S7 and S8).
func TestSiteWithoutProbesEndsNoHoldAfterAStepBack(t *testing.T) {
	const stepBack, holdDuration = 40 * time.Second, 30 * time.Second
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		rebooted, third := p.ListMachines(0, 1), p.Sites[2][0]
		time.Sleep(stepBack + stepSettlingDuration) // The stored bounds then refute no clock.
		third.dropsProbes.Store(true)
		for _, m := range rebooted {
			m.PowerOff()
			m.SetClockSkew(-stepBack)
		}
		for _, m := range rebooted {
			m.Start()
		}
		p.waitForReply(rebooted[0], "OK", "SET", "hold", "held", "EX", holdDuration.Seconds())
		var clients sync.WaitGroup
		for range 10 {
			time.Sleep(200 * time.Millisecond) // An earlier STALEGET could precede the hold's execution.
			for _, arguments := range [][]any{{"STALEGET", "hold"}, {"SCAN", 0, "MATCH", "hold"}, {"KEYS", "hold"}, {"GET", "hold"}, {"SET", "hold", "sold", "NX", "GET"}} {
				clients.Go(func() {
					reply := p.runCommand(third, arguments...)
					if !strings.Contains(reply, "held") && !strings.Contains(reply, "[hold]") && !strings.HasPrefix(reply, "NOQUORUM") && !strings.HasPrefix(reply, "UNKNOWN") {
						t.Errorf("%v replies %q, expected the hold or a refusal", arguments, reply)
					}
				})
			}
		}
		clients.Wait()
		third.dropsProbes.Store(false)
		time.Sleep(stepSettlingDuration)
		for _, m := range p.ListMachines() {
			p.requireFirstReply(m, "held", "GET", "hold")
			p.requireFirstReply(m, "[hold]", "KEYS", "hold")
		}
		time.Sleep(holdDuration)
		p.requireFirstReply(third, "0", "EXISTS", "hold")
	})
}

// A small step removes the origin's upper end (rule T3), so its acceptors check the lower end (rule S7).
func TestLowerEndCheckRefusesNoWriteWithOneWrongClock(t *testing.T) {
	t.Parallel()
	const maxFirstAttemptLatency = 200 * time.Millisecond
	for _, skew := range []time.Duration{0, -30 * time.Second} {
		for _, isBareMajority := range []bool{false, true} {
			t.Run(fmt.Sprint(skew, ",isBareMajority=", isBareMajority), func(t *testing.T) {
				runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
					origin, acceptor := p.Sites[0][0], p.Sites[1][0]
					time.Sleep(stepSettlingDuration - skew) // The stored bound then does not refute the clock.
					if isBareMajority {
						p.Sites[2][0].Kill()
					}
					rebootWithSkew(skew, acceptor)
					p.waitForSuccess(acceptor.GetAdminClient().TrustDisk)
					p.requireStoredKeys(origin)
					for count := 1; count <= 8; count++ {
						origin.SetClockSkew(time.Duration(count%2) * 30 * time.Millisecond)
						time.Sleep(time.Duration(count-1) * 50 * time.Millisecond)
						start := time.Now()
						p.requireFirstReply(origin, fmt.Sprint(count), "INCR", "counter")
						if latency := time.Since(start); latency > maxFirstAttemptLatency {
							t.Errorf("INCR %d took %v, expected at most %v", count, latency, maxFirstAttemptLatency)
						}
						time.Sleep(2 * time.Second)
					}
					p.requireFirstReply(origin, "OK", "SET", "hold", "held", "EX", 60)
					p.requireFirstReply(origin, "[hold]", "KEYS", "hold")
				})
			})
		}
	}
}
