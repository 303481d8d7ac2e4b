package promises

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// idleDuration exceeds the longest hold plus the 13 s without a write after which a partition is quiescent.
const idleDuration = 17 * time.Second

// partitionKeys have the slots 3300, 7365, 11298 and 15495, so every partition has one of them.
var partitionKeys = []string{"b", "c", "d", "a"}

func shuffleElements[T any](random *rand.Rand, elements []T) []T {
	elements = slices.Clone(elements)
	random.Shuffle(len(elements), func(a, b int) { elements[a], elements[b] = elements[b], elements[a] })
	return elements
}

func (r *run) applyFault(action string, arguments ...string) {
	r.logEvent("%s %v", action, arguments)
	r.cluster.ApplyFault(action, arguments...)
}

func (r *run) addIntervals(intervals *[]interval, start time.Duration, targets []string) {
	for _, node := range r.getNodes(targets...) {
		*intervals = append(*intervals, interval{node.index, start, r.getTime()})
	}
}

// stopTargets applies kill, power-off, stop, wipe or pause, and returns the function that undoes it.
func (r *run) stopTargets(action string, targets ...string) (undo func()) {
	start := r.getTime()
	r.applyFault(action, targets...)
	if action == "pause" {
		return func() {
			r.applyFault("resume", targets...)
			r.addIntervals(&r.history.pauses, start, targets)
		}
	}
	if action == "stop" {
		r.addIntervals(&r.history.drains, start, targets)
	} else {
		r.addIntervals(&r.history.crashes, start, targets)
	}
	return func() {
		r.applyFault("start", targets...)
		if action == "wipe" {
			r.waitUntilReady(targets) // A wiped node counts as failed until it has caught up.
		}
	}
}

// checkProgress waits until each node of sites has committed writes in slots of every partition.
func (r *run) checkProgress(sites []string) {
	start := r.getTime()
	r.runAtEachNode(sites, func(c *client) {
		r.waitUntil("a commit with a majority at "+r.nodes[c.node].Name, r.progressTimeout, func() bool {
			var deletions []*operation
			for _, key := range partitionKeys {
				deletions = append(deletions, newCommand("DEL", key))
			}
			return c.sendBatch(deletions...)
		})
	})
	r.logEvent("commits at %d sites after %v", len(sites), (r.getTime() - start).Round(time.Millisecond))
}

// drawRoundKinds yields every kind of round, and unless isOrdered continues until -duration has passed. A failure ends it.
func (r *run) drawRoundKinds() iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := 0; (index < len(r.roundKinds) || !r.isOrdered && r.getTime() < *duration) && !r.t.Failed(); index++ {
			if index%len(r.roundKinds) == 0 && !r.isOrdered {
				r.roundKinds = shuffleElements(r.random, r.roundKinds)
			}
			if !yield(r.roundKinds[index%len(r.roundKinds)]) {
				return
			}
		}
	}
}

func (r *run) runSchedule() {
	for kind := range r.drawRoundKinds() {
		switch change, isMaintenance := strings.CutPrefix(kind, "planned-"); {
		case kind == "rolling-restart":
			r.runMaintenance(r.restartNodes)
		case isMaintenance:
			r.runMaintenance(func() { r.runChange(change, false) })
		case slices.Contains(changeKinds, kind):
			r.runChange(kind, true)
		case isBandwidthKind(kind):
			r.runRound(kind, "")
			r.checkRecovery()
		default:
			r.runRound(kind, "")
		}
	}
}

func (r *run) drawScheme() string {
	if len(r.schemes) == 0 {
		r.schemes = shuffleElements(r.random, strings.Split(*schemeList, ","))
	}
	scheme := r.schemes[0]
	r.schemes = r.schemes[1:]
	return scheme
}

func (r *run) switchScheme(adminAddress, scheme string) {
	r.waitUntil("the switch to "+scheme, recoveryTimeout, func() bool {
		_, err := r.runAdminCommand(adminAddress, "scheme", "set", scheme)
		return err == nil
	})
}

// drawTarget returns site, or one of its nodes whose index no running change can alter.
func (r *run) drawTarget(site string) string {
	nodes := r.getNodes(site)
	if firstChanging := slices.IndexFunc(nodes, (*node).isChanging); firstChanging >= 0 {
		nodes = nodes[:firstChanging]
	}
	if r.random.IntN(2) == 0 || len(nodes) == 0 {
		return site
	}
	return fmt.Sprint(site, "/", r.random.IntN(len(nodes)))
}

// runRound overlaps a scheme switch, degraded links, wrong clocks and failures of up to three sites (four or
// all in the rounds without a majority). Only a wipe delays the next round until the sites have recovered.
// changingSite, unless empty, is the first of the three, because a replica does not vote while it moves.
func (r *run) runRound(kind, changingSite string) {
	random, scheme, drawTarget := r.random, r.drawScheme(), r.drawTarget
	sleepUpTo := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	sites := shuffleElements(random, r.sites)
	if index := slices.Index(sites, changingSite); index > 0 {
		sites[0], sites[index] = sites[index], sites[0]
	}
	faultySites, survivors := sites[:3], sites[3:]
	r.logEvent("round %s, scheme %s; %s", kind, scheme, r.machine.takeReport())

	kind, isQuiescent := strings.CutPrefix(kind, "dormant-")
	var undos []func()
	for _, fault := range [][3]string{
		{"jitter", fmt.Sprint(5 + random.IntN(r.maxJitterMilliseconds)), "0"},
		{"loss", fmt.Sprint(1 + random.IntN(3)), "0"},
		{"scale-rtt", []string{"0.5", "1.5"}[random.IntN(2)], "1"},
		{"skew-clock", []string{"-7200000", "-400", "50", "3000", "7200000"}[random.IntN(5)], "0"},
	} {
		if fault[0] == "skew-clock" && r.hasRightClocks {
			continue
		}
		// A degraded link causes new epochs, which prevent quiescence. skewed-restart selects its own wrong clocks.
		if targets := shuffleElements(random, sites)[:1+random.IntN(2)]; random.IntN(2) == 0 && !isQuiescent && kind != "skewed-restart" {
			r.applyFault(fault[0], append([]string{fault[1]}, targets...)...)
			undos = append(undos, func() { r.applyFault(fault[0], append([]string{fault[2]}, targets...)...) })
		}
	}
	var switches sync.WaitGroup
	defer switches.Wait()
	address := r.getStableNodes(survivors[0])[0].AdminAddress
	switches.Go(func() { r.switchScheme(address, scheme) })
	sleepUpTo(r.faultDuration)
	if isQuiescent {
		switches.Wait()
		r.workload.idleMutex.Lock()
		time.Sleep(idleDuration)
		time.AfterFunc(time.Duration(random.Int64N(int64(r.faultDuration))), r.workload.idleMutex.Unlock)
	}

	switch kind {
	case "kill", "pause", "stop":
		for index, site := range faultySites {
			action := kind
			if index == 2 {
				action = []string{"kill", "pause"}[random.IntN(2)]
			}
			undos = append(undos, r.stopTargets(action, drawTarget(site)))
			sleepUpTo(400 * time.Millisecond)
		}
	case "wipe":
		undos = append(undos, r.stopTargets("wipe", faultySites[0], drawTarget(faultySites[1])))
		sleepUpTo(400 * time.Millisecond)
		undos = append(undos, r.stopTargets("kill", drawTarget(faultySites[2])))
	case "skewed-restart":
		// Half of the first majority is late, so its wall clocks do not show which half is right.
		r.applyFault("skew-clock", "-7200000", survivors[0], survivors[1])
		undos = append(undos, func() { r.applyFault("skew-clock", "0", survivors[0], survivors[1]) })
		fallthrough
	case "kill-all":
		startAll := r.stopTargets("kill", sites...)
		r.applyFault("start", survivors...)
		undos = append(undos, startAll)
	case "partition":
		minority := faultySites[:1+random.IntN(3)]
		r.applyFault("partition", minority...)
		start := r.getTime()
		r.checkProgress(survivors)
		time.Sleep(start + staleReadLimit + 2*detectionMargin - r.getTime())
		undos = append(undos, func() {
			r.addIntervals(&r.history.isolations, start, minority)
			r.applyFault("heal")
		})
	case "cut":
		for _, faultySite := range faultySites {
			isOutbound := random.IntN(2) == 0
			for _, other := range shuffleElements(random, survivors)[:1+random.IntN(len(survivors))] {
				if isOutbound {
					r.applyFault("cut", faultySite, other)
				} else {
					r.applyFault("cut", other, faultySite)
				}
			}
		}
		undos = append(undos, func() { r.applyFault("heal") })
	case "no-majority":
		undos = append(undos, r.stopTargets("kill", faultySites[0]), r.stopTargets("pause", faultySites[1:]...))
		sleepUpTo(400 * time.Millisecond)
		restore := r.stopTargets([]string{"kill", "pause"}[random.IntN(2)], survivors[3])
		start := r.getTime()
		time.Sleep(r.faultDuration + detectionMargin)
		r.addIntervals(&r.history.isolations, start, survivors[:3])
		restore()
	case "partner-down":
		r.stopOnePartition(sites)
	case "stall":
		r.stallTarget(drawTarget(faultySites[0]), 4*r.faultDuration, 100*time.Millisecond, 20*time.Millisecond)
		undos = append(undos, r.stopTargets("kill", faultySites[1], faultySites[2]))
	case "overload":
		stopOverload := r.startOverload(overloadKeyCount, faultySites[0], survivors[0], survivors[1])
		time.Sleep(2 * r.faultDuration)
		undos = append(undos, r.stopTargets("kill", drawTarget(faultySites[0])))
		time.Sleep(r.faultDuration)
		stopOverload()
	case "starved-overload":
		r.runStarvedOverload(faultySites[0], survivors[0], survivors[1])
	case "long-pause":
		r.runLongPause(faultySites)
	case "flap":
		for range 4 {
			r.applyFault("partition", shuffleElements(random, sites)[:1+random.IntN(3)]...)
			sleepUpTo(r.faultDuration / 2)
			r.applyFault("heal")
			sleepUpTo(r.faultDuration / 4)
		}
		survivors = sites
	default:
		if !isBandwidthKind(kind) {
			r.t.Fatalf("-rounds names the unknown kind %q", kind)
		}
		r.runLimitedLinks(kind, faultySites)
	}
	r.checkProgress(survivors)
	sleepUpTo(r.faultDuration)
	for _, undo := range slices.Backward(undos) {
		undo()
	}
}

// stopOnePartition takes the majority of one node index's partitions, for long enough that their partners suspend
// pieces. Meanwhile it kills nodes of a partner at any number of sites, and wipes one.
func (r *run) stopOnePartition(sites []string) {
	indexes := r.random.Perm(max(2, r.nodesPerSite))
	listTargets := func(sites []string, index int) (targets []string) {
		for _, site := range sites {
			targets = append(targets, fmt.Sprint(site, "/", index))
		}
		return targets
	}
	restore := r.stopTargets([]string{"kill", "pause"}[r.random.IntN(2)], listTargets(sites[:4+r.random.IntN(4)], indexes[0])...)
	time.Sleep(3 * r.faultDuration)
	partners := listTargets(shuffleElements(r.random, sites), indexes[1])
	r.stopTargets("kill", partners[:1+r.random.IntN(len(partners))]...)()
	time.Sleep(2 * r.faultDuration)
	r.stopTargets("wipe", partners[0])
	r.applyFault("start", partners[0])
	time.Sleep(2 * r.faultDuration)
	restore()
	r.waitUntilReady(partners[:1])
}

// stallTarget makes target slow, by pauses that are too short for a failure timeout.
func (r *run) stallTarget(target string, duration, pauseDuration, runDuration time.Duration) {
	r.logEvent("stall %s", target)
	for end := r.getTime() + duration; r.getTime() < end; {
		r.cluster.ApplyFault("pause", target)
		time.Sleep(pauseDuration)
		r.cluster.ApplyFault("resume", target)
		time.Sleep(runDuration)
	}
}
