package server

import (
	"strings"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/commandstats"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/frontend/slowlog"
	"github.com/vurelia/onetrip/internal/network/security"
)

// This file passes each command to the statistics, the slow log and the audit log. See journal/design/diagnosis.md.

// subcommandTables has the commands whose subcommands are counted separately.
var subcommandTables = map[string]map[string]subcommand{
	"client": clientSubcommands, "cluster": clusterSubcommands, "command": commandSubcommands, "config": configSubcommands,
	"pubsub": pubSubSubcommands, "script": scriptSubcommands, "slowlog": slowLogSubcommands,
}

// callRecord describes a command until its reply is ready.
type callRecord struct {
	server *Server
	// statistics is nil for an unknown or unreadable command.
	statistics *commandstats.Command
	account    *security.Account
	// isRejected is set if the command is known not to run.
	isRejected bool
	slowlog.Entry
}

// callRecordPool has the records of operations in flight. Inside request they would enlarge every unsent reply.
var callRecordPool = sync.Pool{New: func() any { return new(callRecord) }}

// beginCall counts a command, and makes it c.call. spec is nil if arguments may be invalid or incomplete.
func (c *connection) beginCall(spec *registry.Spec, arguments [][]byte) {
	call := &c.call
	call.statistics, call.account, call.isRejected = nil, c.identity.account, false
	if spec == nil && len(arguments) > 0 {
		spec = command.Lookup(arguments[0])
	}
	if spec == nil {
		return
	}
	call.statistics = c.server.findStatistics(spec, arguments)
	call.statistics.CountCall()
	call.ClientName, call.StartTime = c.identity.name, c.arrivals.arrivalTime
	switch queuedCount := c.transaction.commandCount; {
	case queuedCount > 0 && !isImmediateInTransaction(spec): // It keeps the first queued command for EXEC.
	case queuedCount > 0 && spec.Name == "exec" && c.hasFirstQueuedCommand:
		call.Arguments.QueuedCount = int32(queuedCount)
	default:
		shownCount := len(arguments)
		if spec.Name == "auth" || spec.Name == "hello" {
			shownCount = 1
		} else if spec.Name == "config" && len(arguments) > 3 && isKeyword(arguments[1], "set") { // A value may be a password.
			shownCount = 3
		}
		call.Arguments.CopyCommand(arguments, shownCount)
		c.hasFirstQueuedCommand = queuedCount == 0
	}
}

func (s *Server) findStatistics(spec *registry.Spec, arguments [][]byte) *commandstats.Command {
	if spec.Class == registry.ClassConnection && len(arguments) > 1 && subcommandTables[spec.Name] != nil {
		if name := strings.ToLower(string(arguments[1])); subcommandTables[spec.Name][name].handle != nil {
			return s.Statistics.GetCommand(spec.Name + "|" + name)
		}
	}
	cached := &s.statisticsBySpec[spec.Index]
	if cached.Load() == nil {
		cached.Store(s.Statistics.GetCommand(spec.Name))
	}
	return cached.Load()
}

// recordReply precedes the sending of reply. It ignores an empty one, which only flushes deferred replies.
func (r *callRecord) recordReply(reply []byte) {
	if len(reply) == 0 {
		return
	}
	var errorCode []byte
	if resp.Type(reply[0]) == resp.TypeError {
		errorCode = commandstats.ParseErrorCode(reply[1:])
		r.server.Statistics.CountError(errorCode)
		r.auditIfRefused(reply[1:])
	}
	if r.statistics == nil {
		return
	}
	r.Duration = max(time.Since(r.StartTime), 0)
	r.statistics.RecordReply(r.Duration, errorCode, r.isRejected)
	if !r.isRejected && r.server.slowLog.IsSlow(r.Duration) {
		r.server.slowLog.AddEntry(&r.Entry)
	}
}

// cloneRecord returns a copy for a request, whose finishCall releases it.
func (r *callRecord) cloneRecord() *callRecord {
	clone := callRecordPool.Get().(*callRecord)
	*clone = *r
	return clone
}

// finishCall records a request whose last operation has been answered.
func (r *request) finishCall(lastReply []byte) {
	if r.call == nil {
		return
	}
	if r.fanOut != nil {
		if failure := r.fanOut.findError(); failure != nil {
			lastReply = failure
		}
	}
	r.call.recordReply(lastReply)
	r.latency = r.call.Duration
	callRecordPool.Put(r.call)
	r.call = nil
}
