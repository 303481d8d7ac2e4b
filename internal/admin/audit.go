package admin

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/network/security"
)

// newAuditEvent describes request. Its User is the one that the request names, whatever its password.
func (h *Handler) newAuditEvent(kind audit.Kind, request *http.Request, outcome string) audit.Event {
	event := audit.Event{Kind: kind, Address: request.RemoteAddr, Action: request.Pattern, Outcome: outcome}
	if name, _, hasLogin := request.BasicAuth(); hasLogin && h.Users != nil {
		if event.User = name; !h.Users.HasUser(name) {
			event.User = audit.UnknownUser
		}
	}
	return event
}

// auditAccess records err, the result of authorizeRequest.
func (h *Handler) auditAccess(request *http.Request, access Access, err error) {
	switch {
	case errors.Is(err, security.ErrWrongPassword), errors.Is(err, security.ErrTooManyLogins):
		h.Audit.RecordEvent(h.newAuditEvent(audit.KindFailedLogin, request, strconv.Itoa(getErrorStatus(err))))
	case err != nil:
		h.Audit.RecordEvent(h.newAuditEvent(audit.KindRefusal, request, strconv.Itoa(getErrorStatus(err))))
	case access != AccessPublic && h.Users != nil:
		event := h.newAuditEvent(audit.KindLogin, request, audit.OutcomeOK)
		event.Action = "http" // Each request logs in, so all routes share one group.
		h.Audit.RecordEvent(event)
	}
}

// auditActions returns the handler of route. With AccessAdmin, that records each request before it runs, and its result.
func (h *Handler) auditActions(route Route) http.Handler {
	if route.Access != AccessAdmin {
		return route.Handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		event := h.newAuditEvent(audit.KindAction, request, "started")
		h.Audit.RecordEvent(event)
		h.Audit.WritePending()
		response := &auditedResponse{ResponseWriter: writer}
		route.Handler.ServeHTTP(response, request)
		event.Detail, event.Outcome = response.detail, cmp.Or(response.errorStatus, audit.OutcomeOK)
		h.Audit.RecordEvent(event)
	})
}

// auditedResponse collects the fields of an action's record.
type auditedResponse struct {
	http.ResponseWriter
	detail, errorStatus string
}

// Unwrap serves http.ResponseController.
func (r *auditedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *auditedResponse) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		r.errorStatus = strconv.Itoa(status)
	}
	r.ResponseWriter.WriteHeader(status)
}

// setAuditDetail adds the parameters in body to the record of an action. It lists types that hold no key or value.
func setAuditDetail(writer http.ResponseWriter, body any) {
	response, isAudited := writer.(*auditedResponse)
	if !isAudited {
		return
	}
	switch body := body.(type) {
	case schemeRequest:
		response.detail = body.Name
	case RebalanceRequest:
		response.detail = fmt.Sprint("partitions ", body.Partitions)
	case ReconfigurationRequest:
		response.detail = fmt.Sprintf("%d nodes, dry_run %t, trust_disks %t", len(body.Target.Nodes), body.IsDryRun, body.AreDisksTrusted)
	}
}
