package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/frontend/commandstats"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// clientActivity is the part of a reader's state that CLIENT LIST shows.
type clientActivity struct {
	lastCommand                 *commandstats.Command
	lastCommandTime             time.Time
	commandCount, receivedBytes uint64
	queuedCount, watchedCount   int32
	subscriptionCounts          [pubsub.KindCount]int32
	isInTransaction, isBlocked  bool
}

// publishActivity makes the reader's state visible to other connections.
func (c *connection) publishActivity(isBlocked bool) {
	c.server.commandCount.Add(c.unpublishedCommandCount)
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	c.activity = clientActivity{
		lastCommand: c.call.statistics, lastCommandTime: c.arrivals.arrivalTime, commandCount: c.activity.commandCount + c.unpublishedCommandCount, receivedBytes: c.receivedBytes,
		queuedCount: int32(c.transaction.commandCount), watchedCount: int32(len(c.transaction.watchedKeys)), isInTransaction: c.transaction.isOpen, isBlocked: isBlocked,
	}
	if c.unpublishedCommandCount = 0; c.subscriber != nil {
		for kind := range c.activity.subscriptionCounts {
			c.activity.subscriptionCounts[kind] = int32(c.subscriber.CountSubscriptions(pubsub.Kind(kind)))
		}
	}
}

func (c *connection) handleClientInfo([][]byte) ([]byte, error) {
	c.publishActivity(false)
	return c.identity.protocol.AppendVerbatim(nil, c.formatDescription()), nil
}

// handleClientList lists only the connections of c's own account, unless that is an admin.
func (c *connection) handleClientList(arguments [][]byte) (reply []byte, err error) {
	role, account := c.getRole(), c.identity.account
	if role < config.RoleReadOnly {
		return nil, c.newPermissionError(c.call.statistics.Name)
	}
	isVisible := func(client *connection) bool {
		declared, _ := client.getPublishedState()
		return role == config.RoleAdmin || declared.account == account
	}
	isListed := func(*connection) bool { return true }
	switch {
	case len(arguments) == 4 && isKeyword(arguments[2], "type"):
		isListed, err = parseTypeFilter(arguments[3])
	case len(arguments) > 3 && isKeyword(arguments[2], "id"):
		isListed, err = parseIDsFilter(arguments[3:])
	case len(arguments) > 2:
		err = errSyntax
	}
	if err != nil {
		return nil, err
	}
	c.publishActivity(false)
	c.pipeline.reader.RunBlocking(func() { // Thousands of lines would delay the other fibers.
		clients := c.server.selectConnections(isListed, isVisible)
		slices.SortFunc(clients, func(left, right *connection) int { return cmp.Compare(left.routing.Session, right.routing.Session) })
		var text strings.Builder
		for _, client := range clients {
			text.WriteString(client.formatDescription())
		}
		reply = c.identity.protocol.AppendVerbatim(nil, text.String())
	})
	return reply, nil
}

// clientFilter reports whether it selects client. Any goroutine may call it.
type clientFilter = func(client *connection) bool

// selectConnections returns the connections that match all filters.
func (s *Server) selectConnections(filters ...clientFilter) []*connection {
	return slices.DeleteFunc(s.listConnections(), func(client *connection) bool {
		return slices.ContainsFunc(filters, func(isMatch clientFilter) bool { return !isMatch(client) })
	})
}

func parseIDsFilter(texts [][]byte) (clientFilter, error) {
	ids := map[int64]bool{}
	for _, text := range texts {
		id, isInteger := integer.ParseCanonical(text)
		if !isInteger {
			return nil, errors.New("ERR Invalid client ID")
		}
		ids[id] = true
	}
	return func(client *connection) bool { return ids[int64(client.routing.Session)] }, nil
}

func parseTypeFilter(name []byte) (clientFilter, error) {
	switch isPubSub := isKeyword(name, "pubsub"); {
	case isPubSub, isKeyword(name, "normal"):
		return func(client *connection) bool { return client.isSubscribed.Load() == isPubSub }, nil
	case isKeyword(name, "master"), isKeyword(name, "replica"), isKeyword(name, "slave"):
		return func(*connection) bool { return false }, nil
	}
	return nil, fmt.Errorf("ERR Unknown client type '%.128s'", name)
}

// getPublishedState may be called by any goroutine.
func (c *connection) getPublishedState() (identity, clientActivity) {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	return c.identity, c.activity
}

// formatDescription returns the connection's line in CLIENT LIST. Any goroutine may call it. It has only fields of Redis,
// since go-redis rejects any other.
func (c *connection) formatDescription() string {
	declared, activity := c.getPublishedState()
	age, flags, commandName := time.Since(c.startTime), "", "NULL"
	if c.isSubscribed.Load() {
		flags += "P"
	}
	if activity.isInTransaction {
		flags += "x"
	} else {
		activity.queuedCount = -1
	}
	if activity.isBlocked {
		flags += "b"
	}
	if activity.lastCommand != nil {
		commandName = activity.lastCommand.Name
	}
	c.pipeline.mutex.Lock()
	inFlightCount, outputBytes := c.pipeline.inFlightCount, int64(c.pipeline.bufferedBytes)
	c.pipeline.mutex.Unlock()
	inputBytes, counts := c.inputMemory.heldBytes.Load(), activity.subscriptionCounts
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=%s db=0 sub=%d psub=%d ssub=%d multi=%d watch=%d "+
		"qbuf=%d qbuf-free=0 argv-mem=0 obl=0 oll=%d omem=%d tot-mem=%d cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s tot-net-in=%d tot-net-out=%d tot-cmds=%d\n",
		c.routing.Session, c.remoteAddress, c.localAddress, declared.name, age/time.Second, min(age, time.Since(activity.lastCommandTime))/time.Second, cmp.Or(flags, "N"),
		counts[pubsub.KindChannel], counts[pubsub.KindPattern], counts[pubsub.KindShardChannel], activity.queuedCount, activity.watchedCount,
		inputBytes, inFlightCount, outputBytes, inputBytes+outputBytes, commandName, declared.getUserName(), declared.protocol, declared.libraryName, declared.libraryVersion,
		activity.receivedBytes, c.sentBytes.Load(), activity.commandCount)
}
