//go:build linux

package nodesim

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

// timedWrite is the request and the reply of an increment.
type timedWrite struct{ requestTime, replyTime time.Time }

// checkRestoresArePrefixes follows source while one client alternately increments counterKeys[0] at writers[0] and counterKeys[1] at
// writers[1]. Each restore must be a prefix of those writes, with all that were answered maxLoss before its time and none sent after it.
func (p procedure) checkRestoresArePrefixes(source *Machine, writers [2]*Machine, maxLoss time.Duration) {
	const writeCount, restoreCount = 60, 4
	time.Sleep(30 * time.Second) // The protocol clocks converge.
	var writes []timedWrite
	directory := p.followDuring(source, func() {
		for index := range writeCount {
			requestTime := time.Now()
			p.requireFirstReply(writers[index%2], strconv.Itoa(index/2+1), "INCR", counterKeys[index%2])
			writes = append(writes, timedWrite{requestTime, time.Now()})
		}
	})
	p.ChangeLinks(func(int, int) bool { return true }, func(link *simnet.Condition) { link.IsCut = false })
	for index := range restoreCount {
		until := writes[writeCount-1-7*index].requestTime.Add(-time.Millisecond)
		p.restoreIntoEmptiedCluster(directory, &until)
		var counts [2]int
		for keyIndex, key := range counterKeys {
			counts[keyIndex], _ = strconv.Atoi(p.runCommand(p.Sites[0][0], "INCRBY", key, 0))
		}
		switch restoredCount := counts[0] + counts[1]; {
		case counts[0] != counts[1] && counts[0] != counts[1]+1:
			p.t.Errorf("the restore to %v has the counts %v, which no instant had", until, counts)
		case restoredCount > 0 && writes[restoredCount-1].requestTime.After(until):
			p.t.Errorf("the restore to %v has a write that was sent at %v", until, writes[restoredCount-1].requestTime)
		case until.Sub(writes[restoredCount].replyTime) > maxLoss:
			p.t.Errorf("the restore to %v lacks a write that was answered at %v", until, writes[restoredCount].replyTime)
		}
	}
}

func TestRestoreToATimeIsAPrefixOfTheWrites(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 2} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			runBootstrappedProcedure(t, 3, nodeCount, func(_ *testing.T, p procedure) {
				p.checkRestoresArePrefixes(p.Sites[2][0], [2]*Machine{p.Sites[0][0], p.Sites[1][0]}, time.Second)
			})
		})
	}
}

// A write of site 0 gets a lower position than the one that site 1 has just answered.
func TestRestoreToATimeHasEarlierWriteAtHigherPosition(t *testing.T) {
	runWithLaggingOrigin(t, latestVersion, func(_ *testing.T, p procedure) {
		p.checkRestoresArePrefixes(p.Sites[2][0], [2]*Machine{p.Sites[1][0], p.Sites[0][0]}, 3*time.Second)
	})
}

// The skewed node has the writes, and in the second case also the follower.
func TestRestoreToATimeIsAPrefixAlthoughAWallClockIsWrong(t *testing.T) {
	t.Parallel()
	for skew, sourceSite := range map[time.Duration]int{-time.Hour: 2, time.Hour: 0} {
		t.Run(fmt.Sprint("skew=", skew), func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
				p.Sites[0][0].SetClockSkew(skew)
				p.checkRestoresArePrefixes(p.Sites[sourceSite][0], [2]*Machine{p.Sites[0][0], p.Sites[0][0]}, time.Second)
			})
		})
	}
}

func TestRestoreToATimeIsAPrefixAlthoughDelaysAreAsymmetric(t *testing.T) {
	t.Parallel()
	for name, isSlowLink := range map[string]func(from, to int) bool{
		"follower is ahead":  func(from, _ int) bool { return from == 2 },
		"follower is behind": func(_, to int) bool { return to == 2 },
	} {
		t.Run(name, func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
				p.delayLinks(isSlowLink)
				p.checkRestoresArePrefixes(p.Sites[2][0], [2]*Machine{p.Sites[1][0], p.Sites[0][0]}, 3*time.Second)
			})
		})
	}
}

// The partitions reach a common timestamp 350 ms apart, or have their own.
func TestRestoreToATimeIsAPrefixAlthoughClocksDiffer(t *testing.T) {
	t.Parallel()
	for skew, maxLoss := range map[time.Duration]time.Duration{350 * time.Millisecond: 6 * time.Second, 2 * time.Hour: time.Second} {
		t.Run(fmt.Sprint("skew=", skew), func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 2, func(_ *testing.T, p procedure) {
				p.restartSecondPartition(skew)
				p.checkRestoresArePrefixes(p.Sites[0][1], [2]*Machine{p.Sites[0][0], p.Sites[0][0]}, maxLoss)
			})
		})
	}
}

// The followed node has no link to the client's site, whose replicas serve through a relay.
func TestRestoreToATimeIsAPrefixOfWritesAtAnUnreachableSite(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(_ *testing.T, p procedure) {
		p.restartSecondPartition(150 * time.Millisecond)
		p.setFirstSiteLinkCut(1, true)
		p.checkRestoresArePrefixes(p.Sites[0][0], [2]*Machine{p.Sites[1][0], p.Sites[1][0]}, 3*time.Second)
	})
}

// Without a fault, a barrier delays a reply by about one call within its site.
func TestBarriersDelayNoWrite(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		p.ChangeLinks(func(from, to int) bool { return from != to }, func(link *simnet.Condition) { link.Delay += 30 * time.Millisecond })
		time.Sleep(30 * time.Second)
		measureMaxLatency := func() (highest time.Duration) {
			for index := range 60 {
				requestTime := time.Now()
				p.requireFirstReply(p.Sites[1][0], "OK", "SET", counterKeys[index%2], index)
				if index > 1 { // The first writes end a quiescent phase.
					highest = max(highest, time.Since(requestTime))
				}
			}
			return highest
		}
		expected := measureMaxLatency() + 15*time.Millisecond
		p.followDuring(p.Sites[0][0], func() {
			if actual := measureMaxLatency(); actual > expected {
				t.Errorf("a write took %v during a following backup; expected at most %v", actual, expected)
			}
		})
	})
}

// The nodes of partition 1 stall repeatedly, while a client writes to partition 0.
func TestBarriersSpreadNoStallToAnotherPartition(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		const stallCount, stallDuration = 20, 370 * time.Millisecond
		measureMaxLatency := func() (highest time.Duration) {
			var stalls sync.WaitGroup
			defer stalls.Wait()
			stalls.Go(func() {
				for index := range 2 * stallCount {
					for _, site := range p.Sites {
						site[1].SetPaused(index%2 == 0)
					}
					time.Sleep(stallDuration)
				}
			})
			for startTime := time.Now(); time.Since(startTime) < 2*stallCount*stallDuration; {
				requestTime := time.Now()
				p.requireFirstReply(p.Sites[1][0], "OK", "SET", counterKeys[0], 1)
				if requestTime.Sub(startTime) > time.Second { // The first writes end a quiescent phase.
					highest = max(highest, time.Since(requestTime))
				}
			}
			return highest
		}
		expected, actual := measureMaxLatency()+30*time.Millisecond, time.Duration(0)
		p.followDuring(p.Sites[0][0], func() { actual = measureMaxLatency() })
		knownissue.ExpectFailure(t, func() error {
			if actual > expected {
				return fmt.Errorf("a write took %v during a following backup; expected at most %v", actual, expected)
			}
			return nil
		})
	})
}
