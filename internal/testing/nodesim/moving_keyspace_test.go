//go:build linux

package nodesim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// runOnEquidistantSites runs body for each seed, on a ready cluster of three sites and two partitions.
func runOnEquidistantSites(t *testing.T, roundTrip time.Duration, body func(*testing.T, procedure)) {
	runOnThreeSites(t, [][]time.Duration{{0, roundTrip, roundTrip}, {roundTrip, 0, roundTrip}, {roundTrip, roundTrip, 0}}, body)
}

// runOnThreeSites is runOnEquidistantSites with a site-by-site matrix of round trips.
func runOnThreeSites(t *testing.T, roundTrips [][]time.Duration, body func(*testing.T, procedure)) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		fiber.SetSimulator(getCurrentThread)
		t.Cleanup(func() { time.Sleep(time.Hour) }) // A bubble must not end before its last timeouts.
		load := keepFirstSites(newBookingLoad(t, time.Minute), 3)
		load.Topology.RoundTrips = roundTrips
		c := newCluster(Scenario{Seed: seed, Workload: load, NodesPerSite: 2, Log: t.Output()}, func(err error) { t.Error(err) })
		defer c.killAll()
		testutil.RequireNoError(t, c.bootstrapCluster(t.Context()))
		body(t, procedure{c, t})
	})
}

// runDuringSlotMove moves all slots to partition 1, from slot 0 upward, and then back and forth. It starts sendCommand once an
// interval for duration, and requires that at least minSlotCount slots have moved by then.
func (p procedure) runDuringSlotMove(duration, interval time.Duration, minSlotCount int, sendCommand func(m *Machine, index int)) {
	destination, movedCount := slotmap.PartitionID(1), 0
	remainingCount := p.planSlotMove(p.Sites[0][0], destination)
	var running sync.WaitGroup
	running.Go(func() {
		for index := range int(duration / interval) {
			running.Go(func() { sendCommand(p.Sites[index%len(p.Sites)][0], index) })
			time.Sleep(interval)
		}
	})
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
		previousCount := remainingCount
		remainingCount = p.planSlotMove(p.Sites[0][0], destination)
		if movedCount += max(previousCount-remainingCount, 0); remainingCount == 0 {
			destination = 1 - destination
		}
	}
	if running.Wait(); movedCount < minSlotCount {
		p.t.Fatalf("%d slots have moved, expected at least %d", movedCount, minSlotCount)
	}
}

func TestSlotMoveOnLongLinksRefusesNoKeyCount(t *testing.T) {
	runOnEquidistantSites(t, 600*time.Millisecond, func(t *testing.T, p procedure) {
		const keyCount = 200
		var running sync.WaitGroup
		for key := range keyCount {
			running.Go(func() { p.waitForReply(p.Sites[0][0], "OK", "SET", key, "sold") })
		}
		running.Wait()
		p.runDuringSlotMove(32*time.Second, 200*time.Millisecond, 512, func(m *Machine, _ int) {
			if reply := p.runCommand(m, "DBSIZE"); reply != fmt.Sprint(keyCount) {
				t.Errorf("DBSIZE replies %q, expected %d", reply, keyCount)
			}
		})
	})
}

func TestKeysReturnsEachKeyOnceDuringASlotMove(t *testing.T) {
	runOnEquidistantSites(t, 100*time.Millisecond, func(t *testing.T, p procedure) {
		expected := make([]string, 500)
		var running sync.WaitGroup
		for index := range expected {
			expected[index] = fmt.Sprintf("{%03d}seat", index)
			running.Go(func() { p.waitForReply(p.Sites[0][0], "OK", "SET", expected[index], "sold") })
		}
		running.Wait()
		p.runDuringSlotMove(10*time.Second, 20*time.Millisecond, 512, func(m *Machine, index int) {
			reply := p.runCommand(m, "KEYS", "*")
			if keys := slices.Sorted(strings.FieldsSeq(strings.Trim(reply, "[]"))); !slices.Equal(keys, expected) {
				t.Errorf("KEYS * replies %.80q with %d keys, expected each of %d once", reply, len(keys), len(expected))
			}
			if reply := p.runCommand(m, "KEYS", expected[index]+"*"); reply != "["+expected[index]+"]" {
				t.Errorf("KEYS %s* replies %q, expected that key", expected[index], reply)
			}
		})
	})
}

func TestMovingSlotWithChangingLongValuesFailsNoCommand(t *testing.T) {
	runMoveOfChangingKeys(t, "OK", func(key string) []any { return []any{"SET", key, strings.Repeat("v", 100_000)} },
		func(key string, _ int) []any { return []any{"APPEND", key, "x"} })
}

func TestMovingSlotWithChangingPagesFailsNoCommand(t *testing.T) {
	const fieldCount = 350
	buildWrite := func(key, prefix, value string) []any {
		arguments := []any{"HSET", key}
		for field := range fieldCount {
			arguments = append(arguments, fmt.Sprint(prefix, field), value)
		}
		return arguments
	}
	runMoveOfChangingKeys(t, strconv.Itoa(fieldCount), func(key string) []any { return buildWrite(key, "long", strings.Repeat("v", 300)) },
		func(key string, index int) []any { return buildWrite(key, "", strconv.Itoa(index)) })
}

func findTagOfFirstSlot() (tag int) {
	for slotmap.GetSlot(fmt.Append(nil, tag)) != 0 {
		tag++
	}
	return tag
}

// Random values have no short delta, so the pause outlasts the timeout of a command.
func TestLongPauseOfAMovingSlotGivesOnlyOverloaded(t *testing.T) {
	runOnEquidistantSites(t, 600*time.Millisecond, func(t *testing.T, p procedure) {
		const keyCount = 60
		tag := findTagOfFirstSlot()
		buildOverwrite := func(index int) []any {
			value := make([]byte, 100_000)
			_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value) // never fails
			return []any{"SET", fmt.Sprintf("{%d}blob:%d", tag, index%keyCount), value}
		}
		for index := range keyCount {
			p.waitForReply(p.Sites[0][0], "OK", buildOverwrite(index)...)
		}
		var mutex sync.Mutex
		replyCounts := map[string]int{}
		p.runDuringSlotMove(26*time.Second, 10*time.Millisecond, 1, func(m *Machine, index int) {
			key := fmt.Sprintf("{%d}seat:%d", tag, index)
			arguments := []any{"SET", key, "sold"}
			switch index % 4 {
			case 0:
				arguments = buildOverwrite(keyCount + index/4)
			case 1:
				arguments = []any{"EXISTS", key}
			}
			code, _, _ := strings.Cut(p.runCommand(m, arguments...), " ")
			mutex.Lock()
			defer mutex.Unlock()
			replyCounts[code]++
		})
		if codes := slices.Sorted(maps.Keys(replyCounts)); !slices.Equal(codes, []string{"0", "OK", "OVERLOADED"}) {
			t.Errorf("the replies are %v; expected successes and -OVERLOADED", replyCounts)
		}
	})
}

// runMoveOfChangingKeys creates the keys of one slot, and moves it while they get 40 changes a second, each with an integer reply.
func runMoveOfChangingKeys(t *testing.T, creationReply string, buildCreation func(key string) []any, buildChange func(key string, index int) []any) {
	runOnEquidistantSites(t, 400*time.Millisecond, func(t *testing.T, p procedure) {
		const keyCount = 120
		tag := findTagOfFirstSlot()
		formatKey := func(index int) string { return fmt.Sprintf("{%d}log:%d", tag, index%keyCount) }
		for index := range keyCount {
			p.waitForReply(p.Sites[0][0], creationReply, buildCreation(formatKey(index))...)
		}
		var mutex sync.Mutex
		var failures []string
		p.runDuringSlotMove(45*time.Second, 25*time.Millisecond, 1, func(m *Machine, index int) {
			reply := p.runCommand(m, buildChange(formatKey(index), index)...)
			if _, err := strconv.Atoi(reply); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures = append(failures, reply)
			}
		})
		if len(failures) > 0 {
			t.Errorf("%d changes failed, the first with %q", len(failures), failures[0])
		}
	})
}
