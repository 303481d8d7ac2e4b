package server

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/config"
	connectioncommands "github.com/vurelia/onetrip/internal/command/connection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// redisVersion is the release whose behavior the commands follow. Clients select features by it.
const redisVersion = "8.8.0"

// handler answers a command of registry.ClassConnection, whose arity has been checked.
type handler func(c *connection, arguments [][]byte) (reply []byte, err error)

var connectionHandlers = map[string]handler{
	"auth":      (*connection).handleAuth,
	"client":    newSubcommandHandler("client", clientSubcommands),
	"cluster":   newSubcommandHandler("cluster", clusterSubcommands),
	"command":   (*connection).handleCommand,
	"config":    newSubcommandHandler("config", configSubcommands),
	"echo":      (*connection).handlePing,
	"hello":     (*connection).handleHello,
	"info":      (*connection).handleInfo,
	"ping":      (*connection).handlePing,
	"quit":      (*connection).handleQuit,
	"readonly":  (*connection).handleNoOperation,
	"readwrite": (*connection).handleNoOperation,
	"reset":     (*connection).handleReset,
	"role":      (*connection).handleRole,
	"script":    handleScript,
	"select":    (*connection).handleSelect,
	"slowlog":   newSubcommandHandler("slowlog", slowLogSubcommands),
	"time":      (*connection).handleTime,
	"wait":      (*connection).handleWait,

	"pubsub":       newSubcommandHandler("pubsub", pubSubSubcommands),
	"subscribe":    newSubscribeHandler(pubsub.KindChannel),
	"psubscribe":   newSubscribeHandler(pubsub.KindPattern),
	"ssubscribe":   newSubscribeHandler(pubsub.KindShardChannel),
	"unsubscribe":  newUnsubscribeHandler(pubsub.KindChannel),
	"punsubscribe": newUnsubscribeHandler(pubsub.KindPattern),
	"sunsubscribe": newUnsubscribeHandler(pubsub.KindShardChannel),
}

var errSyntax = errors.New("ERR syntax error")

var replyPong = []byte("+PONG\r\n")

// subcommand is the second word of a command. arity is as in registry.Spec.
type subcommand struct {
	arity  int
	handle handler
}

func newSubcommandHandler(name string, subcommands map[string]subcommand) handler {
	help := subcommand{2, func(*connection, [][]byte) ([]byte, error) {
		return resp.AppendRequest(nil, slices.Sorted(maps.Keys(subcommands))...), nil
	}}
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		subcommandName := strings.ToLower(string(arguments[1]))
		found, isKnown := subcommands[subcommandName]
		if subcommandName == "help" {
			found = help
		} else if !isKnown || !isKeyword(arguments[1], subcommandName) {
			return nil, fmt.Errorf("ERR unknown subcommand '%.128s'. Try %s HELP.", //nolint:revive,staticcheck // the text of Redis
				arguments[1], strings.ToUpper(name))
		}
		if !registry.MatchArity(found.arity, len(arguments)) {
			return nil, registry.NewArityError(name + "|" + subcommandName)
		}
		return found.handle(c, arguments)
	}
}

// newAdminHandler restricts handle to config.RoleAdmin.
func newAdminHandler(handle handler) handler {
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		if c.getRole() < config.RoleAdmin {
			return nil, c.newPermissionError(c.call.statistics.Name)
		}
		return handle(c, arguments)
	}
}

// isKeyword ignores only the case of ASCII letters. The other characters that fold to those are longer.
func isKeyword(argument []byte, keyword string) bool {
	return len(argument) == len(keyword) && strings.EqualFold(string(argument), keyword)
}

// appendField appends one pair of a map whose value is a string.
func appendField(reply []byte, name, value string) []byte {
	return resp.AppendBulk(resp.AppendBulk(reply, name), value)
}

func (c *connection) handleNoOperation([][]byte) ([]byte, error) { return replyOK, nil }

func (c *connection) handlePing(arguments [][]byte) ([]byte, error) {
	switch len(arguments) {
	case 1:
		return replyPong, nil
	case 2:
		return resp.AppendBulk(nil, arguments[1]), nil
	default:
		return nil, registry.NewArityError("ping")
	}
}

func (c *connection) handleSelect(arguments [][]byte) ([]byte, error) {
	return replyOK, connectioncommands.CheckDatabaseIndex(arguments[1])
}

func (c *connection) handleQuit([][]byte) ([]byte, error) {
	c.isQuitting = true
	return replyOK, nil
}

func (c *connection) handleReset([][]byte) ([]byte, error) {
	c.closeSubscriber()
	c.transaction, c.unqueuedGuards = transaction{}, nil
	updated := c.identity
	updated.protocol, updated.name, updated.account = resp.RESP2, "", nil
	c.setIdentity(updated)
	return resp.AppendSimpleString(nil, "RESET"), nil
}

func (c *connection) handleHello(arguments [][]byte) ([]byte, error) {
	updated := c.identity
	if updated.hasSentHello = true; len(arguments) > 1 {
		if err := c.applyHelloArguments(&updated, arguments[1], arguments[2:]); err != nil {
			return nil, err
		}
	}
	if c.server.options.Users != nil && (updated.account == nil || updated.account.GetRole() == config.RoleNone) {
		c.quitIfLoginIsRevoked()
		return nil, errHelloLogin
	}
	c.setIdentity(updated)
	reply := updated.protocol.AppendMapHeader(nil, 7)
	reply = appendField(reply, "server", "redis")
	reply = appendField(reply, "version", redisVersion)
	reply = resp.AppendInteger(resp.AppendBulk(reply, "proto"), int64(updated.protocol))
	reply = resp.AppendInteger(resp.AppendBulk(reply, "id"), int64(c.routing.Session))
	reply = appendField(reply, "mode", "cluster")
	reply = appendField(reply, "role", "master")
	return resp.AppendArrayHeader(resp.AppendBulk(reply, "modules"), 0), nil
}

func (c *connection) applyHelloArguments(updated *identity, versionText []byte, options [][]byte) (err error) {
	version, isInteger := integer.ParseCanonical(versionText)
	if !isInteger {
		return errors.New("ERR Protocol version is not an integer or out of range")
	}
	if version != int64(resp.RESP2) && version != int64(resp.RESP3) {
		return errors.New("NOPROTO unsupported protocol version")
	}
	updated.protocol = resp.Protocol(version)
	var credentials [][]byte
	for len(options) > 0 && err == nil {
		switch {
		case isKeyword(options[0], "auth") && len(options) >= 3:
			credentials, options = options[1:3], options[3:]
		case isKeyword(options[0], "setname") && len(options) >= 2:
			updated.name, err = parseAttribute("Client names", options[1])
			options = options[2:]
		default:
			err = fmt.Errorf("ERR Syntax error in HELLO option '%.128s'", options[0])
		}
	}
	if err == nil && credentials != nil {
		updated.account, err = c.authenticateUser(string(credentials[0]), security.Password(credentials[1]))
	}
	return err
}
