package server

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

func (c *connection) handleClientKill(arguments [][]byte) (_ []byte, err error) {
	if len(arguments) == 3 {
		count, err := c.killClients(arguments, newAddressFilter(string(arguments[2])))
		if err == nil && count == 0 {
			err = errors.New("ERR No such client")
		}
		return replyOK, err
	}
	filters := map[string]clientFilter{"skipme": func(client *connection) bool { return client != c }}
	for pair := range slices.Chunk(arguments[2:], 2) {
		name := strings.ToLower(string(pair[0]))
		if len(pair) < 2 || !isKeyword(pair[0], name) {
			return nil, errSyntax
		}
		if filters[name], err = c.parseKillFilter(name, pair[1]); err != nil {
			return nil, err
		}
	}
	count, err := c.killClients(arguments, slices.Collect(maps.Values(filters))...)
	return resp.AppendInteger(nil, int64(count)), err
}

func newAddressFilter(address string) clientFilter {
	return func(client *connection) bool { return client.remoteAddress.String() == address }
}

// parseKillFilter returns errors with the texts of Redis.
func (c *connection) parseKillFilter(name string, value []byte) (clientFilter, error) {
	number, isInteger := integer.ParseCanonical(value)
	switch text := string(value); {
	case name == "addr":
		return newAddressFilter(text), nil
	case name == "laddr":
		return func(client *connection) bool { return client.localAddress.String() == text }, nil
	case name == "type":
		return parseTypeFilter(value)
	case name == "user":
		return c.server.parseUserFilter(text)
	case name == "id" && (!isInteger || number <= 0):
		return nil, errors.New("ERR client-id should be greater than 0")
	case name == "id":
		return parseIDsFilter([][]byte{value})
	case name == "maxage" && !isInteger:
		return nil, errors.New("ERR maxage is not an integer or out of range")
	case name == "maxage" && number <= 0:
		return nil, errors.New("ERR maxage should be greater than 0")
	case name == "maxage":
		return func(client *connection) bool { return int64(time.Since(client.startTime)/time.Second) >= number }, nil
	case name == "skipme" && (isKeyword(value, "yes") || isKeyword(value, "no")):
		return func(client *connection) bool { return client != c || isKeyword(value, "no") }, nil
	}
	return nil, errSyntax
}

// parseUserFilter also accepts a user whom a reload has removed, while that user has a connection.
func (s *Server) parseUserFilter(name string) (clientFilter, error) {
	isMatch := func(client *connection) bool {
		declared, _ := client.getPublishedState()
		return declared.getUserName() == name
	}
	if users := s.options.Users; name == security.DefaultUserName || users != nil && users.HasUser(name) || len(s.selectConnections(isMatch)) > 0 {
		return isMatch, nil
	}
	return nil, fmt.Errorf("ERR No such user '%.128s'", name)
}

// killClients closes the connections that match all filters, and returns their number. c itself first gets its replies.
func (c *connection) killClients(arguments [][]byte, filters ...clientFilter) (int, error) {
	if err := c.auditActionStart(formatParameters(arguments, nil)); err != nil {
		return 0, err
	}
	var clients []*connection
	c.pipeline.reader.RunBlocking(func() { // Thousands of system calls would delay the other fibers.
		clients = c.server.selectConnections(filters...)
		for _, client := range clients {
			if client != c {
				client.abortConnection()
				c.server.removeConnection(client)
			}
		}
	})
	c.isQuitting = slices.Contains(clients, c)
	return len(clients), nil
}

// formatKillDetail describes a successful CLIENT KILL.
func formatKillDetail(arguments [][]byte, reply []byte) string {
	count := []byte("1")
	if resp.Type(reply[0]) == resp.TypeInteger {
		count = bytes.TrimSpace(reply[1:])
	}
	return fmt.Sprintf("closed %s: %s", count, formatParameters(arguments, nil))
}
