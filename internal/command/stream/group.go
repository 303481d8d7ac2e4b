package stream

import (
	"cmp"
	"errors"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

var groupSubcommands = subcommandTable{
	{"create", -5, (*call).runCreateGroup},
	{"setid", -5, (*call).runSetGroupID},
	{"destroy", 4, (*call).runDestroyGroup},
	{"createconsumer", 5, (*call).runCreateConsumer},
	{"delconsumer", 5, (*call).runDeleteConsumer},
}

var (
	errGroupExists = errors.New("BUSYGROUP Consumer Group name already exists")
	errNoStream    = errors.New("ERR The XGROUP subcommand requires the key to exist. " + //nolint:staticcheck // the text of Redis
		"Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically.")
)

// parseGroupOptions parses the options of XGROUP CREATE or SETID.
func parseGroupOptions(arguments [][]byte) (readCount int64, createsStream bool, err error) {
	readCount = collection.Unknown
	for options := arguments[5:]; err == nil && len(options) > 0; options = options[1:] {
		switch {
		case registry.IsKeyword(arguments[1], "create") && registry.IsKeyword(options[0], "mkstream"):
			createsStream = true
		case len(options) > 1 && registry.IsKeyword(options[0], "entriesread"):
			options = options[1:]
			if readCount, err = registry.ParseInteger(options[0]); readCount < collection.Unknown {
				err = newRefusal("value for ENTRIESREAD must be positive or -1")
			}
		default:
			err = newSubcommandSyntaxError(arguments)
		}
	}
	return readCount, createsStream, err
}

// openExistingStream returns absenceErr if key does not exist.
func (c *call) openExistingStream(key []byte, absenceErr error) error {
	err := c.openStream(key)
	if err == nil && !c.stream.Exists() {
		return absenceErr
	}
	return err
}

// openNamedGroup opens the stream and the group of XGROUP subcommand key group.
func (c *call) openNamedGroup(arguments [][]byte) (*collection.Group, error) {
	if err := c.openExistingStream(arguments[2], errNoStream); err != nil {
		return nil, err
	}
	return c.requireGroup(arguments[3])
}

// runCreateGroup runs XGROUP CREATE key group id|$ [MKSTREAM] [ENTRIESREAD count].
func (c *call) runCreateGroup(arguments [][]byte) error {
	readCount, createsStream, err := parseGroupOptions(arguments)
	if err == nil {
		err = c.openStream(arguments[2])
	}
	if err != nil || !createsStream && !c.stream.Exists() {
		return cmp.Or(err, errNoStream)
	}
	if len(arguments) > 8 {
		return newSubcommandSyntaxError(arguments)
	}
	lastID, err := c.parseGroupID(arguments[4], parseID)
	if err != nil || c.stream.FindGroup(arguments[3]) != nil {
		return cmp.Or(err, errGroupExists)
	}
	c.stream.SetHeader(c.stream.GetHeader())
	c.addEvent("xgroup-create")
	c.moveGroup(&collection.Group{Name: arguments[3]}, lastID, readCount)
	return nil
}

// runSetGroupID runs XGROUP SETID key group id|$ [ENTRIESREAD count].
func (c *call) runSetGroupID(arguments [][]byte) error {
	readCount, _, err := parseGroupOptions(arguments)
	if err != nil {
		return err
	}
	group, err := c.openNamedGroup(arguments)
	if err != nil {
		return err
	}
	lastID, err := c.parseGroupID(arguments[4], parseBound)
	if err == nil {
		c.addEvent("xgroup-setid")
		c.moveGroup(group, lastID, readCount)
	}
	return err
}

func (c *call) parseGroupID(argument []byte, parse func([]byte, uint64) (streamID, error)) (streamID, error) {
	if isSymbol(argument, '$') {
		return c.stream.GetHeader().LastID, nil
	}
	return parse(argument, 0)
}

func (c *call) moveGroup(group *collection.Group, lastID streamID, readCount int64) {
	group.LastID, group.ReadCount = lastID, min(readCount, c.stream.GetHeader().AddedCount)
	c.stream.PutGroup(group)
	c.reply.WriteConstant(resp.OK)
}

// runDestroyGroup runs XGROUP DESTROY key group.
func (c *call) runDestroyGroup(arguments [][]byte) error {
	if err := c.openExistingStream(arguments[2], errNoStream); err != nil {
		return err
	}
	group := c.stream.FindGroup(arguments[3])
	if c.reply.WriteBoolean(group != nil); group != nil {
		c.stream.RemoveGroup(group)
		c.addEvent("xgroup-destroy")
	}
	return nil
}

// runCreateConsumer runs XGROUP CREATECONSUMER key group consumer.
func (c *call) runCreateConsumer(arguments [][]byte) error {
	group, err := c.openNamedGroup(arguments)
	if err != nil {
		return err
	}
	isNew := c.stream.FindConsumer(group, arguments[4]) == nil
	if c.reply.WriteBoolean(isNew); isNew {
		c.touchConsumer(group, arguments[4], false)
	}
	return nil
}

// runDeleteConsumer runs XGROUP DELCONSUMER key group consumer.
func (c *call) runDeleteConsumer(arguments [][]byte) error {
	group, err := c.openNamedGroup(arguments)
	if err != nil {
		return err
	}
	var positions collection.Range
	if consumer := c.stream.FindConsumer(group, arguments[4]); consumer != nil {
		positions = c.stream.FindAllPending(group, consumer)
		if err := registry.ChargeMembers(c.tx, positions.GetCount(), pendingCostBytes); err != nil {
			return err
		}
		for _, id := range c.stream.ListPendingIDs(positions) {
			c.stream.RemovePending(group, id)
		}
		c.stream.RemoveConsumer(group, consumer)
		c.addEvent("xgroup-delconsumer")
	}
	c.reply.WriteInteger(int64(positions.GetCount()))
	return nil
}
