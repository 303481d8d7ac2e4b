package command

import (
	"errors"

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
