package server

import (
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/frontend/slowlog"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

var slowLogSubcommands = map[string]subcommand{
	"get":   {-2, newAdminHandler((*connection).handleSlowLogGet)},
	"len":   {2, newAdminHandler((*connection).handleSlowLogLength)},
	"reset": {2, newAuditedHandler(newAdminHandler((*connection).handleSlowLogReset), nil)},
}

func (c *connection) handleSlowLogGet(arguments [][]byte) ([]byte, error) {
	const defaultCount = 10
	count, isInteger := int64(defaultCount), true
	if len(arguments) > 2 {
		count, isInteger = integer.ParseCanonical(arguments[2])
	}
	switch {
	case len(arguments) > 3:
		return nil, fmt.Errorf("ERR unknown subcommand or wrong number of arguments for '%s'. Try SLOWLOG HELP.", arguments[1]) //nolint:revive,staticcheck // the text of Redis
	case !isInteger || count < -1:
		return nil, errors.New("ERR count should be greater than or equal to -1")
	case count == -1:
		count = slowlog.MaxCapacity
	}
	entries := c.server.slowLog.ListEntries(int(count))
	reply := resp.AppendArrayHeader(nil, len(entries))
	c.pipeline.reader.RunBlocking(func() { // A full log takes milliseconds.
		for index := range entries {
			reply = entries[index].AppendReply(reply)
		}
	})
	return reply, nil
}

func (c *connection) handleSlowLogLength([][]byte) ([]byte, error) {
	return resp.AppendInteger(nil, int64(c.server.slowLog.CountEntries())), nil
}

func (c *connection) handleSlowLogReset([][]byte) ([]byte, error) {
	if err := c.auditActionStart(""); err != nil {
		return nil, err
	}
	c.server.slowLog.RemoveEntries()
	return replyOK, nil
}
