package server

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security"
)

// maxLoginBytes bounds the input of a connection before its login, and so its memory.
const maxLoginBytes = 4096

//nolint:revive,staticcheck // the texts of Redis
var (
	errLoginRequired = errors.New("NOAUTH Authentication required.")
	errHelloLogin    = errors.New("NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> " +
		"AUTH <user> <pass> option can be used to authenticate the client and select the RESP protocol version at the same time")
	errWrongPassword = errors.New("WRONGPASS invalid username-password pair or user is disabled.")
	errNoPassword    = errors.New("ERR AUTH <password> called without any password configured for the default user. " +
		"Are you sure your configuration is correct?")
	errLoginSize = resp.ProtocolError(fmt.Sprintf("unauthenticated input exceeds the limit of %d bytes; send AUTH first", maxLoginBytes))
)

// monitorCommands are the commands of config.RoleMonitor. None returns a key or a value.
var monitorCommands = strings.Fields("auth client cluster command config dbsize echo hello info ping quit readonly readwrite reset role select time")

func (c *connection) getRole() config.Role {
	switch {
	case c.server.options.Users == nil:
		return config.RoleAdmin
	case c.identity.account == nil:
		return config.RoleNone
	default:
		return c.identity.account.GetRole()
	}
}

func (i *identity) getUserName() string {
	if i.account == nil {
		return security.DefaultUserName
	}
	return i.account.Name
}

// authorizeCommand returns an error unless the connection's user may run or queue the command. ONCE and
// TOKEN are writes themselves, so no wrapper hides one.
func (c *connection) authorizeCommand(spec *registry.Spec, arguments [][]byte) error {
	if err := c.authorizeRole(c.refreshPermissions(), spec); err != nil || c.permissions.compiled == nil {
		return err
	}
	return c.permissions.compiled.CheckCommand(spec, arguments)
}

func (c *connection) authorizeRole(role config.Role, spec *registry.Spec) error {
	switch {
	case role >= config.RoleReadWrite:
		return nil
	case role == config.RoleNone && !slices.Contains(spec.Flags, "no_auth"):
		c.quitIfLoginIsRevoked()
		return errLoginRequired
	case spec.IsWrite(), role == config.RoleMonitor && !slices.Contains(monitorCommands, spec.Name):
		return c.newPermissionError(spec.Name)
	case spec.Name == "exec":
		// A reload may have lowered the role since the commands were queued.
		return c.authorizeTransaction(c.transaction.commands.ListSpecs())
	}
	return nil
}

// authorizeTransaction returns an error if specs has a write that the connection's user may not run.
func (c *connection) authorizeTransaction(specs []*registry.Spec) error {
	if c.getRole() < config.RoleReadWrite {
		if index := slices.IndexFunc(specs, (*registry.Spec).IsWrite); index >= 0 {
			return c.newPermissionError(specs[index].Name)
		}
	}
	return nil
}

// quitIfLoginIsRevoked makes a client without a role reconnect if it had logged in, since libraries log in only then.
func (c *connection) quitIfLoginIsRevoked() { c.isQuitting = c.identity.account != nil }

func (c *connection) newPermissionError(commandName string) error {
	return fmt.Errorf("NOPERM User %s has no permissions to run the '%s' command", c.identity.getUserName(), commandName)
}

func (c *connection) handleAuth(arguments [][]byte) (reply []byte, err error) {
	name := security.DefaultUserName
	switch {
	case len(arguments) > 3:
		return nil, errSyntax
	case len(arguments) == 3:
		name = string(arguments[1])
	case c.server.options.Users == nil:
		return nil, errNoPassword
	}
	updated := c.identity
	if updated.account, err = c.authenticateUser(name, security.Password(arguments[len(arguments)-1])); err == nil {
		c.setIdentity(updated)
	}
	return replyOK, err
}

// authenticateUser suspends only this connection. Without users it accepts "default" with any password,
// as Redis does, and returns no account.
func (c *connection) authenticateUser(name string, password security.Password) (account *security.Account, err error) {
	defer func() { c.auditLogin(name, err) }()
	users := c.server.options.Users
	if users == nil {
		if name != security.DefaultUserName {
			return nil, errWrongPassword
		}
		return nil, nil
	}
	if account = users.FindVerified(name, password); account == nil {
		c.pipeline.reader.RunBlocking(func() { account, err = users.Authenticate(name, password) })
		// Each failure takes time, so the logins that are already buffered could outlast the deadline, or delay a drain.
		hasTimedOut := !c.loginDeadline.IsZero() && time.Until(c.loginDeadline) <= 0
		c.isQuitting = err != nil && c.getRole() == config.RoleNone && (hasTimedOut || c.server.isDraining.Load())
	}
	switch {
	case errors.Is(err, security.ErrWrongPassword):
		return nil, errWrongPassword
	case err != nil:
		return nil, fmt.Errorf("OVERLOADED %w", err)
	}
	return account, nil
}
