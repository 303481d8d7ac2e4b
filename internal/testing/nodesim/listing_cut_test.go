package nodesim

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// The slot of {b} is in partition 0, and that of {a} in partition 1. Each of the keys has one of its two names at every instant.
func TestKeysAndKeyCountSplitNoTransaction(t *testing.T) {
	runOnEquidistantSites(t, 40*time.Millisecond, func(t *testing.T, p procedure) {
		const keyCount, duration = 8, 4 * time.Second
		for key := range keyCount {
			p.waitForReply(p.Sites[0][0], "OK", "SET", fmt.Sprint("{a}", key), "cart")
		}
		var running sync.WaitGroup
		start := time.Now()
		for key := range keyCount {
			running.Go(func() {
				time.Sleep(time.Duration(key) * 7 * time.Millisecond)
				for source, destination := fmt.Sprint("{a}", key), fmt.Sprint("{b}", key); time.Since(start) < duration; source, destination = destination, source {
					if reply := p.runCommand(p.Sites[key%2][0], "RENAME", source, destination); reply != "OK" {
						t.Errorf("RENAME replies %q, expected OK", reply)
					}
				}
			})
		}
		for ; time.Since(start) < duration; time.Sleep(11 * time.Millisecond) {
			running.Go(func() {
				if reply := p.runCommand(p.Sites[2][0], "DBSIZE"); reply != fmt.Sprint(keyCount) {
					t.Errorf("DBSIZE replies %q, expected %d", reply, keyCount)
				}
				if reply := p.runCommand(p.Sites[2][1], "KEYS", "*"); strings.Count(reply, "{") != keyCount {
					t.Errorf("KEYS replies %q, expected %d keys", reply, keyCount)
				}
			})
		}
		running.Wait()
	})
}

func TestKeyCountReadsAnotherSiteWhileANodeIsDown(t *testing.T) {
	runOnEquidistantSites(t, 150*time.Millisecond, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "cart", "{b}", "cart")
		p.Sites[2][1].SetPaused(true)
		defer p.Sites[2][1].SetPaused(false)
		time.Sleep(3 * time.Second)
		for range 5 {
			if reply := p.runCommand(p.Sites[2][0], "DBSIZE"); reply != "2" {
				t.Errorf("DBSIZE replies %q, expected 2", reply)
			}
		}
	})
}

func TestConcurrentPatternsAreAnsweredWhileANodeIsDown(t *testing.T) {
	runOnEquidistantSites(t, 100*time.Millisecond, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "cart", "{b}", "cart")
		p.Sites[2][1].SetPaused(true)
		defer p.Sites[2][1].SetPaused(false)
		time.Sleep(3 * time.Second)
		var running sync.WaitGroup
		for index := range 40 {
			running.Go(func() {
				pattern, expectedCount := fmt.Sprint("absent", index, "*"), 0
				if index%2 == 0 {
					pattern, expectedCount = strings.Repeat("*", 1+index), 2
				}
				if reply := p.runCommand(p.Sites[2][0], "KEYS", pattern); !strings.HasPrefix(reply, "[") || strings.Count(reply, "{") != expectedCount {
					t.Errorf("KEYS %s replies %q, expected %d keys", pattern, reply, expectedCount)
				}
			})
		}
		running.Wait()
	})
}

// Site 0 follows site 2 in the cyclic order of the sites, and site 1 is nearer.
func TestKeyCountReadsTheNearestSiteWhileANodeIsDown(t *testing.T) {
	const short, long = 60 * time.Millisecond, 280 * time.Millisecond
	runOnThreeSites(t, [][]time.Duration{{0, long, long}, {long, 0, short}, {long, short, 0}}, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "cart", "{b}", "cart")
		p.Sites[2][1].SetPaused(true)
		defer p.Sites[2][1].SetPaused(false)
		time.Sleep(5 * time.Second)
		for range 5 {
			if reply := p.runCommand(p.Sites[2][0], "DBSIZE"); reply != "2" {
				t.Errorf("DBSIZE replies %q, expected 2", reply)
			}
		}
	})
}

// A second attempt at the cut would exceed the deadline.
func TestKeyCountReadsAnotherSiteBesideTransactions(t *testing.T) {
	runOnEquidistantSites(t, 170*time.Millisecond, func(t *testing.T, p procedure) {
		const duration = 6 * time.Second
		p.waitForReply(p.Sites[0][0], "OK", "SET", "{a}", "cart")
		p.Sites[2][1].SetPaused(true)
		defer p.Sites[2][1].SetPaused(false)
		time.Sleep(3 * time.Second)
		var running sync.WaitGroup
		defer running.Wait()
		start := time.Now()
		running.Go(func() {
			for source, destination := "{a}", "{b}"; time.Since(start) < duration; source, destination = destination, source {
				if reply := p.runCommand(p.Sites[0][0], "RENAME", source, destination); reply != "OK" {
					t.Errorf("RENAME replies %q, expected OK", reply)
				}
			}
		})
		for time.Since(start) < duration/2 {
			if reply := p.runCommand(p.Sites[2][0], "DBSIZE"); reply != "1" {
				t.Errorf("DBSIZE replies %q, expected 1", reply)
			}
		}
	})
}

func TestListingsAreAnsweredWhileANodeIsDownAndTheNearestSiteIsFar(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{240 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runOnEquidistantSites(t, roundTrip, func(t *testing.T, p procedure) {
				const patternCount = 300
				p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "cart", "{b}", "cart")
				p.Sites[2][1].SetPaused(true)
				defer p.Sites[2][1].SetPaused(false)
				time.Sleep(5 * time.Second)
				if reply := p.runCommand(p.Sites[2][0], "DBSIZE"); reply != "2" {
					t.Errorf("DBSIZE replies %q, expected 2", reply)
				}
				var running sync.WaitGroup
				for index := range patternCount {
					running.Go(func() {
						pattern := fmt.Sprint("?[ab", index, "]?")
						if reply := p.runCommand(p.Sites[2][0], "KEYS", pattern); strings.Count(reply, "{") != 2 {
							t.Errorf("KEYS %s replies %q, expected 2 keys", pattern, reply)
						}
					})
				}
				running.Wait()
			})
		})
	}
}
