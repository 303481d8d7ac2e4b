package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
)

var (
	requiredRoles = map[Access]config.Role{AccessAdmin: config.RoleAdmin, AccessReadOnly: config.RoleMonitor, AccessPublic: config.RoleNone}

	crossOriginProtection = http.NewCrossOriginProtection()
)

// authorizeRequest returns an error unless request may use a route with the given access level. The account is nil if that needs no login.
func (h *Handler) authorizeRequest(request *http.Request, access Access) (*security.Account, error) {
	if err := checkOrigin(request, access); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrForbidden, err)
	}
	if access == AccessPublic {
		return nil, nil
	}
	if host := (&url.URL{Host: request.Host}).Hostname(); h.RefusesHostNames && net.ParseIP(host) == nil && !strings.EqualFold(host, "localhost") {
		return nil, fmt.Errorf("%w: the host of the request is %q; without TLS it must be localhost or an IP address", ErrForbidden, host)
	}
	if h.Users == nil {
		return nil, nil
	}
	name, password, hasLogin := request.BasicAuth()
	if !hasLogin {
		return nil, fmt.Errorf("%w: pass --user and --password-file, or use HTTP basic authentication", ErrUnauthenticated)
	}
	account, err := h.Users.Authenticate(name, security.Password(password))
	switch {
	case errors.Is(err, security.ErrWrongPassword):
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return account, checkRole(account, request.Pattern, access)
}

func checkRole(account *security.Account, pattern string, access Access) error {
	if role := account.GetRole(); role < requiredRoles[access] {
		return fmt.Errorf("%w: user %s has the role %s; %s requires %s", ErrForbidden, account.Name, role, pattern, requiredRoles[access])
	}
	return nil
}

// authorizedResponse fails each write once account has lost the access level of the route, which ends a stream.
type authorizedResponse struct {
	http.ResponseWriter
	account *security.Account
	route   *Route
}

func (r authorizedResponse) Write(data []byte) (int, error) {
	if err := checkRole(r.account, r.route.Pattern, r.route.Access); err != nil {
		return 0, err
	}
	return r.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (r authorizedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

type keyVisibilityKey struct{}

// addKeyVisibility returns an authorized request with the context that MaySeeKeys needs.
func (h *Handler) addKeyVisibility(request *http.Request) *http.Request {
	maySeeKeys := h.Users == nil
	if name, password, hasLogin := request.BasicAuth(); hasLogin && !maySeeKeys {
		if account := h.Users.FindVerified(name, security.Password(password)); account != nil {
			permissions := account.GetPermissions()
			maySeeKeys = permissions.Role >= config.RoleReadOnly && len(permissions.KeyPatterns) == 0
		}
	}
	return request.WithContext(context.WithValue(request.Context(), keyVisibilityKey{}, maySeeKeys))
}

// MaySeeKeys reports whether the user of a request with this context may see the name of every key.
func MaySeeKeys(ctx context.Context) bool {
	maySeeKeys, _ := ctx.Value(keyVisibilityKey{}).(bool)
	return maySeeKeys
}

// checkOrigin refuses a request that a browser sends for another origin, with the login that it has
// stored. Only a GET below the admin level is allowed, so that other pages can link to the status.
func checkOrigin(request *http.Request, access Access) error {
	checked := *request
	if access == AccessAdmin {
		checked.Method = http.MethodPost
	}
	return crossOriginProtection.Check(&checked)
}
