package replica

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// A node reclaims its log oldest first, so one partition's old records retain every other partition's. A rewrite
// copies the retained proposals and entries into new records, and then releases the old ones.

// logRewrite is the state of a rewrite, apart from epoch.rewriteCursor.
type logRewrite struct {
	isRunning bool
	// startOffset precedes every record of the last rewrite, and finishedOffset is that of the last finished one.
	startOffset, finishedOffset LogOffset
}

// RewriteLog starts a rewrite unless one is running. When it ends, Output.ReleaseBelow covers the records before the last synced one.
func (r *Replica) RewriteLog() {
	if r.flush.rewrite.isRunning {
		return
	}
	r.flush.rewrite.isRunning, r.flush.rewrite.startOffset, r.cadence.isUrgent = true, r.flush.syncedOffset, true
	for _, e := range r.epochs.retained {
		e.rewriteCursor = cursor{}
	}
	r.transactions.inputLog.StartRewrite()
}

// continueRewrite adds the next part of a running rewrite to stored. The part exceeds the newBytes that stored has, so the rewrite ends under any load.
func (r *Replica) continueRewrite(stored *data, newBytes int) {
	rewrite := &r.flush.rewrite
	if !rewrite.isRunning {
		return
	}
	collector := collector{data: stored, budget: newBytes + r.limits.WindowBytes/8}
	for _, e := range r.epochs.retained {
		collector.collectRuns(e, &e.rewriteCursor, knowledge.NewFullSiteSet(r.siteCount))
	}
	collector.isTruncated = collector.isTruncated || r.transactions.inputLog.IsRewriting()
	if collector.isTruncated {
		r.cadence.isUrgent = true
		return
	}
	rewrite.isRunning, rewrite.finishedOffset, r.flush.isMetadataChanged = false, rewrite.startOffset, true
}

// sortRuns restores the order of each stream and vote log, since a rewrite stores old runs after newer ones.
func (d *data) sortRuns() {
	d.proposalRuns = slices.DeleteFunc(d.proposalRuns, func(run proposalRun) bool { return len(run.proposals) == 0 })
	slices.SortFunc(d.proposalRuns, func(a, b proposalRun) int {
		return cmp.Or(cmp.Compare(a.first.epoch, b.first.epoch), cmp.Compare(a.proposals[0].timestamp, b.proposals[0].timestamp))
	})
	slices.SortFunc(d.entryRuns, func(a, b entryRun) int { return cmp.Compare(a.first, b.first) })
}
