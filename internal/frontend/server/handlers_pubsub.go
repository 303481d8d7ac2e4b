package server

import (
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// This file has the replies that describe subscriptions. As in Redis Cluster, they cover only this node.

var pubSubSubcommands = map[string]subcommand{
	"channels":      {-2, newChannelListHandler(pubsub.KindChannel)},
	"shardchannels": {-2, newChannelListHandler(pubsub.KindShardChannel)},
	"numsub":        {-2, newSubscriberCountHandler(pubsub.KindChannel)},
	"shardnumsub":   {-2, newSubscriberCountHandler(pubsub.KindShardChannel)},
	"numpat":        {2, (*connection).handlePatternCount},
}

func newChannelListHandler(kind pubsub.Kind) handler {
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		switch {
		case len(arguments) > 3:
			return nil, fmt.Errorf("ERR unknown subcommand or wrong number of arguments for '%s'. Try PUBSUB HELP.", arguments[1]) //nolint:revive,staticcheck // the text of Redis
		case len(arguments) == 3 && len(arguments[2]) > command.MaxChannelBytes:
			return nil, command.ErrChannelTooLarge
		}
		var names []string
		c.pipeline.reader.RunBlocking(func() {
			names = slices.DeleteFunc(c.server.options.PubSub.ListTopics(kind), func(name string) bool {
				return c.permissions.compiled.CheckChannel([]byte(name)) != nil || len(arguments) == 3 && !registry.MatchPattern(arguments[2], []byte(name))
			})
			slices.Sort(names)
		})
		return resp.AppendRequest(nil, names...), nil
	}
}

func newSubscriberCountHandler(kind pubsub.Kind) handler {
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		reply := resp.AppendArrayHeader(nil, 2*len(arguments[2:]))
		for _, name := range arguments[2:] {
			if err := c.permissions.compiled.CheckChannel(name); err != nil {
				return nil, err
			}
			reply = resp.AppendInteger(resp.AppendBulk(reply, name), int64(c.server.options.PubSub.CountSubscribers(kind, name)))
		}
		return reply, nil
	}
}

func (c *connection) handlePatternCount([][]byte) ([]byte, error) {
	return resp.AppendInteger(nil, int64(c.server.options.PubSub.GetStatistics().TopicCounts[pubsub.KindPattern])), nil
}

// receiverCounts maps the index of each PUBLISH in a transaction, or 0 outside one, to its receivers. It omits zeros.
type receiverCounts map[int]int

// countReceivers adds the next command to the receiverCounts, if it publishes.
func (c *connection) countReceivers(spec *registry.Spec, arguments [][]byte) {
	if spec.Traits&registry.TraitPublishes == 0 || len(arguments[1]) > command.MaxChannelBytes {
		return
	}
	t, kind := &c.transaction, pubsub.KindChannel
	if spec.Name == "spublish" {
		kind = pubsub.KindShardChannel
	}
	if count := c.server.options.PubSub.CountReceivers(kind, arguments[1]); count > 0 {
		if t.receiverCounts == nil {
			t.receiverCounts = receiverCounts{}
		}
		t.receiverCounts[t.commandCount] = count
	}
}

// submitPublication is submitCommand for a PUBLISH or SPUBLISH outside a transaction.
func (c *connection) submitPublication(spec *registry.Spec, arguments [][]byte) error {
	c.countReceivers(spec, arguments)
	defer func() { c.transaction.receiverCounts = nil }()
	return c.submitCommand(spec, arguments)
}

// replaceCounts returns a copy of reply with the counts in place of the zeros that a replica gives.
func (counts receiverCounts) replaceCounts(reply []byte) (replaced []byte) {
	commandIndex, nestedCount := 0, 0
	for len(reply) > 0 {
		token, rest, err := resp.CutToken(reply)
		if err != nil {
			break
		}
		encoded := reply[:len(reply)-len(rest)]
		switch {
		case replaced == nil && token.Type == resp.TypeArray:
		case nestedCount > 0:
			nestedCount += token.ElementCount - 1
		default:
			if count := counts[commandIndex]; count > 0 && token.Type == resp.TypeInteger {
				encoded = resp.AppendInteger(nil, int64(count))
			}
			commandIndex, nestedCount = commandIndex+1, token.ElementCount
		}
		replaced, reply = append(replaced, encoded...), rest
	}
	return append(replaced, reply...)
}
