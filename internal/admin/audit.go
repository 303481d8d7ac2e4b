package admin

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/network/security"
)

// polledPaths get one idempotent request repeatedly, until it has taken effect.
var polledPaths = []string{"/init", "/reconfigure", "/roster", RebalancePath, PinPath, "/data/init", "/data/restore-phase"}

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
		h.Audit.WriteFailedLogins()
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
		response := &auditedResponse{ResponseWriter: writer, log: h.Audit, event: h.newAuditEvent(audit.KindAction, request, audit.OutcomeStarted)}
		response.event.Aggregation = selectAggregation(route.Pattern)
		if route.hasJSONBody || recordActionStart(response, nil) {
			route.Handler.ServeHTTP(response, request)
		}
		response.event.Outcome = cmp.Or(response.errorStatus, audit.OutcomeOK)
		_ = h.Audit.WriteEvent(response.event) // The result stays pending, and the output has the start of an action that ran.
	})
}

// selectAggregation gives each request its own records, unless one command of the operator sends many to the route with this pattern.
func selectAggregation(pattern string) audit.Aggregation {
	switch method, path, _ := strings.Cut(pattern, " "); {
	case method == http.MethodGet:
		return audit.AggregateAll
	case slices.Contains(polledPaths, path):
		return audit.AggregateConsecutive
	case strings.HasPrefix(path, "/data/"):
		return audit.AggregateAll
	}
	return audit.AggregateNone
}

// auditedResponse collects the fields of an action's records.
type auditedResponse struct {
	http.ResponseWriter
	log         *audit.Log
	event       audit.Event
	errorStatus string
}

// Unwrap serves http.ResponseController.
func (r *auditedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *auditedResponse) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		r.errorStatus = strconv.Itoa(status)
	}
	r.ResponseWriter.WriteHeader(status)
}

// recordActionStart writes the first record of an action, with the parameters in body. It lists types that hold no key or value.
// If that fails, it answers the request and returns false.
func recordActionStart(writer http.ResponseWriter, body any) (mayRun bool) {
	response, isAudited := writer.(*auditedResponse)
	if !isAudited {
		return true
	}
	switch body := body.(type) {
	case schemeRequest:
		response.event.Detail = body.Name
	case RebalanceRequest:
		response.event.Detail = fmt.Sprint("partitions ", body.Partitions)
	case PinRequest: // A tag is part of a key.
		response.event.Detail = fmt.Sprintf("slot %d, partition %d, exclusive %t, unpin %t", body.GetSlot(), body.Partition, body.IsExclusive, body.IsUnpin)
	case ReconfigurationRequest:
		response.event.Detail = fmt.Sprintf("%d nodes, dry_run %t, trust_disks %t", len(body.Target.Nodes), body.IsDryRun, body.AreDisksTrusted)
	}
	err := response.log.WriteEvent(response.event)
	if err != nil {
		writeResponse(writer, nil, fmt.Errorf("%w: %w", ErrUnavailable, err))
	}
	return err == nil
}
