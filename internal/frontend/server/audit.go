package server

import (
	"bytes"
	"errors"
	"net"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/frontend/commandstats"
)

// newAuditEvent has only the code of err, since its message may quote an argument.
func (r *callRecord) newAuditEvent(kind audit.Kind, err error) audit.Event {
	event := audit.Event{Kind: kind, Address: r.ClientAddress.String(), Outcome: audit.OutcomeOK}
	if err != nil {
		event.Outcome = string(commandstats.ParseErrorCode([]byte(err.Error())))
	}
	if r.account != nil {
		event.User = r.account.Name
	}
	if r.statistics != nil {
		event.Action = r.statistics.Name
	}
	return event
}

// auditIfRefused records the message of an error if it denies access.
func (r *callRecord) auditIfRefused(message []byte) {
	if code := commandstats.ParseErrorCode(bytes.TrimPrefix(message, []byte(execAbortPrefix))); string(code) == "NOPERM" || string(code) == "NOAUTH" {
		event := r.newAuditEvent(audit.KindRefusal, nil)
		event.Outcome = string(code)
		r.server.options.Audit.RecordEvent(event)
	}
}

// auditLogin records err, the result of a login as name. A server without users has no logins.
func (c *connection) auditLogin(name string, err error) {
	users := c.server.options.Users
	if users == nil {
		return
	}
	event := c.call.newAuditEvent(audit.KindLogin, err)
	if event.User = name; err != nil {
		if event.Kind = audit.KindFailedLogin; !users.HasUser(name) {
			event.User = audit.UnknownUser
		}
	}
	if c.server.options.Audit.RecordEvent(event); err != nil {
		c.pipeline.reader.RunBlocking(c.server.options.Audit.WriteFailedLogins)
	}
}

// auditActionStart precedes an action whose effect would outlast a crash of this node.
func (c *connection) auditActionStart(detail string) {
	event := c.call.newAuditEvent(audit.KindAction, nil)
	event.Outcome, event.Detail, event.Aggregation = audit.OutcomeStarted, detail, audit.AggregateNone
	c.server.options.Audit.RecordEvent(event)
	c.pipeline.reader.RunBlocking(c.server.options.Audit.WritePending)
}

// newAuditedHandler records each call of handle as an action. formatDetail, unless nil, describes one that may have taken effect.
// The record of such a call is written before its reply.
func newAuditedHandler(handle handler, formatDetail func(arguments [][]byte, reply []byte) string) handler {
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		reply, err := handle(c, arguments)
		event := c.call.newAuditEvent(audit.KindAction, err)
		switch {
		case err == nil || event.Outcome == "UNKNOWN" || errors.Is(err, net.ErrClosed):
			if event.Aggregation = audit.AggregateNone; formatDetail != nil {
				event.Detail = formatDetail(arguments, reply)
			} else if c.getRole() < config.RoleAdmin { // SCRIPT FLUSH takes no round trip, so a writer's loop would flood the log.
				event.Aggregation = audit.AggregateAll
			}
			c.server.options.Audit.RecordEvent(event)
			c.pipeline.reader.RunBlocking(c.server.options.Audit.WritePending)
			return reply, err
		case event.Outcome == "NOPERM" && c.transaction.isOpen: // The error becomes an element of the reply to EXEC.
			event.Kind = audit.KindRefusal
		case event.Outcome == "NOPERM": // recordReply records it.
			return reply, err
		}
		c.server.options.Audit.RecordEvent(event)
		return reply, err
	}
}
