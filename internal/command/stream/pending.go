package stream

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// getIdleTime returns the milliseconds since unixTime, which a site with a later clock may have recorded.
func (c *call) getIdleTime(unixTime int64) int64 { return max(c.tx.GetUnixTime()-unixTime, 0) }

// pendingQuery has the arguments of the extended form of XPENDING.
type pendingQuery struct {
	minIdleTime, count int64
	first, last        streamID
	// consumerNames starts with the selected consumer, if any.
	consumerNames [][]byte
}

func parsePendingQuery(options [][]byte) (query pendingQuery, err error) {
	if len(options) < 3 || len(options) > 6 {
		return query, registry.ErrBadOption
	}
	if registry.IsKeyword(options[0], "idle") {
		if query.minIdleTime, err = registry.ParseInteger(options[1]); err != nil || len(options) < 5 {
			return query, cmp.Or(err, registry.ErrBadOption)
		}
		options = options[2:]
	}
	if query.count, err = registry.ParseInteger(options[2]); err == nil {
		query.first, query.last, err = parseRange(options[0], options[1])
	}
	query.consumerNames = options[3:]
	return query, err
}

// runPending runs XPENDING key group [[IDLE milliseconds] start end count [consumer]].
func (c *call) runPending(arguments [][]byte) (err error) {
	var query pendingQuery
	if len(arguments) > 3 {
		if query, err = parsePendingQuery(arguments[3:]); err != nil {
			return err
		}
	}
	switch group, err := c.openGroup(arguments[1], arguments[2], ""); {
	case err != nil:
		return err
	case len(arguments) > 3:
		c.writePendingEntries(c.selectPending(group, &query), true, c.getIdleTime)
	default:
		c.writePendingSummary(group)
	}
	return nil
}

func (c *call) selectPending(group *collection.Group, query *pendingQuery) (selected []collection.PendingEntry) {
	var consumer *collection.Consumer
	if len(query.consumerNames) > 0 {
		if consumer = c.stream.FindConsumer(group, query.consumerNames[0]); consumer == nil {
			return nil
		}
	}
	stepCost := registry.LookupCostBytes
	if consumer == nil && c.tx.GetClusterVersion() >= formats.Cluster3 { // It reads consecutive rows, whose pages bound its work.
		stepCost = 0
	}
	c.stream.VisitPending(group, c.stream.FindPendingRange(group, consumer, query.first, query.last), func(pending collection.PendingEntry) bool {
		if query.count > 0 && c.getIdleTime(pending.DeliveryTime) >= query.minIdleTime {
			selected = append(selected, pending)
		}
		return int64(len(selected)) < query.count && c.chargeBytes(stepCost)
	})
	return selected
}

func (c *call) writePendingEntries(entries []collection.PendingEntry, hasConsumer bool, convertTime func(int64) int64) {
	c.reply.WriteArrayHeader(len(entries))
	for _, pending := range entries {
		if hasConsumer {
			c.reply.WriteArrayHeader(4)
			c.writeID(pending.ID)
			c.reply.WriteBulk(pending.ConsumerName)
		} else {
			c.reply.WriteArrayHeader(3)
			c.writeID(pending.ID)
		}
		c.reply.WriteInteger(convertTime(pending.DeliveryTime))
		c.reply.WriteInteger(pending.DeliveryCount)
	}
}

func (c *call) writePendingSummary(group *collection.Group) {
	positions := c.stream.FindAllPending(group, nil)
	c.reply.WriteArrayHeader(4)
	if c.reply.WriteInteger(int64(positions.GetCount())); positions.GetCount() == 0 {
		c.reply.WriteConstant(resp.Null + resp.Null + resp.NullArray)
		return
	}
	c.writeID(c.stream.GetPendingID(positions.Start))
	c.writeID(c.stream.GetPendingID(positions.End - 1))
	owners := slices.DeleteFunc(c.listConsumers(group), func(consumer *collection.Consumer) bool { return c.countPending(group, consumer) == 0 })
	c.reply.WriteArrayHeader(len(owners))
	for _, consumer := range owners {
		c.reply.WriteArrayHeader(2)
		c.reply.WriteBulk(consumer.Name)
		c.writeName(strconv.Itoa(c.countPending(group, consumer)))
	}
}

// listConsumers charges for the consumers of group, and returns none above the transaction's limit.
func (c *call) listConsumers(group *collection.Group) []*collection.Consumer {
	if !c.chargeBytes(registry.UpdateCostBytes * c.stream.CountConsumers(group)) {
		return nil
	}
	return c.stream.ListConsumers(group)
}

// countPending returns the number of pending entries of consumer, or of the whole group if that is nil.
func (c *call) countPending(group *collection.Group, consumer *collection.Consumer) int {
	return c.stream.FindAllPending(group, consumer).GetCount()
}
