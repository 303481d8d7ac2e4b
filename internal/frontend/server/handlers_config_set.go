package server

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/slowlog"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

const (
	slowLogThresholdParameter = "slowlog-log-slower-than"
	slowLogCapacityParameter  = "slowlog-max-len"
)

// valueParser checks the value of a parameter, and returns the function that sets it.
type valueParser func(c *connection, value []byte) (applyValue func() error, err error)

type settableParameter struct {
	name       string
	minRole    config.Role
	parseValue valueParser
}

// settableParameters are applied in this order. Only the first can fail, so an error leaves the others unchanged.
var settableParameters = []settableParameter{
	{notificationParameter, config.RoleReadWrite, (*connection).parseNotificationFlags},
	{slowLogThresholdParameter, config.RoleAdmin, newSlowLogParser(-1, math.MaxInt64, (*slowlog.Log).SetThreshold)},
	{slowLogCapacityParameter, config.RoleAdmin, newSlowLogParser(0, slowlog.MaxCapacity, (*slowlog.Log).SetCapacity)},
}

func (c *connection) parseNotificationFlags(value []byte) (func() error, error) {
	flags, err := pubsub.ParseFlags(string(value))
	return func() error { return c.storeNotificationFlags(flags) }, err
}

func newSlowLogParser(minimum, maximum int64, setValue func(*slowlog.Log, int64)) valueParser {
	return func(c *connection, value []byte) (func() error, error) {
		number, isInteger := integer.ParseCanonical(value)
		if !isInteger {
			return nil, errors.New("argument couldn't be parsed into an integer")
		} else if number < minimum || number > maximum {
			return nil, fmt.Errorf("argument must be between %d and %d inclusive", minimum, maximum)
		}
		return func() error {
			setValue(c.server.slowLog, number)
			return nil
		}, nil
	}
}

func (c *connection) handleConfigSet(arguments [][]byte) (_ []byte, err error) {
	if !c.mayChangeSharedState() {
		return nil, c.newPermissionError("config|set")
	}
	if len(arguments)%2 != 0 {
		return nil, errSyntax
	}
	updates := make([]func() error, len(settableParameters))
	for pair := range slices.Chunk(arguments[2:], 2) {
		index := slices.IndexFunc(settableParameters, func(parameter settableParameter) bool { return isKeyword(pair[0], parameter.name) })
		switch {
		case index < 0:
			return nil, fmt.Errorf("ERR Unknown option or number of arguments for CONFIG SET - '%.128s'", pair[0])
		case c.getRole() < settableParameters[index].minRole:
			return nil, c.newPermissionError("config|set")
		case updates[index] != nil:
			return nil, newConfigSetError(string(pair[0]), errors.New("duplicate parameter"))
		}
		if updates[index], err = settableParameters[index].parseValue(c, pair[1]); err != nil {
			return nil, newConfigSetError(settableParameters[index].name, err)
		}
	}
	err = c.auditActionStart(formatParameters(arguments, nil))
	for _, applyValue := range updates {
		if applyValue != nil && err == nil {
			err = applyValue()
		}
	}
	return replyOK, err
}

func newConfigSetError(parameterName string, cause error) error {
	return fmt.Errorf("ERR CONFIG SET failed (possibly related to argument '%s') - %w", parameterName, cause)
}

// formatParameters describes a CONFIG SET or CLIENT KILL whose arguments are valid.
func formatParameters(arguments [][]byte, _ []byte) string {
	return string(bytes.Join(arguments[2:], []byte(" ")))
}
