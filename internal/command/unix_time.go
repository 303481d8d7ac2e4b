package command

import (
	"errors"
	"time"

	"github.com/vurelia/onetrip/internal/command/connection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// Rows hold cluster times. The absolute deadlines of commands, and the rows of backups, exports and imports, hold Unix
// times. The interval of each proposal or read has the offset between the two (rule S2).

const pendingStepCause = "most wall clocks have stepped, so the Unix time is unknown until they return or 'onetrip accept-time' runs"

// replyPendingStep replaces replyUnknownTime during a pending step.
const replyPendingStep = "-NOQUORUM " + pendingStepCause + resp.RefusalSuffix + registry.LineEnd

// errPendingStep ends the run of a restore or an import.
var errPendingStep = errors.New("ERR " + pendingStepCause)

// runTime runs TIME in a transaction. It replies with the lower time bound, by which every replica judges deadlines.
func (x *executor) runTime(*registry.Instruction) {
	width := x.now.latest - x.now.earliest
	x.hasUnknownTime = x.hasUnknownTime || x.now.hasPendingStep || x.now.latest == 0 || width > maxReportedTimeError
	now := time.UnixMilli(int64(x.now.earliest + x.now.unixOffset))
	if !x.isReading && x.GetClusterVersion() >= 2 { // Scripts use the result as a unique name. A read has no position.
		now = now.Add(time.Duration(x.position.Timestamp) % time.Millisecond)
		if x.caller != nil && !x.program.hasOnlyReads() {
			now = x.advanceScriptTime(now)
		}
	}
	x.reply.WriteEncoded(connection.EncodeTime(now))
}
