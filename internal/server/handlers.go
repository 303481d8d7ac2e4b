package server

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/resp"
	"github.com/vurelia/onetrip/internal/security"
)

// redisVersion is the release whose behavior the commands follow. Clients select features by it.
const redisVersion = "8.8.0"

// handler answers a command of command.ClassConnection, whose arity has been checked.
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
	"select":    (*connection).handleSelect,
}

var errSyntax = errors.New("ERR syntax error")

var replyPong = []byte("+PONG\r\n")

// subcommand is the second word of a command. arity is as in command.Spec.
type subcommand struct {
	arity  int
	handle handler
}

func newSubcommandHandler(name string, subcommands map[string]subcommand) handler {
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		subcommandName := strings.ToLower(string(arguments[1]))
		if subcommandName == "help" {
			return resp.AppendRequest(nil, slices.Sorted(maps.Keys(subcommands))...), nil
		}
		found, isKnown := subcommands[subcommandName]
		if !isKnown {
			return nil, fmt.Errorf("ERR unknown subcommand '%.128s'. Try %s HELP.", //nolint:revive,staticcheck // the text of Redis
				arguments[1], strings.ToUpper(name))
		}
		if count := len(arguments); count != found.arity && (found.arity > 0 || count < -found.arity) {
			return nil, command.NewArityError(name + "|" + subcommandName)
		}
		return found.handle(c, arguments)
	}
}

func isKeyword(argument []byte, keyword string) bool {
	return strings.EqualFold(string(argument), keyword)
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
		return nil, command.NewArityError("ping")
	}
}

func (c *connection) handleSelect(arguments [][]byte) ([]byte, error) {
	index, err := strconv.ParseInt(string(arguments[1]), 10, 64)
	switch {
	case err != nil:
		return nil, errors.New("ERR value is not an integer or out of range")
	case index != 0:
		return nil, errors.New("ERR DB index is out of range")
	default:
		return replyOK, nil
	}
}

func (c *connection) handleQuit([][]byte) ([]byte, error) {
	c.isQuitting = true
	return replyOK, nil
}

func (c *connection) handleReset([][]byte) ([]byte, error) {
	c.transaction, c.unqueuedGuards = transaction{}, nil
	updated := c.identity
	updated.protocol, updated.name, updated.account = resp.RESP2, "", nil
	c.setIdentity(updated)
	return resp.AppendSimpleString(nil, "RESET"), nil
}

func (c *connection) handleHello(arguments [][]byte) ([]byte, error) {
	updated := c.identity
	if len(arguments) > 1 {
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

func (c *connection) applyHelloArguments(updated *identity, versionText []byte, options [][]byte) error {
	version, err := strconv.ParseInt(string(versionText), 10, 64)
	if err != nil {
		return errors.New("ERR Protocol version is not an integer or out of range")
	}
	if version != int64(resp.RESP2) && version != int64(resp.RESP3) {
		return errors.New("NOPROTO unsupported protocol version")
	}
	updated.protocol = resp.Protocol(version)
	for len(options) > 0 && err == nil {
		switch {
		case isKeyword(options[0], "auth") && len(options) >= 3:
			updated.account, err = c.authenticateUser(string(options[1]), security.Password(options[2]))
			options = options[3:]
		case isKeyword(options[0], "setname") && len(options) >= 2:
			updated.name, err = parseAttribute("Client names", options[1])
			options = options[2:]
		default:
			err = fmt.Errorf("ERR Syntax error in HELLO option '%.128s'", options[0])
		}
	}
	return err
}
