// Package connection has the commands that the server answers. Those with a parser may also be queued in a transaction.
package connection

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// Family registers the commands.
var Family = registry.Family{
	Commands: []*registry.Spec{
		{Name: "hello", Class: registry.ClassConnection, Arity: -1, Flags: strings.Fields("noscript loading stale fast no_auth allow_busy")},
		{Name: "auth", Class: registry.ClassConnection, Arity: -2, Flags: strings.Fields("noscript loading stale fast no_auth allow_busy")},
		{Name: "quit", Class: registry.ClassConnection, Arity: -1, Flags: strings.Fields("noscript loading stale fast no_auth allow_busy")},
		{Name: "reset", Class: registry.ClassConnection, Arity: 1, Flags: strings.Fields("noscript loading stale fast no_auth allow_busy")},
		{Name: "ping", Class: registry.ClassConnection, Arity: -1, Flags: strings.Fields("fast"), Parse: parseEcho},
		{Name: "echo", Class: registry.ClassConnection, Arity: 2, Flags: strings.Fields("loading stale fast"), Parse: parseEcho},
		{Name: "select", Class: registry.ClassConnection, Arity: 2, Flags: strings.Fields("loading stale fast"), Parse: parseSelect},
		{Name: "time", Class: registry.ClassConnection, Arity: 1, Flags: strings.Fields("loading stale fast"), Parse: parseTime},
		{Name: "role", Class: registry.ClassConnection, Arity: 1, Flags: strings.Fields("noscript loading stale fast"), Parse: parseRole},
		{Name: "wait", Class: registry.ClassConnection, Arity: 3, Flags: strings.Fields("blocking"), Parse: parseWait},
		{Name: "client", Class: registry.ClassConnection, Arity: -2},
		{Name: "command", Class: registry.ClassConnection, Arity: -1, Flags: strings.Fields("loading stale")},
		{Name: "info", Class: registry.ClassConnection, Arity: -1, Flags: strings.Fields("loading stale")},
		{Name: "config", Class: registry.ClassConnection, Arity: -2},
		{Name: "slowlog", Class: registry.ClassConnection, Arity: -2},
		{Name: "cluster", Class: registry.ClassConnection, Arity: -2},
		{Name: "readonly", Class: registry.ClassConnection, Arity: 1, Flags: strings.Fields("loading stale fast")},
		{Name: "readwrite", Class: registry.ClassConnection, Arity: 1, Flags: strings.Fields("loading stale fast")},
	},
}

// parseEcho parses PING and ECHO inside a transaction.
func parseEcho(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	switch len(arguments) {
	case 1:
		return registry.NewLiteral([]byte("+PONG\r\n")), nil
	case 2:
		var writer registry.Reply
		writer.WriteBulk(arguments[1])
		return registry.NewLiteral(writer.Buffer), nil
	}
	return registry.Instruction{}, registry.NewArityError(spec.Name)
}

// CheckDatabaseIndex returns the error of SELECT for any index but 0.
func CheckDatabaseIndex(text []byte) error {
	switch index, isInteger := integer.ParseCanonical(text); {
	case !isInteger:
		return registry.ErrNotInteger
	case index < math.MinInt32 || index > math.MaxInt32:
		return fmt.Errorf("ERR value is out of range, value must between %d and %d", math.MinInt32, math.MaxInt32) // the text of Redis
	case index != 0:
		return errors.New("ERR DB index is out of range")
	}
	return nil
}

// parseSelect parses SELECT inside a transaction. Its error discards the transaction, whose writes were meant for another database.
func parseSelect(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	if err := CheckDatabaseIndex(arguments[1]); err != nil {
		return registry.Instruction{}, registry.Refuse(err)
	}
	return registry.NewLiteral([]byte(resp.OK)), nil
}
