package command_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

const (
	// orderStep is the unit of the times in an orderScenario, which count from startTime.
	orderStep = 100 * time.Millisecond
	// orderStepCount exceeds every highest deadline of an orderScenario by the interval's width.
	orderStepCount = 200
)

// orderKey has a final deadline if start is negative. Keys with an equal start share a transaction.
type orderKey struct {
	start, end int
	counters   []int
}

// orderScenario is a run under an open interval, whose lower end is below steps before the true time.
type orderScenario struct {
	keys                    []orderKey
	width, below            int
	sweepPeriod, firstSweep int
	nodeCount               int
	// events maps a step to the lines that run before its writes.
	events map[int]string
}

// generateOrderScenario returns a scenario without events, whose writes precede step 4.
func generateOrderScenario(random *rand.Rand) orderScenario {
	s := orderScenario{keys: make([]orderKey, 2+random.IntN(5)), width: 8 + random.IntN(40), sweepPeriod: 1 + random.IntN(4)}
	s.nodeCount, s.events = 1+random.IntN(2), map[int]string{}
	s.below = []int{0, s.width, random.IntN(s.width)}[random.IntN(3)]
	for index := range s.keys {
		counters := slices.DeleteFunc(random.Perm(len(s.keys))[:random.IntN(3)], func(counter int) bool { return counter == index })
		s.keys[index] = orderKey{max(random.IntN(6)-2, -1), 8 + random.IntN(40), counters}
	}
	return s
}

// computeValues returns the final values if each key ends at its true deadline, and refunds are unbound. Key i refunds 1<<i.
func (s orderScenario) computeValues() []string {
	sums, values := make([]int, len(s.keys)), slices.Repeat([]string{"nil"}, len(s.keys))
	for index, key := range s.keys {
		for _, counter := range key.counters {
			if key.end > s.keys[counter].end {
				sums[counter] += 1 << index
				values[counter] = fmt.Sprint(sums[counter])
			}
		}
	}
	return values
}

func (s orderScenario) formatWrites(start int) (commands string) {
	for index, key := range s.keys {
		if key.start != start {
			continue
		}
		commands += fmt.Sprintf("SET {s}%d 1000 PX %d;", index, (time.Duration(key.end-start) * orderStep).Milliseconds())
		commands += fmt.Sprintf("ONEXPIRE {s}%d {s}total %d;", index, 1<<index)
		for _, counter := range key.counters {
			commands += fmt.Sprintf("ONEXPIRE {s}%d {s}%d %d;", index, counter, 1<<index)
		}
	}
	return commands
}

func formatInterval(below, width int) string {
	return fmt.Sprintf("below %v \n above %v", time.Duration(below)*orderStep, time.Duration(width-below)*orderStep)
}

// runSweeps returns the final values under the sweep of a coordinator. It fails the test if a key ends early.
func (s orderScenario) runSweeps(database *database) (values []string) {
	var search command.ElapsedSearch
	for step := -1; step < orderStepCount; step++ {
		database.now, database.nodeIndex = startTime.Add(time.Duration(step)*orderStep), uint64(max(step, 0)%s.nodeCount)
		if step == 0 {
			database.runScript(formatInterval(s.below, s.width))
		}
		database.runScript(s.events[step])
		if commands := s.formatWrites(step); commands != "" {
			database.runScript("MULTI " + commands)
		}
		if step >= s.firstSweep && step%s.sweepPeriod == 0 {
			database.runCoordinatorSweep(&search)
		}
		for index, key := range s.keys {
			if step == key.end {
				database.runScript(fmt.Sprintf("EXISTS {s}%d => :1", index))
			}
		}
	}
	for index := range s.keys {
		values = append(values, database.runLine(fmt.Sprint("GET {s}", index)))
	}
	return values
}

// runCoordinatorSweep collects all proposals before it executes one, as a partition does.
func (d *database) runCoordinatorSweep(search *command.ElapsedSearch) {
	now := d.getInterval()
	operations := slices.Concat(command.CollectExpired(d.state, d.state, now.Earliest, 1000), command.CollectTombstones(d.state, d.state, now.Earliest, 1000))
	if now.IsClosed() {
		operations = append(operations, d.collectProvisional()...)
	} else {
		operations = append(operations, search.CollectSettlements(d.state, d.state, func() time.Duration { return d.now.Sub(startTime) }, 1000)...)
	}
	for _, operation := range operations {
		d.proposeOperation(operation)
	}
}

func TestRandomUnboundRefundsAreExactIfTheIntervalClosesBeforeTheirDeadlines(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		scenario := generateOrderScenario(random)
		scenario.events[4] = formatInterval(0, 0)
		if actual, expected := scenario.runSweeps(newUnboundDatabase(t)), scenario.computeValues(); !slices.Equal(actual, expected) {
			t.Fatalf("%+v ends with %v; expected %v", scenario, actual, expected)
		}
	}
}

func TestRandomRefundsAreExactWhileTheIntervalChanges(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 2))
		scenario := generateOrderScenario(random)
		scenario.firstSweep = random.IntN(2) * random.IntN(40)
		for range random.IntN(3) {
			scenario.events[4+random.IntN(60)] = fmt.Sprint("GET {s}", random.IntN(len(scenario.keys)))
			scenario.events[1+random.IntN(50)] = formatInterval(random.IntN(scenario.width+1), scenario.width)
		}
		scenario.runSweeps(newUnboundDatabase(t))
		database := newDatabase(t)
		scenario.runSweeps(database)
		database.runScript(fmt.Sprintf("DBSIZE => :1 \n GET {s}total => %d", 1<<len(scenario.keys)-1))
	}
}
