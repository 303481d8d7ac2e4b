package router

import (
	"github.com/vurelia/onetrip/internal/clock"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/placement"
)

// clockedLocal is a Local whose tokens carry the lag of this node's protocol clock, which timestamps them.
type clockedLocal struct {
	Local
	monitor *clock.Monitor
}

func wrapLocals(locals map[placement.PartitionID]Local, monitor *clock.Monitor) map[placement.PartitionID]Local {
	wrapped := make(map[placement.PartitionID]Local, len(locals))
	for partition, local := range locals {
		wrapped[partition] = clockedLocal{local, monitor}
	}
	return wrapped
}

// IsServing is false until the lag is known, so that requests use another site's replica meanwhile.
func (l clockedLocal) IsServing() bool {
	_, isRunning := l.monitor.GetMaxLag()
	return isRunning && l.Local.IsServing()
}

// Submit refuses an operation with a token until the lag is known.
func (l clockedLocal) Submit(session Session, operation command.Operation, done func(reply []byte)) {
	if operation.HasToken() {
		maxLag, isRunning := l.monitor.GetMaxLag()
		if !isRunning {
			done(ReplyNoQuorum)
			return
		}
		operation.SetClockLag(maxLag)
	}
	l.Local.Submit(session, operation, done)
}
