package server

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security"
)

// This file applies a user's key patterns to the replies and pushes that name keys.

// permissionCache compiles the key patterns of an account once for each change of its permissions.
type permissionCache struct {
	source   *security.Permissions
	compiled *command.KeyPermissions
}

// loadPermissions returns the role and the key permissions of one version of the account.
func (p *permissionCache) loadPermissions(account *security.Account) (config.Role, *command.KeyPermissions) {
	if current := account.GetPermissions(); current != p.source {
		p.source, p.compiled = current, command.NewKeyPermissions(account.Name, current.KeyPatterns)
	}
	return p.source.Role, p.compiled
}

// refreshPermissions precedes each command. It updates c.permissions, and returns the role that belongs to them.
func (c *connection) refreshPermissions() config.Role {
	if c.identity.account == nil {
		return c.getRole()
	}
	previous := c.permissions.compiled
	role, current := c.permissions.loadPermissions(c.identity.account)
	if current != previous {
		c.transaction.needsKeyCheck = true
	}
	return role
}

func (c *connection) getCompileOptions() command.Options {
	options := c.server.compileOptions
	options.Permissions = c.permissions.compiled
	return options
}

// mayChangeSharedState reports whether the user may run a command that affects the users of any key.
func (c *connection) mayChangeSharedState() bool {
	return c.refreshPermissions() >= config.RoleReadWrite && c.permissions.compiled == nil
}

func (c *connection) mayReadAllKeys() bool {
	return c.refreshPermissions() >= config.RoleReadOnly && c.permissions.compiled == nil
}

// submitKeyListing submits a KindPartitionRead of a user with key patterns.
func (c *connection) submitKeyListing(operation command.Operation) {
	permissions := c.permissions.compiled
	c.submitFanOut([]command.Operation{operation}, func(replies [][]byte) []byte { return filterListedKeys(replies[0], permissions) })
}

// filterListedKeys removes the refused keys from the last array of reply, which is that of KEYS or SCAN. Any other has no array.
func filterListedKeys(reply []byte, permissions *command.KeyPermissions) []byte {
	var permitted []byte
	arrayOffset, permittedCount := -1, 0
	for rest := reply; len(rest) > 0; {
		token, next, err := resp.CutToken(rest)
		switch {
		case err != nil:
			return resp.AppendError(nil, "ERR "+err.Error())
		case token.Type == resp.TypeArray:
			arrayOffset, permitted, permittedCount = len(reply)-len(rest), permitted[:0], 0
		case token.Type == resp.TypeBulk && permissions.PermitsKey(token.Text):
			permitted, permittedCount = append(permitted, rest[:len(rest)-len(next)]...), permittedCount+1
		}
		rest = next
	}
	if arrayOffset < 0 {
		return reply
	}
	return append(resp.AppendArrayHeader(bytes.Clone(reply[:arrayOffset]), permittedCount), permitted...)
}

// permitsPush returns false for a message or pmessage on a refused channel, or about a refused key.
func permitsPush(permissions *command.KeyPermissions, array []byte) bool {
	if permissions == nil {
		return true
	}
	var channel, message resp.Token
	for len(array) > 0 {
		token, rest, err := resp.CutToken(array)
		if err != nil {
			return false
		}
		channel, message, array = message, token, rest
	}
	isAcknowledgement := message.Type == resp.TypeInteger
	return isAcknowledgement || permissions.PermitsMessage(channel.Text, message.Text)
}
