package promises

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

// changeFaultLimit is the time after which a change gets no further round of faults, so that it can end.
const changeFaultLimit = 110 * time.Second

var (
	changeKinds = []string{"grow", "shrink", "replace-node", "remove-node", "replace-site"}
	// changeFaultKinds are the rounds that run during a change.
	changeFaultKinds = strings.Fields("kill kill-all pause wipe partition cut no-majority flap stop stall overload")
)

// drawChange returns the arguments of 'onetrip fault' for kind, and the index of the site whose replicas move, or -1.
func (r *run) drawChange(kind string, hasFaults bool) (arguments []string, siteIndex int) {
	siteSize := 0
	for _, site := range r.sites {
		siteSize = max(siteSize, len(r.getNodes(site)))
	}
	siteIndex = r.random.IntN(len(r.sites))
	target := r.sites[siteIndex]
	nodeCount := len(r.getNodes(target))
	switch {
	case kind == "grow":
		return []string{"resize", fmt.Sprint(siteSize + 1)}, -1
	case kind == "shrink" && siteSize > 1:
		return []string{"resize", fmt.Sprint(siteSize - 1)}, -1
	case kind == "replace-site":
		arguments = []string{kind, target, fmt.Sprint("new", len(r.nodes))}
	case kind == "remove-node" && nodeCount > 1, kind == "replace-node":
		target = fmt.Sprint(target, "/", r.random.IntN(nodeCount))
		arguments = []string{kind, target}
	default:
		return []string{"add-node", target}, siteIndex
	}
	if hasFaults && r.random.IntN(2) == 0 {
		r.stopTargets("kill", target) // A later round may start it again, with its old disk.
	}
	return arguments, siteIndex
}

// runChange changes the nodes, with clients at the old and the new ones. With hasFaults, rounds run meanwhile.
func (r *run) runChange(kind string, hasFaults bool) {
	r.waitUntilReady(r.sites)
	arguments, siteIndex := r.drawChange(kind, hasFaults)
	r.logEvent("change %v; %s", arguments, r.machine.takeReport())
	start, result := r.getTime(), make(chan error, 1)
	r.hasChangeEnded.Store(false)
	go func() {
		result <- localcluster.ApplyFault(r.t.Context(), r.cluster.GetDataDirectory(), arguments[0], arguments[1:])
		r.hasChangeEnded.Store(true)
	}()
	r.waitUntil("the new configuration", recoveryTimeout, func() bool {
		added := r.loadNodes()
		for _, n := range added {
			n.isJoining = true
		}
		r.startSessions(added)
		return slices.ContainsFunc(r.nodes, (*node).isChanging)
	})
	changingSite := ""
	if siteIndex >= 0 {
		changingSite = r.sites[siteIndex]
	} else {
		r.loadGroup.Go(r.trackMovingSlots)
	}
	for hasFaults && !r.hasChangeEnded.Load() && r.getTime()-start < changeFaultLimit && !r.t.Failed() {
		r.runRound(changeFaultKinds[r.random.IntN(len(changeFaultKinds))], changingSite)
		// A step that needs every node can run only between two rounds.
		time.Sleep(time.Duration(r.random.Int64N(int64(2 * r.faultDuration))))
	}
	if err := <-result; err != nil {
		r.t.Errorf("the change %v failed: %v", arguments, err)
	}
	r.logEvent("the change took %v", (r.getTime() - start).Round(time.Second))
	for _, n := range r.nodes {
		if n.isLeaving {
			n.stopSessions()
			r.history.drains = append(r.history.drains, interval{n.index, start, r.getTime()})
		}
		n.isJoining, n.isLeaving, n.isRemoved = false, false, n.isRemoved || n.isLeaving
	}
}

// waitUntilSafeToStop waits until all other sites have caught-up voters for the partitions of n.
// After a failure it returns at once, as waitUntil does.
func (r *run) waitUntilSafeToStop(n *node) {
	if r.t.Failed() {
		return
	}
	if _, err := r.runAdminCommand(n.AdminAddress, "safe-to-stop", "--min-margin", "2", "--wait", recoveryTimeout.String()); err != nil {
		r.t.Error(err)
	}
}

// runMaintenance calls maintain on a healthy cluster. Meanwhile no command may fail at a node that was a member before.
func (r *run) runMaintenance(maintain func()) {
	r.waitUntilReady(r.sites)
	nodes := r.getNodes(r.sites...)
	for _, n := range nodes {
		r.waitUntilSafeToStop(n)
	}
	start := r.getTime()
	maintain()
	for _, n := range nodes {
		r.history.maintenances = append(r.history.maintenances, interval{n.index, start, r.getTime()})
	}
}

// restartNodes follows the rolling restart of docs/operations.md.
func (r *run) restartNodes() {
	for _, site := range shuffleElements(r.random, r.sites) {
		for index, n := range r.getNodes(site) {
			target := fmt.Sprint(site, "/", index)
			r.waitUntilSafeToStop(n)
			r.stopTargets("stop", target)()
			r.waitUntilReady([]string{target})
		}
	}
}
