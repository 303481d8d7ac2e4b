package server

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security"
)

// maxAttributeBytes bounds a connection's name, library name and library version.
const maxAttributeBytes = 1024

// identity is what a client has declared about its connection.
type identity struct {
	protocol                          resp.Protocol
	name, libraryName, libraryVersion string
	// account is nil before the login, and on a server without users.
	account      *security.Account
	hasSentHello bool
}

var clientSubcommands = map[string]subcommand{
	"getname":  {2, (*connection).handleClientGetName},
	"id":       {2, (*connection).handleClientID},
	"info":     {2, (*connection).handleClientInfo},
	"kill":     {-3, newAuditedHandler(newAdminHandler((*connection).handleClientKill), formatKillDetail)},
	"list":     {-2, (*connection).handleClientList},
	"no-evict": {3, (*connection).handleClientSwitch},
	"no-touch": {3, (*connection).handleClientSwitch},
	"setinfo":  {4, (*connection).handleClientSetInfo},
	"setname":  {3, (*connection).handleClientSetName},
}

func (c *connection) setIdentity(updated identity) {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	c.identity = updated
}

// parseAttribute accepts only text that keeps the format of CLIENT LIST unambiguous.
func parseAttribute(description string, value []byte) (string, error) {
	if len(value) > maxAttributeBytes {
		return "", fmt.Errorf("ERR %s cannot exceed the limit of %d bytes", description, maxAttributeBytes)
	}
	if slices.ContainsFunc(value, func(character byte) bool { return character < '!' || character > '~' }) {
		return "", fmt.Errorf("ERR %s cannot contain spaces, newlines or special characters.", description) //nolint:revive,staticcheck // the text of Redis
	}
	return string(value), nil
}

// handleClientSwitch accepts ON or OFF for a setting that has no effect.
func (c *connection) handleClientSwitch(arguments [][]byte) ([]byte, error) {
	if !isKeyword(arguments[2], "on") && !isKeyword(arguments[2], "off") {
		return nil, errSyntax
	}
	return replyOK, nil
}

func (c *connection) handleClientID([][]byte) ([]byte, error) {
	return resp.AppendInteger(nil, int64(c.routing.Session)), nil
}

func (c *connection) handleClientGetName([][]byte) ([]byte, error) {
	if c.identity.name == "" {
		return resp.AppendNull(nil), nil
	}
	return resp.AppendBulk(nil, c.identity.name), nil
}

func (c *connection) handleClientSetName(arguments [][]byte) (reply []byte, err error) {
	updated := c.identity
	if updated.name, err = parseAttribute("Client names", arguments[2]); err == nil {
		c.setIdentity(updated)
	}
	return replyOK, err
}

func (c *connection) handleClientSetInfo(arguments [][]byte) (reply []byte, err error) {
	updated := c.identity
	switch option := arguments[2]; {
	case isKeyword(option, "lib-name"):
		updated.libraryName, err = parseAttribute(string(option), arguments[3])
	case isKeyword(option, "lib-ver"):
		updated.libraryVersion, err = parseAttribute(string(option), arguments[3])
	default:
		err = fmt.Errorf("ERR Unrecognized option '%.128s'", option)
	}
	if err == nil {
		c.setIdentity(updated)
	}
	return replyOK, err
}

// hasLibraryName reports whether CLIENT SETINFO has named the library, which may append a suffix in parentheses.
func (c *connection) hasLibraryName(name string) bool {
	return strings.HasPrefix(c.identity.libraryName, name)
}
