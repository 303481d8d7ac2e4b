// Package stream has the commands on streams and their consumer groups. See journal/design/streams.md.
package stream

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Family registers the commands.
var Family = registry.Family{Commands: []*registry.Spec{
	newSpec("xadd", -5, "write denyoom fast", (*call).runAdd),
	newSpec("xlen", 2, "readonly fast", (*call).runLength),
	newSpec("xrange", -4, "readonly", newRangeCommand(collection.FromFirst)).MarkValueReply(),
	newSpec("xrevrange", -4, "readonly", newRangeCommand(collection.FromLast)).MarkValueReply(),
	newSpec("xdel", -3, "write fast", (*call).runDelete),
	newSpec("xdelex", -5, "write fast", (*call).runDeleteWithPolicy),
	newSpec("xtrim", -4, "write", (*call).runTrim),
	newSpec("xsetid", -3, "write denyoom fast", (*call).runSetID),
	newSpec("xack", -4, "write fast", (*call).runAcknowledge),
	newSpec("xackdel", -6, "write fast", (*call).runAcknowledgeAndDelete),
	newSpec("xpending", -3, "readonly", (*call).runPending).MarkValueReply(),
	requireTime(newSpec("xclaim", -6, "write fast", (*call).runClaim)).MarkValueReply(),
	requireTime(newSpec("xautoclaim", -6, "write fast", (*call).runAutoClaim)).MarkValueReply(),
	blockingRead.AttachTo(newReadSpec("xread", -4, "readonly blocking movablekeys", runRead)),
	blockingRead.AttachTo(requireTime(newReadSpec("xreadgroup", -7, "write blocking movablekeys", runRead))),
	newReadSpec("xbacklog", -4, "readonly movablekeys", runBacklog),
	groupSubcommands.newSpec("xgroup", "write"),
	infoSubcommands.newSpec("xinfo", "readonly").MarkValueReply(),
}}

var blockingRead = registry.Blocking{Type: rowformat.TypeStream}

// call is the access of one command to one stream. Its methods may continue after a failure of the stream or of a
// charge, because finishCall then replaces their result.
type call struct {
	tx    registry.Transaction
	reply *registry.Reply
	// key and stream are nil until openStream succeeds.
	key       []byte
	stream    *collection.Stream
	chargeErr error
	// eventNames are the key events that finishCall reports. No command has more, and an empty name is unused.
	eventNames [2]string
}

type callFunction = func(c *call, arguments [][]byte) error

func newSpec(name string, arity int, flags string, run callFunction) *registry.Spec {
	return registry.NewSpec(name, arity, flags, registry.OneKey, func(tx registry.Transaction, arguments [][]byte) error {
		c := &call{tx: tx, reply: tx.GetReply()}
		return c.finishCall(run(c, arguments))
	})
}

// requireTime marks a command that records the time of a delivery.
func requireTime(spec *registry.Spec) *registry.Spec {
	spec.Traits |= registry.TraitNeedsTime
	return spec
}

func (c *call) openStream(key []byte) error {
	opened, err := c.tx.OpenStream(key)
	if err == nil {
		c.key, c.stream = key, opened
	}
	return err
}

// finishCall returns the error of a command whose function has returned err. Without one, it saves a modified stream.
func (c *call) finishCall(err error) error {
	if c.stream == nil {
		return err
	}
	if err = cmp.Or(c.stream.GetError(), c.chargeErr, err); err != nil {
		return err
	}
	c.tx.NameEvent("")
	err = registry.SaveIfModified(c.tx, c.key, c.stream.IsModified())
	for _, name := range c.eventNames {
		if err == nil && name != "" {
			c.tx.LoadKey(c.key).ReportEvent(feed.ClassStream, name)
		}
	}
	return err
}

// addEvent appends a key event, unless it equals the latest.
func (c *call) addEvent(name string) {
	if c.eventNames[1] != name {
		c.eventNames = [2]string{c.eventNames[1], name}
	}
}

// chargeBytes counts work toward the transaction's limit, and reports whether the command should continue.
func (c *call) chargeBytes(byteCount int) bool {
	c.chargeErr = c.tx.ChargeBytes(byteCount)
	return c.chargeErr == nil && c.stream.GetError() == nil && !c.reply.IsOversized()
}

// openGroup opens the stream at key, and returns its group with name. errorSuffix ends the error if either is absent.
func (c *call) openGroup(key, name []byte, errorSuffix string) (*collection.Group, error) {
	if err := c.openStream(key); err != nil {
		return nil, err
	}
	if group := c.stream.FindGroup(name); group != nil {
		return group, nil
	}
	return nil, fmt.Errorf("NOGROUP No such key '%s' or consumer group '%s'%s", quoteName(key), quoteName(name), errorSuffix)
}

func quoteName(name []byte) string { return registry.QuoteText(name, rowformat.MaxKeyBytes) }

// newRefusal returns the error for a bad argument.
func newRefusal(message string) error { return registry.Refuse(errors.New("ERR " + message)) }

// parseInteger returns the refusal with message unless argument is an integer.
func parseInteger(argument []byte, message string) (int64, error) {
	value, isInteger := integer.ParseCanonical(argument)
	if !isInteger {
		return 0, newRefusal(message)
	}
	return value, nil
}

// limitCount returns the first count of ranks.
func limitCount(ranks collection.Range, count int) collection.Range {
	return collection.Range{Start: ranks.Start, End: ranks.Start + min(count, ranks.GetCount())}
}
