package stream

import (
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// wordCostBytes is the charge for the framing of a field or value in a reply. It is part of the log's format.
const wordCostBytes = 8

func (c *call) writeID(id streamID) {
	var buffer [41]byte
	c.reply.WriteBulk(id.AppendDecimal(buffer[:0]))
}

func (c *call) writeEntry(entry collection.StreamEntry) (shouldContinue bool) {
	c.reply.WriteArrayHeader(2)
	c.writeID(entry.ID)
	c.reply.WriteArrayHeader(len(entry.Words))
	for _, word := range entry.Words {
		c.reply.WriteBulk(word)
	}
	return c.chargeBytes(wordCostBytes * len(entry.Words))
}

// writeEntries writes the array of the entries with ranks, which must exist.
func (c *call) writeEntries(ranks collection.Range, direction collection.Direction) {
	c.reply.WriteArrayHeader(ranks.GetCount())
	c.stream.VisitRange(ranks, direction, c.writeEntry)
}

// writeEntryAt writes the entry with rank, or null.
func (c *call) writeEntryAt(rank int) {
	if rank < 0 || rank >= c.stream.GetCount() {
		c.reply.WriteConstant(resp.Null)
	} else if c.chargeBytes(registry.LookupCostBytes) {
		c.stream.VisitRange(collection.Range{Start: rank, End: rank + 1}, collection.FromFirst, c.writeEntry)
	}
}

func (c *call) writeIDs(ids []streamID) {
	c.reply.WriteArrayHeader(len(ids))
	for _, id := range ids {
		c.writeID(id)
	}
}

// writeEntriesByID writes an array of entries, in which a deleted one has null for its fields.
func (c *call) writeEntriesByID(ids []streamID) {
	c.reply.WriteArrayHeader(len(ids))
	for _, id := range ids {
		if rank, isFound := c.stream.FindEntry(id); isFound {
			c.writeEntryAt(rank)
		} else {
			c.reply.WriteArrayHeader(2)
			c.writeID(id)
			c.reply.WriteConstant(resp.NullArray)
		}
	}
}

func (c *call) writeName(name string) { c.reply.WriteBulk([]byte(name)) }

func (c *call) writeIDField(name string, id streamID) {
	c.writeName(name)
	c.writeID(id)
}

func (c *call) writeIntegerField(name string, value int64) {
	c.writeName(name)
	c.reply.WriteInteger(value)
}

func (c *call) writeCountField(name string, count int) { c.writeIntegerField(name, int64(count)) }

func (c *call) writeOptionalField(name string, value int64, isKnown bool) {
	if c.writeName(name); isKnown {
		c.reply.WriteInteger(value)
	} else {
		c.reply.WriteConstant(resp.Null)
	}
}
