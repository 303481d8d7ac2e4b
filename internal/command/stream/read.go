package stream

import (
	"cmp"
	"errors"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The streams of one read share these bounds, so that a consumer with a long backlog gets a prefix instead of an error.
// They are part of the log's format.
const (
	maxReadEntryCount = 10_000
	maxReadBytes      = 2 << 20
	// Each stream's last entry can exceed its share. So from cluster version 2 on, a read also stops at maxTotalReadBytes,
	// which leaves room in the reply for the longest entry and for the IDs, and once only reservedWorkBytes remain.
	maxTotalReadBytes = registry.MaxReplyBytes - rowformat.MaxValueBytes - 256<<10
	reservedWorkBytes = 5 << 20
)

// pendingCostBytes is the charge for storing or removing a pending entry, which is in two tables.
const pendingCostBytes = 2 * registry.UpdateCostBytes

var (
	errNewEntriesID = newRefusal("The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
	errLastID       = newMeaninglessIDError("$")
	errLastEntryID  = newMeaninglessIDError("+")
)

func newMeaninglessIDError(symbol string) error {
	return newRefusal("The " + symbol + " ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer " +
		"by specifying a proper ID, or use the > ID to get new messages. The " + symbol + " ID would just return an empty result set.")
}

// cursor is the position of a read in one stream.
type cursor struct {
	group   *collection.Group
	afterID streamID
	// isHistory selects the consumer's pending entries.
	isHistory bool
	// maxBytes is the share of maxReadBytes for this stream.
	maxBytes int
}

// openCursor opens the stream with index in request.Keys, and resolves its ID.
func (c *call) openCursor(request *ReadRequest, index int) (position cursor, err error) {
	position.maxBytes = max(maxReadBytes/len(request.Keys), 1)
	if request.HasGroup {
		position.group, err = c.openGroup(request.Keys[index], request.GroupName, " in XREADGROUP with GROUP option")
	} else {
		err = c.openStream(request.Keys[index])
	}
	switch argument := request.IDs[index]; {
	case err != nil:
	case isSymbol(argument, '$') && request.HasGroup:
		err = errLastID
	case isSymbol(argument, '+') && request.HasGroup:
		err = errLastEntryID
	case isSymbol(argument, '>') && !request.HasGroup:
		err = errNewEntriesID
	case isSymbol(argument, '$'):
		position.afterID = c.stream.GetHeader().LastID
	case isSymbol(argument, '>'):
		position.afterID = position.group.LastID
	case !isSymbol(argument, '+'):
		position.isHistory = request.HasGroup
		position.afterID, err = parseID(argument, 0)
	case c.stream.GetCount() > 0:
		position.afterID = c.stream.GetID(c.stream.GetCount() - 1).GetPrevious()
	}
	return position, err
}

// visitCursors visits each stream of request, and saves it before it opens the next, which may have the same key.
// It continues after a missing page, so that one round of a transaction across partitions requests those of all streams.
func visitCursors(tx registry.Transaction, request *ReadRequest, visit func(*call, cursor)) (pageErr error) {
	for index := range request.Keys {
		c := &call{tx: tx, reply: tx.GetReply()}
		position, err := c.openCursor(request, index)
		if err == nil && c.chargeBytes(len(request.GroupName)+len(request.consumerName)) {
			visit(c, position)
		}
		if err = c.finishCall(err); errors.Is(err, btree.ErrCorrupt) && tx.GetClusterVersion() >= 2 {
			pageErr = cmp.Or(pageErr, err)
		} else if err != nil {
			return cmp.Or(pageErr, err)
		}
	}
	return pageErr
}

// runBacklog replies for each stream with the ID that its argument resolves to, and the number of entries after that.
func runBacklog(tx registry.Transaction, request *ReadRequest) error {
	tx.GetReply().WritePairsHeader(len(request.Keys))
	return visitCursors(tx, request, func(c *call, position cursor) {
		c.writeID(position.afterID)
		c.reply.WriteInteger(int64(c.stream.FindRangeAfter(position.afterID).GetCount()))
	})
}

// runRead runs one attempt of XREAD or XREADGROUP.
func runRead(tx registry.Transaction, request *ReadRequest) error {
	if request.HasGroup && len(request.Keys) > 1 { // An error must precede each modification.
		if err := visitCursors(tx, request, func(*call, cursor) {}); err != nil {
			return err
		}
	}
	reply := tx.GetReply()
	startOffset, startBytes, streamCount := len(reply.Buffer), reply.BulkBytes, 0
	err := visitCursors(tx, request, func(c *call, position cursor) {
		if tx.GetClusterVersion() >= 2 {
			position.maxBytes = min(position.maxBytes, maxTotalReadBytes-(reply.BulkBytes-startBytes))
		}
		// The reply omits the other streams, since an empty list would mean that a history has ended.
		isFull := position.maxBytes <= 0 || streamCount > 0 && c.isNearWorkLimit()
		if !isFull && c.readStream(request, position) {
			streamCount++
		}
	})
	if streamCount == 0 {
		reply.WriteConstant(resp.NullArray)
	} else {
		reply.InsertNestedMapHeader(startOffset, streamCount)
	}
	return err
}

func (c *call) isNearWorkLimit() bool {
	return c.tx.GetClusterVersion() >= 2 && c.tx.GetRemainingBytes() < reservedWorkBytes
}

// readStream reports whether it has written the stream's key and entries.
func (c *call) readStream(request *ReadRequest, position cursor) bool {
	count := min(request.Count, max(maxReadEntryCount/len(request.Keys), 1))
	var ranks collection.Range
	if !position.isHistory {
		ranks = c.stream.LimitRange(limitCount(c.stream.FindRangeAfter(position.afterID), count), position.maxBytes)
	}
	var consumer *collection.Consumer
	if request.HasGroup {
		consumer = c.touchConsumer(position.group, request.consumerName, ranks.GetCount() > 0 && !request.skipsAcknowledgment)
	}
	if ranks.GetCount() == 0 && !position.isHistory {
		return false
	}
	c.reply.WriteNestedPairHeader()
	c.reply.WriteBulk(c.key)
	if position.isHistory {
		c.redeliverPending(position, consumer, count)
		return true
	}
	if c.writeEntries(ranks, collection.FromFirst); request.HasGroup {
		c.recordDeliveries(position.group, consumer, ranks, !request.skipsAcknowledgment)
	}
	return true
}

// touchConsumer returns the consumer with name, which it creates if necessary, and updates its times.
func (c *call) touchConsumer(group *collection.Group, name []byte, isActive bool) *collection.Consumer {
	consumer := c.stream.FindConsumer(group, name)
	if consumer == nil {
		consumer = &collection.Consumer{Name: name, ActiveTime: collection.Unknown}
		c.addEvent("xgroup-createconsumer")
	}
	if consumer.SeenTime = c.tx.GetUnixTime(); isActive {
		consumer.ActiveTime = consumer.SeenTime
	}
	c.stream.PutConsumer(group, consumer)
	return consumer
}

// recordDeliveries advances group past the entries with ranks.
func (c *call) recordDeliveries(group *collection.Group, consumer *collection.Consumer, ranks collection.Range, needsAcknowledgment bool) {
	counter := c.newReadCounter()
	for rank := ranks.Start; rank < ranks.End; rank++ {
		id := c.stream.GetID(rank)
		group.ReadCount, group.LastID = counter.countAfterDelivery(group, id), id
		if needsAcknowledgment {
			c.putPending(group, consumer, id, c.tx.GetUnixTime(), 1)
		}
	}
	c.stream.PutGroup(group)
}

func (c *call) putPending(group *collection.Group, consumer *collection.Consumer, id streamID, deliveryTime, deliveryCount int64) {
	if c.chargeBytes(pendingCostBytes + len(consumer.Name)) {
		c.stream.PutPending(group, consumer, id, deliveryTime, deliveryCount)
	}
}

// incrementCount saturates instead of overflowing.
func incrementCount(count int64) int64 { return max(count, count+1) }

// redeliverPending writes up to count pending entries of consumer.
func (c *call) redeliverPending(position cursor, consumer *collection.Consumer, count int) {
	var ids []streamID
	if position.afterID != collection.MaxStreamID {
		ids = c.stream.ListPendingIDs(limitCount(c.stream.FindPendingRange(position.group, consumer, position.afterID.GetNext(), collection.MaxStreamID), count))
	}
	for index, remainingBytes := 0, position.maxBytes; index < len(ids); index++ {
		if byteCount, isFound := c.stream.GetEntryLength(ids[index]); isFound {
			pending, _ := c.stream.FindPending(position.group, ids[index])
			c.putPending(position.group, consumer, ids[index], c.tx.GetUnixTime(), incrementCount(pending.DeliveryCount))
			if remainingBytes -= byteCount; remainingBytes <= 0 || c.isNearWorkLimit() {
				ids = ids[:index+1]
			}
		}
	}
	c.writeEntriesByID(ids)
}
