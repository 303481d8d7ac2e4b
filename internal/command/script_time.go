package command

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Scripts use the result of TIME as a unique name. From cluster version 2 on, a writing script leaves it in the records of its first key and of the
// named keys that it modifies, and a later script that names one of those gets a later time.

// scriptTimeLifetime is how long an absent key keeps such a record. It exceeds the lag of any later script's time bounds.
const scriptTimeLifetime = 10 * time.Second

// advanceScriptTime returns the result of TIME in a script that may write: now, unless one of its keys has a time that is not earlier.
func (x *executor) advanceScriptTime(now time.Time) time.Time {
	switch {
	case x.scriptTime == 0:
		// A time beyond limit is from wrong clocks, or from before an accepted step.
		limit := time.UnixMilli(int64(x.now.latest + x.now.unixOffset + maxReportedTimeError)).UnixMicro()
		x.scriptTime = now.UnixMicro()
		for _, e := range x.fetchProgramEntries() {
			if e.storedScriptTime <= limit {
				x.scriptTime = max(x.scriptTime, e.storedScriptTime+1)
			}
		}
	case x.scriptTimeCaller != x.caller: // A further script of the transaction.
		x.scriptTime++
	}
	x.scriptTimeCaller = x.caller
	return time.UnixMicro(x.scriptTime)
}

// storeScriptTime precedes commitEntries. It invalidates no WATCH.
func (x *executor) storeScriptTime() {
	for index, e := range x.fetchProgramEntries() {
		if isFirstKey := index == len(x.program.watches)/2; !isFirstKey && !e.isDirty {
			continue
		}
		if e.ScriptTime, e.isDirty = x.scriptTime, true; !e.HasValue && e.Deadline < x.now.latest+order.ConvertDuration(scriptTimeLifetime/2) {
			x.setDeadline(e, x.now.latest+order.ConvertDuration(scriptTimeLifetime))
		}
	}
}
