package promises

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// finalBatchSize keeps the pipelines of the final reads and RESOLVEs below the limits of admission.
const finalBatchSize = 500

// bookingRun is one execution of a scenario whose clients follow docs/booking.md.
type bookingRun struct {
	*run
	bookings *bookingWorkload
	// crashAction is the fault with which the current round ends processes: kill or power-off.
	crashAction  string
	scheme       string
	crashedSites []string
	// clockOffsets has the sites whose wall clocks are wrong.
	clockOffsets map[string]time.Duration
}

func runBookingScenario(t *testing.T, s scenario) {
	r := &bookingRun{run: startRun(t, s, *maxClockError), clockOffsets: map[string]time.Duration{}}
	r.bookings = &bookingWorkload{workload: r.workload, followUps: make(chan *operation, followUpQueueSize)}
	// A node that exits during its start ends the test, and the history then shows what clients saw before.
	defer r.reportViolations()
	ctx, cancel := context.WithCancel(t.Context())
	defer r.loadGroup.Wait()
	defer cancel()
	for _, n := range r.nodes {
		for _, depth := range r.pipelineDepths {
			session := r.newSession(n)
			r.loadGroup.Go(func() { session.runSession(ctx, depth, r.meanDelay) })
		}
	}
	for kind := range r.drawRoundKinds() {
		r.runBookingRound(kind)
	}
	cancel()
	r.loadGroup.Wait()
	r.logEvent("the load has ended; %s", r.machine.takeReport())
	r.reportBookingCoverage()
	r.readFinalState()
}

func (r *bookingRun) newSession(n *node) *bookingSession {
	return &bookingSession{r.bookings, r.newClient(n), rand.New(rand.NewPCG(r.random.Uint64(), 0))}
}

// readFinalState resolves every token that can have committed, and reads every sale at every node.
func (r *bookingRun) readFinalState() {
	resolves, reads := map[string]*operation{}, map[sale]*operation{}
	for _, o := range r.history.selectOperations(kindSeatHold, kindStockTake) {
		if o.canTakeEffect() {
			resolves[o.id] = newSaleResolve(o, r.getTime()+recoveryTimeout)
		}
		if reads[o.sale] == nil {
			reads[o.sale] = o.sale.newRead(kindSaleRead)
		}
	}
	resolveBatches := slices.Collect(slices.Chunk(slices.Collect(maps.Values(resolves)), finalBatchSize))
	r.runAtEachNode(r.sites, func(c *client) {
		for index := c.node; index < len(resolveBatches); index += len(r.nodes) {
			r.sendUntilSuccess(c, resolveBatches[index]...)
		}
	})
	r.runAtEachNode(r.sites, func(c *client) {
		for batch := range slices.Chunk(slices.Collect(maps.Values(reads)), finalBatchSize) {
			r.sendUntilSuccess(c, batch...)
		}
	})
	if _, err := r.runAdminCommand(r.nodes[0].AdminAddress, "verify"); err != nil {
		r.t.Error(err)
	}
}

// probeExpiry reports whether every partition answered at c, and whether each expires keys and sets deadlines
// within clockTolerance of this machine's wall clock.
func (c *client) probeExpiry() (isAnswered, isTimely bool) {
	const lifetime = time.Second
	var probes []*operation
	for _, key := range partitionKeys {
		key = "{" + key + "}probe"
		probes = append(probes, &operation{kind: kindOther, commands: wrapTransaction(
			[]string{"SET", key, "1", "PXAT", fmt.Sprint(time.Now().Add(-clockTolerance).UnixMilli())}, []string{"EXISTS", key},
			[]string{"SET", key, "1", "PX", fmt.Sprint(lifetime.Milliseconds())}, []string{"PEXPIRETIME", key}, []string{"DEL", key})})
	}
	if !c.sendBatch(probes...) {
		return false, false
	}
	return true, !slices.ContainsFunc(probes, func(o *operation) bool {
		replies := o.reply.([]any)
		return replies[1] != int64(0) || replies[3].(int64) > time.Now().Add(lifetime+clockTolerance).UnixMilli()
	})
}

// checkService requires commits at sites, which have just become connected, and lets the load run for duration.
// If they include a majority of right clocks, it also requires expiry to be on time.
func (r *bookingRun) checkService(sites []string, duration time.Duration) {
	limit := infiniteTime
	if *isLongMode {
		limit = r.getTime() + expiryLimit
	}
	r.checkProgress(sites)
	if rightSites := slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return r.clockOffsets[site] != 0 }); len(rightSites) < majoritySize {
		time.Sleep(duration)
		return
	}
	r.runAtEachNode(sites, func(c *client) {
		r.waitUntil(fmt.Sprint("expiry on time at node ", c.node), r.progressTimeout, func() bool {
			sent := r.getTime()
			isAnswered, isTimely := c.probeExpiry()
			if isAnswered && !isTimely && sent > limit {
				r.t.Errorf("expiry is not on time at node %d at %v, expected from %v", c.node, sent, limit)
			}
			return isTimely
		})
	})
	start := r.getTime()
	r.logEvent("expiry is probed at %d sites", len(sites))
	time.Sleep(duration)
	r.addIntervals(&r.history.timelyExpiries, min(start, limit), sites)
	r.addIntervals(&r.history.timelyRefunds, start, sites)
}

// checkRefusal requires sites to answer no linearizable command for duration.
func (r *bookingRun) checkRefusal(sites []string, duration time.Duration) {
	start := r.getTime()
	time.Sleep(duration)
	r.addIntervals(&r.history.isolations, start, sites)
}

// reportBookingCoverage logs the outcomes under load, and fails the test if a checker had no input.
func (r *bookingRun) reportBookingCoverage() {
	counts := map[string]int{}
	for _, o := range r.history.operations {
		name := fmt.Sprint(o.kind, ": ", o.getOutcome())
		if check := o.getFailedCheck(); check != nil {
			name = fmt.Sprint(name, " by ", strings.Split(check[1], ":")[1], " ", check[2])
		} else if o.kind == kindSaleResolve && o.isSuccess() {
			name = fmt.Sprint(o.kind, ": ", o.getValue(0))
		}
		counts[name]++
		if o.kind == kindSaleRead && o.isSuccess() && containsOperation(r.history.timelyExpiries, o, 0) {
			counts["sale read with expiry on time"]++
		}
	}
	expected := []string{"seat hold: success", "seat hold: rejected by seat ABSENT", "confirmation: success",
		"seat release: success", "extension: success", "stock take: success", "sale resolve: committed", "counter read: success",
		"seat map: success", "sale read with expiry on time"}
	if len(r.history.isolations) > 0 {
		expected = append(expected, "seat hold: refused")
	}
	r.reportCounts(counts, expected)
}
