package stream

import (
	"cmp"
	"math"
	"strings"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
)

var infoSubcommands = subcommandTable{
	{"stream", -3, (*call).runStreamInfo},
	{"groups", 3, (*call).runGroupInfo},
	{"consumers", 4, (*call).runConsumerInfo},
}

const defaultFullInfoCount = 10

// runStreamInfo runs XINFO STREAM key [FULL [COUNT count]].
func (c *call) runStreamInfo(arguments [][]byte) error {
	if err := c.openExistingStream(arguments[2], registry.ErrNoSuchKey); err != nil {
		return err
	}
	switch options := arguments[3:]; {
	case len(options) == 0:
		c.startStreamInfo(3)
		c.writeCountField("groups", c.stream.CountGroups())
		c.writeName("first-entry")
		c.writeEntryAt(0)
		c.writeName("last-entry")
		c.writeEntryAt(c.stream.GetCount() - 1)
	case len(options) == 1 && registry.IsKeyword(options[0], "full"):
		c.writeFullInfo(defaultFullInfoCount)
	case len(options) == 3 && registry.IsKeyword(options[0], "full") && registry.IsKeyword(options[1], "count"):
		count, err := registry.ParseInteger(options[2])
		if err != nil {
			return err
		}
		if count < 0 {
			count = defaultFullInfoCount
		}
		c.writeFullInfo(cmp.Or(count, math.MaxInt64))
	default:
		return newSubcommandSyntaxError(arguments)
	}
	return nil
}

// unusedInfoFields describe the options IDMP and IDMPAUTO of Redis.
var unusedInfoFields = strings.Fields("idmp-duration idmp-maxsize pids-tracked iids-tracked iids-added iids-duplicates")

// startStreamInfo writes the fields that both forms have. The caller adds extraFieldCount.
func (c *call) startStreamInfo(extraFieldCount int) {
	header := c.stream.GetHeader()
	c.reply.WriteMapHeader(7 + len(unusedInfoFields) + extraFieldCount)
	c.writeCountField("length", c.stream.GetCount())
	c.writeCountField("radix-tree-keys", c.stream.GetPageCount())
	c.writeCountField("radix-tree-nodes", c.stream.GetPageCount()+1)
	c.writeIDField("last-generated-id", header.LastID)
	c.writeIDField("max-deleted-entry-id", header.MaxDeletedID)
	c.writeIntegerField("entries-added", header.AddedCount)
	c.writeIDField("recorded-first-entry-id", c.stream.GetID(0))
	for _, name := range unusedInfoFields {
		c.writeCountField(name, 0)
	}
}

// writeFullInfo writes up to count elements of each list of entries.
func (c *call) writeFullInfo(count int64) {
	c.startStreamInfo(2)
	c.writeName("entries")
	c.writeEntries(limitCount(collection.Range{End: c.stream.GetCount()}, int(count)), collection.FromFirst)
	c.writeName("groups")
	c.writeGroups(8, func(group *collection.Group) {
		writePending := func(consumerNames ...[]byte) {
			c.writeName("pending")
			selected := c.selectPending(group, &pendingQuery{count: count, last: collection.MaxStreamID, consumerNames: consumerNames})
			c.writePendingEntries(selected, len(consumerNames) == 0, func(unixTime int64) int64 { return unixTime })
		}
		c.writeProgress(group)
		c.writeCountField("pel-count", c.countPending(group, nil))
		c.writeCountField("nacked-count", 0)
		writePending()
		c.writeName("consumers")
		c.writeConsumers(group, 5, func(consumer *collection.Consumer) {
			c.writeIntegerField("seen-time", consumer.SeenTime)
			c.writeIntegerField("active-time", consumer.ActiveTime)
			c.writeCountField("pel-count", c.countPending(group, consumer))
			writePending(consumer.Name)
		})
	})
}

// startNamedMap starts a map of fieldCount fields with the field "name", and reports whether the command should continue.
func (c *call) startNamedMap(fieldCount int, name []byte) bool {
	c.reply.WriteMapHeader(fieldCount)
	c.writeName("name")
	c.reply.WriteBulk(name)
	return c.chargeBytes(registry.LookupCostBytes * fieldCount)
}

// writeGroups writes a map of fieldCount fields for each group. writeFields writes all but the name.
func (c *call) writeGroups(fieldCount int, writeFields func(*collection.Group)) {
	c.reply.WriteArrayHeader(c.stream.CountGroups())
	for _, group := range c.stream.ListGroups() {
		if !c.startNamedMap(fieldCount, group.Name) {
			return
		}
		writeFields(group)
	}
}

// writeConsumers is writeGroups for the consumers of group.
func (c *call) writeConsumers(group *collection.Group, fieldCount int, writeFields func(*collection.Consumer)) {
	consumers := c.listConsumers(group)
	c.reply.WriteArrayHeader(len(consumers))
	for index := 0; index < len(consumers) && c.startNamedMap(fieldCount, consumers[index].Name); index++ {
		writeFields(consumers[index])
	}
}

func (c *call) writeProgress(group *collection.Group) {
	counter := c.newReadCounter()
	lag, isLagKnown := counter.computeLag(group)
	c.writeIDField("last-delivered-id", group.LastID)
	c.writeOptionalField("entries-read", group.ReadCount, group.ReadCount != collection.Unknown)
	c.writeOptionalField("lag", lag, isLagKnown)
}

// runGroupInfo runs XINFO GROUPS key.
func (c *call) runGroupInfo(arguments [][]byte) error {
	if err := c.openExistingStream(arguments[2], registry.ErrNoSuchKey); err != nil {
		return err
	}
	c.writeGroups(6, func(group *collection.Group) {
		c.writeCountField("consumers", c.stream.CountConsumers(group))
		c.writeCountField("pending", c.countPending(group, nil))
		c.writeProgress(group)
	})
	return nil
}

// runConsumerInfo runs XINFO CONSUMERS key group.
func (c *call) runConsumerInfo(arguments [][]byte) error {
	if err := c.openExistingStream(arguments[2], registry.ErrNoSuchKey); err != nil {
		return err
	}
	group, err := c.requireGroup(arguments[3])
	if err != nil {
		return err
	}
	c.writeConsumers(group, 4, func(consumer *collection.Consumer) {
		inactiveTime := consumer.ActiveTime
		if inactiveTime != collection.Unknown {
			inactiveTime = c.getIdleTime(inactiveTime)
		}
		c.writeCountField("pending", c.countPending(group, consumer))
		c.writeIntegerField("idle", c.getIdleTime(consumer.SeenTime))
		c.writeIntegerField("inactive", inactiveTime)
	})
	return nil
}
