package promises

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

var schemeNames = []string{"auto", "leader", "fast-quorum", "fixed-quorum", "leaderless", "witness", "advance-close"}

func shuffleElements[T any](random *rand.Rand, elements []T) []T {
	elements = slices.Clone(elements)
	random.Shuffle(len(elements), func(a, b int) { elements[a], elements[b] = elements[b], elements[a] })
	return elements
}

func (r *run) applyFault(action string, arguments ...string) {
	r.t.Logf("%8.3f %s %v", r.getTime().Seconds(), action, arguments)
	r.cluster.ApplyFault(action, arguments...)
}

// getNodes returns the node indexes of targets, which are sites or nodes.
func (r *run) getNodes(targets ...string) (nodes []int) {
	for index, node := range r.cluster.GetFile().Nodes {
		if slices.Contains(targets, node.Site) || slices.Contains(targets, fmt.Sprint(node.Site, "/", index%*nodesPerSite)) {
			nodes = append(nodes, index)
		}
	}
	return nodes
}

func (r *run) addIntervals(intervals *[]interval, start time.Duration, targets []string) {
	for _, node := range r.getNodes(targets...) {
		*intervals = append(*intervals, interval{node, start, r.getTime()})
	}
}

// stopTargets applies kill, wipe or pause, and returns the function that undoes it.
func (r *run) stopTargets(action string, targets ...string) (undo func()) {
	start := r.getTime()
	r.applyFault(action, targets...)
	if action == "pause" {
		return func() {
			r.applyFault("resume", targets...)
			r.addIntervals(&r.history.pauses, start, targets)
		}
	}
	r.addIntervals(&r.history.crashes, start, targets)
	return func() {
		r.applyFault("start", targets...)
		if action == "wipe" {
			r.waitUntilReady(targets) // A wiped node counts as failed until it has caught up.
		}
	}
}

func (r *run) waitUntilReady(targets []string) {
	for _, node := range r.getNodes(targets...) {
		r.waitUntil(fmt.Sprint("readiness of node ", node), recoveryTimeout, func() bool {
			response, err := http.Get("http://" + r.cluster.GetFile().Nodes[node].AdminAddress + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
}

// checkProgress waits until each node of sites has committed writes in slots of every partition.
func (r *run) checkProgress(sites []string) {
	start := r.getTime()
	var group sync.WaitGroup
	for _, node := range r.getNodes(sites...) {
		group.Go(func() {
			c := r.newClient(node)
			defer c.closeConnection()
			r.waitUntil(fmt.Sprint("a commit with a majority at node ", node), r.progressTimeout, func() bool {
				// These keys have the slots 3300, 7365, 11298 and 15495.
				return c.sendBatch(newCommand("DEL", "b"), newCommand("DEL", "c"), newCommand("DEL", "d"), newCommand("DEL", "a"))
			})
		})
	}
	group.Wait()
	r.t.Logf("%8.3f commits at %d sites after %v", r.getTime().Seconds(), len(sites), (r.getTime() - start).Round(time.Millisecond))
}

// runSchedule runs rounds until duration has passed and every kind of round has run.
func (r *run) runSchedule(duration time.Duration) {
	random := rand.New(rand.NewPCG(*seed, 0))
	roundKinds := strings.Split(*roundList, ",")
	var kinds, schemes []string
	for index := 0; (index < len(roundKinds) || r.getTime() < duration) && !r.t.Failed(); index++ {
		if index%len(roundKinds) == 0 {
			kinds = shuffleElements(random, roundKinds)
		}
		if index%len(schemeNames) == 0 {
			schemes = shuffleElements(random, schemeNames)
		}
		r.runRound(random, kinds[index%len(kinds)], schemes[index%len(schemes)])
	}
}

// runRound overlaps a scheme switch, degraded links, wrong clocks and failures of up to three sites (four or
// all in the rounds without a majority). Only a wipe delays the next round until the sites have recovered.
func (r *run) runRound(random *rand.Rand, kind, scheme string) {
	sleepUpTo := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	sites := shuffleElements(random, r.cluster.GetFile().Sites)
	victims, survivors := sites[:3], sites[3:]
	drawTarget := func(site string) string {
		if random.IntN(2) == 0 {
			return site
		}
		return fmt.Sprint(site, "/", random.IntN(*nodesPerSite))
	}
	r.t.Logf("%8.3f round %s, scheme %s", r.getTime().Seconds(), kind, scheme)

	var undos []func()
	for _, fault := range [][3]string{
		{"jitter", fmt.Sprint(5 + random.IntN(r.maxJitterMilliseconds)), "0"},
		{"loss", fmt.Sprint(1 + random.IntN(3)), "0"},
		{"scale-rtt", []string{"0.5", "1.5"}[random.IntN(2)], "1"},
		{"skew-clock", []string{"-7200000", "-400", "50", "3000", "7200000"}[random.IntN(5)], "0"},
	} {
		if targets := shuffleElements(random, sites)[:1+random.IntN(2)]; random.IntN(2) == 0 {
			r.applyFault(fault[0], append([]string{fault[1]}, targets...)...)
			undos = append(undos, func() { r.applyFault(fault[0], append([]string{fault[2]}, targets...)...) })
		}
	}
	var switches sync.WaitGroup
	defer switches.Wait()
	switches.Go(func() {
		r.waitUntil("the switch to "+scheme, recoveryTimeout, func() bool { return r.runAdminCommand(survivors[0], "scheme", "set", scheme) == nil })
	})
	sleepUpTo(r.faultDuration)

	switch kind {
	case "kill", "pause":
		for index, site := range victims {
			action := kind
			if index == 2 {
				action = []string{"kill", "pause"}[random.IntN(2)]
			}
			undos = append(undos, r.stopTargets(action, drawTarget(site)))
			sleepUpTo(400 * time.Millisecond)
		}
	case "wipe":
		undos = append(undos, r.stopTargets("wipe", victims[0], drawTarget(victims[1])))
		sleepUpTo(400 * time.Millisecond)
		undos = append(undos, r.stopTargets("kill", drawTarget(victims[2])))
	case "kill-all":
		startAll := r.stopTargets("kill", sites...)
		r.applyFault("start", survivors...)
		undos = append(undos, startAll)
	case "partition":
		minority := victims[:1+random.IntN(3)]
		r.applyFault("partition", minority...)
		start := r.getTime()
		r.checkProgress(survivors)
		time.Sleep(start + staleReadLimit + 2*detectionMargin - r.getTime())
		undos = append(undos, func() {
			r.addIntervals(&r.history.isolations, start, minority)
			r.applyFault("heal")
		})
	case "cut":
		for _, victim := range victims {
			isOutbound := random.IntN(2) == 0
			for _, other := range shuffleElements(random, survivors)[:1+random.IntN(len(survivors))] {
				if isOutbound {
					r.applyFault("cut", victim, other)
				} else {
					r.applyFault("cut", other, victim)
				}
			}
		}
		undos = append(undos, func() { r.applyFault("heal") })
	case "no-majority":
		undos = append(undos, r.stopTargets("kill", victims[0]), r.stopTargets("pause", victims[1:]...))
		sleepUpTo(400 * time.Millisecond)
		restore := r.stopTargets([]string{"kill", "pause"}[random.IntN(2)], survivors[3])
		start := r.getTime()
		time.Sleep(r.faultDuration + detectionMargin)
		r.addIntervals(&r.history.isolations, start, survivors[:3])
		restore()
	case "flap":
		for range 4 {
			r.applyFault("partition", shuffleElements(random, sites)[:1+random.IntN(3)]...)
			sleepUpTo(r.faultDuration / 2)
			r.applyFault("heal")
			sleepUpTo(r.faultDuration / 4)
		}
		survivors = sites
	default:
		r.t.Fatalf("-rounds names the unknown kind %q", kind)
	}
	r.checkProgress(survivors)
	sleepUpTo(r.faultDuration)
	for _, undo := range slices.Backward(undos) {
		undo()
	}
}
