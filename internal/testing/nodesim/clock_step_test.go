//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	// clockStep exceeds the retention of tokens.
	clockStep = 24 * time.Hour
	// stepSettlingDuration suffices to store a step, and for the sweep to raise the token bound twice.
	stepSettlingDuration = 5 * time.Second
	stepHoldDuration     = 30 * time.Minute
	pendingStepRefusal   = "NOQUORUM most wall clocks have stepped"
)

func stepClocks(skew time.Duration, machines ...*Machine) {
	for _, m := range machines {
		m.SetClockSkew(skew)
	}
	time.Sleep(stepSettlingDuration)
}

// rebootWithSkew changes the wall clocks while all of machines are off.
func rebootWithSkew(skew time.Duration, machines ...*Machine) {
	for _, m := range machines {
		m.PowerOff()
	}
	stepClocks(skew, machines...)
	startMachines(machines...)
}

func startMachines(machines ...*Machine) {
	for _, m := range machines {
		m.Start()
	}
	time.Sleep(2 * stepSettlingDuration)
}

// replaceMachine restarts a node without its memory and its disk.
func replaceMachine(m *Machine) {
	m.PowerOff()
	m.disk = newDisk(vfs.NewCrashableMem())
	m.Start()
}

func forEachClockStep(t *testing.T, nodesPerSite int, body func(t *testing.T, p procedure, step time.Duration)) {
	for _, step := range []time.Duration{clockStep, -clockStep} {
		t.Run(step.String(), func(t *testing.T) {
			runBootstrappedProcedure(t, 3, nodesPerSite, func(t *testing.T, p procedure) { body(t, p, step) })
		})
	}
}

// requireFirstReply runs a command once, whose reply must start with expected.
func (p procedure) requireFirstReply(m *Machine, expected string, arguments ...any) {
	p.t.Helper()
	if reply := p.runCommand(m, arguments...); !strings.HasPrefix(reply, expected) {
		p.t.Fatalf("%v at %s replies %q, expected %q", arguments, m.Name, reply, expected)
	}
}

// placeOrders writes a hold and a token in the slot of each of storedKeys. The result checks both at a machine.
func (p procedure) placeOrders(name string) (requireOrders func(*Machine)) {
	deadline := time.Now().Add(stepHoldDuration)
	for _, key := range storedKeys {
		p.requireFirstReply(p.Sites[0][0], "OK", "SET", "{"+key+"}hold"+name, "held", "EX", stepHoldDuration.Seconds())
		p.requireFirstReply(p.Sites[0][0], "-2", "ONCE", name, "DECRBY", "{"+key+"}stock"+name, 2)
	}
	latestDeadline := time.Now().Add(stepHoldDuration + time.Second)
	return func(m *Machine) {
		p.t.Helper()
		p.requireStoredKeys(m)
		for _, key := range storedKeys {
			p.requireFirstReply(m, "[committed -2]", "RESOLVE", "{"+key+"}stock"+name, name, 600)
			p.requireFirstReply(m, "-2", "ONCE", name, "DECRBY", "{"+key+"}stock"+name, 2)
			p.requireDeadline(m, "{"+key+"}hold"+name, deadline, latestDeadline)
		}
	}
}

// requireDeadline checks a key's PTTL against the true time. That reply can be low by the interval's margin.
func (p procedure) requireDeadline(m *Machine, key string, earliest, latest time.Time) {
	p.t.Helper()
	remaining, err := strconv.Atoi(p.runCommand(m, "PTTL", key))
	if deadline := time.Now().Add(time.Duration(remaining) * time.Millisecond); err != nil || earliest.Sub(deadline) > time.Second/2 || deadline.After(latest) {
		p.t.Fatalf("%s expires at %v by %s, with error %v; expected a time from %v to %v", key, deadline, m.Name, err, earliest, latest)
	}
}

// requireUnixTime checks that absolute deadlines refer to wall clocks with this skew.
func (p procedure) requireUnixTime(m *Machine, skew time.Duration) {
	p.t.Helper()
	deadline := time.Now().Add(time.Minute)
	for _, key := range storedKeys {
		key, unixDeadline := "{"+key+"}absolute", deadline.Add(skew).UnixMilli()
		p.requireFirstReply(m, "OK", "SET", key, 1, "PXAT", unixDeadline)
		p.requireFirstReply(m, fmt.Sprint(unixDeadline), "PEXPIRETIME", key)
		p.requireDeadline(m, key, deadline, deadline.Add(time.Second))
	}
}

func (p procedure) acceptTime(expectedStep time.Duration) {
	p.t.Helper()
	accepted, err := p.Sites[0][0].GetAdminClient().AcceptTime(p.t.Context())
	if err != nil || (time.Duration(accepted.Step)*time.Millisecond-expectedStep).Abs() > 100*time.Millisecond {
		p.t.Fatalf("accept-time returned %+v, %v; expected a step of %v", accepted, err, expectedStep)
	}
}

func TestResolveDoesNotAbortAWriteThatRanBeforeClocksSteppedAhead(t *testing.T) {
	runBootstrappedProcedure(t, siteCount, 1, func(_ *testing.T, p procedure) {
		requireOrders := p.placeOrders("before")
		stepClocks(clockStep, p.ListMachines(0, 1, 2, 3)...)
		for _, m := range p.ListMachines(0, 6) {
			requireOrders(m)
			p.requireFirstReply(m, pendingStepRefusal, "EXPIREAT", "a", 1)
		}
	})
}

func TestResolveAbortsANewTokenAfterClocksThatWereAheadAreRepaired(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		p.placeOrders("before")
		stepClocks(clockStep, p.ListMachines()...)
		requireOrders := p.placeOrders("during")
		stepClocks(0, p.ListMachines()...)
		p.requireFirstReply(p.Sites[0][0], "[aborted]", "RESOLVE", "a", "unsent", 1)
		requireOrders(p.Sites[1][0])
		p.requireUnixTime(p.Sites[1][0], 0)
	})
}

func TestStepsOfMostClocksUnderLoadFailNoCommand(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 12*time.Second), ProbeSite: sites[0],
			InjectFaults: func(ctx context.Context, c *Cluster) error {
				c.applyAt(time.Second, func(m *Machine) { m.SetClockSkew(-clockStep) }, sites[:4]...)
				for index, site := range sites {
					c.applyAt(4*time.Second+time.Duration(index)*300*time.Millisecond, func(m *Machine) { m.SetClockSkew(clockStep) }, site)
				}
				c.SleepUntil(8 * time.Second)
				accepted, err := c.Sites[sites[0]][0].GetAdminClient().AcceptTime(ctx)
				if err == nil && accepted.Step == 0 {
					t.Error("accept-time found no pending step")
				}
				return err
			},
		})
		result.requireNoErrors()
		result.requireTimelyRefunds(0)
	})
}

func TestPendingStepOutlastsRestartsRebootsAndEmptyDisks(t *testing.T) {
	t.Parallel()
	forEachClockStep(t, 1, func(t *testing.T, p procedure, step time.Duration) {
		requireOrders := p.placeOrders("before")
		for _, m := range p.ListMachines() {
			m.Kill()
		}
		stepClocks(step, p.ListMachines()...)
		startMachines(p.ListMachines()...)
		for _, m := range p.ListMachines() {
			requireOrders(m)
			replaceMachine(m)
			testutil.RequireNoError(t, WaitUntilReady(t.Context(), m))
			time.Sleep(stepSettlingDuration)
		}
		rebootWithSkew(step, p.ListMachines()...)
		requireOrders(p.Sites[1][0])
		p.requireFirstReply(p.Sites[1][0], pendingStepRefusal, "EXPIREAT", "a", 1)
		rebootWithSkew(0, p.ListMachines()...)
		requireOrders(p.Sites[1][0])
		p.requireUnixTime(p.Sites[1][0], 0)
	})
}

func TestAcceptTimeNeedsAMajorityAndReachesEveryNode(t *testing.T) {
	t.Parallel()
	forEachClockStep(t, 2, func(t *testing.T, p procedure, step time.Duration) {
		requireOrders := p.placeOrders("before")
		stepClocks(step, p.ListMachines()...)
		for _, m := range append(p.ListMachines(2), p.Sites[1][1]) {
			m.Kill()
		}
		_, err := p.Sites[0][0].GetAdminClient().AcceptTime(t.Context())
		p.requireError(err, "nodes of partition 1 failed")
		p.waitForReply(p.Sites[0][0], pendingStepRefusal, "EXPIRETIME", "b")
		p.Sites[1][1].Start()
		time.Sleep(stepSettlingDuration)
		p.acceptTime(step)
		for _, m := range p.ListMachines(0, 1) {
			m.PowerOff()
		}
		startMachines(p.ListMachines()...)
		for range 2 {
			for _, m := range p.ListMachines(0, 2) {
				requireOrders(m)
				p.requireUnixTime(m, step)
			}
			p.acceptTime(0)
		}
	})
}

func TestAcceptanceSurvivesAnImmediatePowerLoss(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		p.ChangeLinks(func(_, _ int) bool { return true }, func(link *simnet.Condition) { link.Delay = time.Millisecond })
		stepClocks(clockStep, p.ListMachines()...)
		p.acceptTime(clockStep)
		rebootWithSkew(clockStep, p.ListMachines()...)
		p.requireUnixTime(p.Sites[1][0], clockStep)
	})
}

func TestSalvageTimeIncludesAnAcceptedStep(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		stepClocks(clockStep, p.ListMachines()...)
		p.acceptTime(clockStep)
		p.placeOrders("after")
		survivor, expected := p.Sites[2][0], time.Now().Add(clockStep)
		time.Sleep(stepSettlingDuration)
		survivor.Stop()
		restartEmpty(p.ListMachines(0, 1)...)
		startMachines(survivor)
		survivors, err := survivor.GetAdminClient().FindSurvivors(t.Context())
		testutil.RequireNoError(t, err)
		if actual := survivors[0].CompleteTime; actual.Sub(expected).Abs() > time.Minute {
			t.Errorf("the survivor is complete up to %v; expected about %v", actual, expected)
		}
	})
}

func TestStepBeforeTheBootstrapCanBeAccepted(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		stepClocks(-clockStep, p.ListMachines()...)
		startMachines(p.ListMachines()...)
		stepClocks(0, p.ListMachines()...)
		p.acceptTime(clockStep)
		testutil.RequireNoError(t, p.initializeCluster())
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), p.ListMachines()...))
		p.requireUnixTime(p.Sites[1][0], 0)
	})
}

func TestNewPartitionWaitsForAcceptTime(t *testing.T) {
	t.Parallel()
	forEachClockStep(t, 1, func(t *testing.T, p procedure, step time.Duration) {
		requireOrders := p.placeOrders("before")
		for site := range p.Sites {
			m := p.AddMachine(site)
			m.SetClockSkew(step)
			m.Start()
		}
		stepClocks(step, p.ListMachines()...)
		change := p.buildChange()
		change.Target.PartitionCount = 2
		_, err := change.Run(t.Context())
		p.requireError(err, "accept-time")
		p.acceptTime(step)
		for _, site := range p.Sites { // Only the exchange of memberships can give these nodes the acceptance.
			replaceMachine(site[1])
		}
		_, err = change.Run(t.Context())
		testutil.RequireNoError(t, err)
		requireOrders(p.Sites[1][1])
		p.requireUnixTime(p.Sites[1][1], step)
	})
}

func (p procedure) mergePartitions(ctx context.Context) error {
	change := p.buildChange()
	change.Target.PartitionCount = 1
	_, err := change.Run(ctx)
	return err
}

func TestSlotsMoveDuringAPendingStep(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		requireOrders := p.placeOrders("before")
		stepClocks(clockStep, p.ListMachines()...)
		testutil.RequireNoError(t, p.mergePartitions(t.Context()))
		requireOrders(p.Sites[1][0])
	})
}

func TestSlotsDoNotMoveBetweenDifferentClusterTimes(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		// The nodes of partition 0 cannot tell this step from an outage. Those of partition 1 see it.
		rebootWithSkew(clockStep, p.Sites[0][0], p.Sites[1][0], p.Sites[2][0])
		stepClocks(clockStep, p.ListMachines()...)
		deadline := time.Now().Add(stepHoldDuration)
		p.requireFirstReply(p.Sites[0][1], "1", "EXPIRE", "a", stepHoldDuration.Seconds())
		p.requireError(p.mergePartitions(t.Context()), "slots")
		p.acceptTime(clockStep)
		testutil.RequireNoError(t, p.mergePartitions(t.Context()))
		p.requireDeadline(p.Sites[1][0], "a", deadline, deadline.Add(time.Second))
		p.requireUnixTime(p.Sites[1][0], clockStep)
	})
}
