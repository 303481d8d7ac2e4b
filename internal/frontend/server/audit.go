package server

import (
	"bytes"
	"errors"
	"fmt"
	"net"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/frontend/commandstats"
	"github.com/vurelia/onetrip/internal/frontend/resp"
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

// auditActionStart precedes the effect of an action, which must not run after an error.
func (c *connection) auditActionStart(detail string) error {
	event := c.call.newAuditEvent(audit.KindAction, nil)
	event.Outcome, event.Detail = audit.OutcomeStarted, detail
	if err := c.writeActionEvent(event); err != nil {
		return fmt.Errorf("OVERLOADED %w%s", err, resp.RefusalSuffix)
	}
	return nil
}

// writeActionEvent suspends only this connection.
func (c *connection) writeActionEvent(event audit.Event) (err error) {
	// SCRIPT FLUSH has no detail and takes no round trip, so a writer's loop would flood the log.
	if event.Detail != "" || c.getRole() >= config.RoleAdmin {
		event.Aggregation = audit.AggregateNone
	}
	c.pipeline.reader.RunBlocking(func() { err = c.server.options.Audit.WriteEvent(event) })
	return err
}

// newAuditedHandler records each call of handle as an action. formatDetail, unless nil, describes one that may have taken effect.
// handle must call auditActionStart.
func newAuditedHandler(handle handler, formatDetail func(arguments [][]byte, reply []byte) string) handler {
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		reply, err := handle(c, arguments)
		event := c.call.newAuditEvent(audit.KindAction, err)
		switch {
		case err == nil || event.Outcome == "UNKNOWN" || errors.Is(err, net.ErrClosed):
			if formatDetail != nil {
				event.Detail = formatDetail(arguments, reply)
			}
			_ = c.writeActionEvent(event) // The result stays pending, and the output has the start.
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
