//go:build linux

package nodesim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// In these tests the slot of {b} is in partition 0, whose clocks are right, and that of {a} in partition 1, which is two hours ahead.

// The first transaction steps the protocol clocks of partition 0, whose nodes then discard their samples.
func TestFirstTransactionsWithLaterPartitionEndNoHold(t *testing.T) {
	runOnEquidistantSites(t, 100*time.Millisecond, func(_ *testing.T, p procedure) {
		const seatCount = 60
		p.restartSecondPartition(2 * time.Hour)
		p.waitForReply(p.Sites[0][0], "OK", "SET", "{a}seat", "sold")
		time.Sleep(settlingDuration)
		for seat := range seatCount {
			p.requireFirstReply(p.Sites[0][0], "OK", "SET", fmt.Sprint("{b}seat", seat), "held", "EX", 600)
		}
		var running sync.WaitGroup
		for seat := range seatCount {
			running.Go(func() { p.runCommand(p.Sites[seat%3][0], "MSETNX", "{a}seat", "1", fmt.Sprint("{b}seat", seat), "1") })
			time.Sleep(15 * time.Millisecond)
		}
		running.Wait()
		for seat := range seatCount {
			p.requireFirstReply(p.Sites[0][0], "held", "GET", fmt.Sprint("{b}seat", seat))
		}
	})
}

func TestKeysListsHoldsWhileAnotherPartitionIsAhead(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(_ *testing.T, p procedure) {
		m := p.Sites[0][0]
		p.restartSecondPartition(2 * time.Hour)
		p.waitForReply(m, "OK", "SET", "{a}seat", "sold")
		time.Sleep(settlingDuration)
		p.requireFirstReply(m, "OK", "SET", "{b}seat", "held", "EX", 600)
		p.requireFirstReply(m, "OK", "SET", "{a}seat", "held", "PX", 30)
		time.Sleep(time.Second)
		p.requireFirstReply(m, "[{b}seat]", "KEYS", "*seat")
	})
}

const unknownTimeReply = "NOQUORUM no majority of sites has agreed on the time"

// rebootWithOpenInterval stores the hold {b}seat, and reboots four of five sites. Two clocks of partition 0 are then ahead, so its
// interval contains the time of partition 1, of which three are. It returns once {a}seat has a tombstone of that time.
func (p procedure) rebootWithOpenInterval() {
	m := p.Sites[0][0]
	p.waitForReply(m, "OK", "SET", "{b}seat", "held", "EX", 600)
	for _, machine := range p.ListMachines() {
		machine.PowerOff()
	}
	for site, machines := range p.Sites[:4] {
		for partition, machine := range machines {
			if site+partition >= 2 {
				machine.SetClockSkew(2 * time.Hour)
			}
			machine.Start()
		}
	}
	p.waitForReply(m, "OK", "MSET", "{a}cart", "1", "{b}cart", "1")
	time.Sleep(settlingDuration)
	p.requireFirstReply(m, "OK", "SET", "{a}seat", "held", "PX", 30)
	time.Sleep(time.Second)
	p.requireFirstReply(m, "held", "GET", "{b}seat")
}

// The nodes cannot tell whether {b}seat has expired, so they refuse until the sweep has cleared the tombstone.
func TestTombstoneOfLaterPartitionEndsNoHoldInOpenInterval(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(_ *testing.T, p procedure) {
		m := p.Sites[0][0]
		p.rebootWithOpenInterval()
		p.requireFirstReply(m, unknownTimeReply, "MSETNX", "{a}seat", "1", "{b}seat", "1")
		p.requireFirstReply(m, unknownTimeReply, "MGET", "{a}seat", "{b}seat")
		time.Sleep(settlingDuration)
		p.requireFirstReply(m, "0", "MSETNX", "{a}seat", "1", "{b}seat", "1")
		p.requireFirstReply(m, "held", "GET", "{b}seat")
	})
}

func TestKeysListsHoldsInOpenIntervalWhileAnotherPartitionIsAhead(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(_ *testing.T, p procedure) {
		m := p.Sites[0][0]
		p.rebootWithOpenInterval()
		p.requireFirstReply(m, unknownTimeReply, "KEYS", "*seat")
		time.Sleep(settlingDuration)
		p.requireFirstReply(m, "[{b}seat]", "KEYS", "*seat")
	})
}

// The rebooted node hears only one right clock, so its interval is open. The other sites know the time.
func TestExpiredCartIsReadAtNodeWithLateClockAndCutLink(t *testing.T) {
	runOnEquidistantSites(t, 10*time.Millisecond, func(t *testing.T, p procedure) {
		time.Sleep(7 * time.Second) // The stored time bound then does not refute the wrong clock.
		p.setFirstSiteLinkCut(2, true)
		late, reader := p.Sites[0][1], p.Sites[0][0]
		late.PowerOff()
		late.SetClockSkew(-5 * time.Second)
		late.Start()
		time.Sleep(6 * time.Second)
		const holdScript = "for _, key in ipairs(KEYS) do redis.call('SET', key, 'held', 'PX', 200) end return 1"
		var violation error
		for index := range 40 { // The sweep of another site often precedes the MGET.
			firstKey, secondKey := fmt.Sprint("{b}seat", index), fmt.Sprint("{a}seat", index)
			p.requireFirstReply(p.Sites[1][0], "1", "EVAL", holdScript, 2, firstKey, secondKey)
			for p.runCommand(reader, "GET", firstKey) == "held" {
				time.Sleep(time.Millisecond)
			}
			if reply := p.runCommand(reader, "MGET", firstKey, secondKey); reply == "[<nil> held]" {
				t.Fatalf("MGET replies %q, which is half of a cart", reply)
			} else if reply != "[<nil> <nil>]" {
				violation = fmt.Errorf("MGET replies %q; expected two nulls", reply)
			}
		}
		knownissue.ExpectFailure(t, func() error { return violation })
	})
}
