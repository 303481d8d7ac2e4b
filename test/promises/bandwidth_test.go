package promises

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// bandwidthPrefix begins the kinds "limit-LINKS" and "limit-LINKS-FAULT". LINKS is all, link, outbound or inbound.
	// FAULT is kill or wipe.
	bandwidthPrefix = "limit-"
	// limitedKeyCount makes an expensive transaction about 1 kB, so that the load exceeds the links and not the processors.
	limitedKeyCount = 50
	// limitedPhaseDuration exceeds the 3 s for which a sudden limit may stall writes.
	limitedPhaseDuration = 5 * time.Second
	// From settlingDuration after every node is ready again, no command may fail for recoveredDuration.
	settlingDuration, recoveredDuration = 4 * time.Second, 2 * time.Second
)

var limitedBytesPerSecond = []int{125_000, 250_000, 500_000}

func isBandwidthKind(kind string) bool { return strings.HasPrefix(kind, bandwidthPrefix) }

// selectLinks returns all links, or those of the site at index first. The selection "link" is the one from first to second.
func (r *run) selectLinks(selection string, first, second int) (links []link) {
	for from := range r.sites {
		for to := range r.sites {
			isSelected := map[string]bool{"all": true, "link": from == first && to == second, "outbound": from == first, "inbound": to == first}
			if from != to && isSelected[selection] {
				links = append(links, link{from, to})
			}
		}
	}
	if len(links) == 0 {
		r.t.Fatalf("-rounds names the unknown links %q", selection)
	}
	return links
}

// runLimitedLinks overloads every site while links of faultySites[0] are limited. It applies the kind's fault to faultySites[2], which
// restarts under the limit. Every running site must commit in each phase.
func (r *run) runLimitedLinks(kind string, faultySites []string) {
	selection, action, hasFault := strings.Cut(strings.TrimPrefix(kind, bandwidthPrefix), "-")
	links := r.selectLinks(selection, slices.Index(r.sites, faultySites[0]), slices.Index(r.sites, faultySites[1]))
	bytesPerSecond := cmp.Or(*linkRate, limitedBytesPerSecond[r.random.IntN(len(limitedBytesPerSecond))])
	defer r.startOverload(limitedKeyCount, r.sites...)()
	time.Sleep(time.Second)

	r.logEvent("limit %s of %v to %d bytes/s", selection, faultySites[:2], bytesPerSecond)
	r.proxy.setLimits(links, bytesPerSecond)
	defer r.proxy.setLimits(nil, 0)
	start := r.getTime()
	runPhase := func(sites []string) {
		r.checkProgress(sites)
		time.Sleep(limitedPhaseDuration)
	}
	runPhase(r.sites)
	if hasFault {
		r.stopTargets(action, faultySites[2])
		runPhase(slices.DeleteFunc(slices.Clone(r.sites), func(site string) bool { return site == faultySites[2] }))
		r.applyFault("start", faultySites[2])
	}
	runPhase(r.sites)
	r.checkProgress(r.sites)
	r.reportAppends(start, r.getTime())
}

// reportAppends logs the outcomes of the appends that were answered from start to end, and the longest time without a success.
func (r *run) reportAppends(start, end time.Duration) {
	counts, times := map[string]int{}, []time.Duration{start, end}
	r.updateHistory(func(h *history) {
		for _, o := range h.selectOperations(kindAppend) {
			if start <= o.received && o.received <= end && o.node != adminNode {
				counts[fmt.Sprint(o.getOutcome(), " ", o.getErrorCode())]++
				if o.isSuccess() {
					times = append(times, o.received)
				}
			}
		}
	})
	slices.Sort(times)
	var longestGap time.Duration
	for index, next := range times[1:] {
		longestGap = max(longestGap, next-times[index])
	}
	r.logEvent("appends in %v: %v; none succeeded for %v", (end - start).Round(time.Millisecond), counts, longestGap.Round(time.Millisecond))
}

// checkRecovery requires a cluster without faults to become ready, to fail no further command and to have equal digests.
func (r *run) checkRecovery() {
	start := r.getTime()
	r.waitUntilReady(r.sites)
	r.logEvent("ready after %v", (r.getTime() - start).Round(time.Millisecond))
	time.Sleep(settlingDuration)
	start = r.getTime()
	time.Sleep(recoveredDuration)
	r.addIntervals(&r.history.maintenances, start, r.sites)
	if _, err := r.runAdminCommand(r.nodes[0].AdminAddress, "verify"); err != nil {
		r.t.Error(err)
	}
}
